# A relay around broken links

## Problem

With all packets dropped between the two busiest of five nodes for 90 s, 541 actions waited 15 to 100 s and 268 views were reset. Raft needs only a
quorum, so no leader changed. Channels, inputs, streams and voice each need one particular link.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Move leaderships and sessions off one end | Seconds of work, and no help for a gateway whose sessions stay |
| Heartbeats between all pairs, and flooded link states | A million pairs at 1,000 nodes |
| The receiver detects silence | It cannot tell a broken link from a sender with nothing to send |
| Relay after a timeout alone | Every pause or overload would double the traffic to the node that is late |
| Change the path without resending | A lost stream frame restarts its subscription, and the return would overtake messages in the relay |
| **Piggybacked acknowledgements, probes, and a resend on each change of path** | 28 bytes per message; see `docs/links.md` |

Three details decide whether it works.

- **Two rounds.** A peer that resumes from a pause reads its sockets in any order, so it can answer a relayed probe before it has read the direct
  backlog. The second probe is sent only after the first answer.
- **Old acknowledgements.** The first packet through a relay acknowledges messages that arrived before the cut. Counting that as progress would restart the
  150 ms timeout.
- **Incarnations.** Two paths can deliver a restarted peer's packets in either order. A counter on disk does not survive a wipe, and wall clocks may be
  wrong, so a challenge orders incarnations.

The acknowledgement delay is 105 ms because gossip has a period of 100 ms. A shorter one would detect a cut sooner, and add packets to every gossip pair.

## Results

The real runs had five nodes with TLS and 200 avatars in a market. Each ran once on a busy shared machine, so they show behaviour and are not benchmarks.

| Run | Result |
| --- | --- |
| `LinkFaultTest`, the two busiest nodes cut for 25 s, with the change of path disabled | Over 12,000 violations of P3, and over 100 of P5 |
| The same with the relay | No violation; each of the four world links moves once |
| Real nodes, `cutLink` for 90 s and for 8 s | Pass |
| Real nodes in network namespaces, IP packets dropped in both directions for 25 s and in one for 10 s | Pass; all links were direct 3 s after each repair |
| 240 campaign seeds from 3000 at d7d7145, 160 of them with deadlines; 127 link cuts | Pass |

Under TCP, dropping IP packets in one direction breaks both, since the other direction loses its acknowledgements.

## What the relay exposed

One of 180 earlier seeds failed. A gateway was cut from its clients and from all nodes but a newly added one, through which it now reached the cluster.
It kept repeating a login that its client had moved elsewhere and seen refused, and so fenced the player's next session. A pending login now replaces a
session only after a further `Ping`. A [challenge](bugs/stale-login.md) keeps it from bringing an offline avatar online.

## Probes of a late peer

At full size, gateways that were over 400 ms late sent 4,600 control packets a second instead of 180, and received 17,000 packets instead of 1,800. Each of their stalls made about 85 peers
probe them on three paths in eight rounds. The first round finds a relay around a single broken link, so a link whose last search was needless now backs off at once.
A second pause of 300 ms costs 8 control packets instead of 24 (`LinkRouterTest`).

## Peer handshakes

With BoringSSL, the delegated tasks were 72% of a mutual TLS handshake's CPU time (80 handshakes in memory), and 98% of the first one's. They now run on
other threads. The rest stays on the component's thread.

## The exact rules in 0.4.0

### Threads

I/O threads own the sockets, TLS, acknowledgements, probes and relaying, so none of these waits for a tick or a mirror.

| Thread | Port | Connections | Also runs |
| --- | --- | --- | --- |
| `node-io`, on nodes | `peer-port` | Between worlds | [Replication's appends and late heartbeats](../docs/replication.md#threads) |
| `stream-io`, on all servers | `peer-port` + 1 | With a gateway at either end | A dedicated gateway's [input batches](input-batches.md#the-exact-rules-in-040) |

A component's `send` numbers the message and queues a reference to it. The I/O thread is woken at the end of the poll, or by
`Transport.flush`, and writes each connection's messages with one system call. The numbering is a `LinkRouter` (package
`dev.throng.protocol.link`), which the threads share under a lock. It does no I/O, so the [simulator](../docs/simulator.md) runs the same code.

| Queue | Limit, beyond which messages are dropped |
| --- | --- |
| To an I/O thread | 65,536 packets |
| Of one connection | 32 MiB |
| To a component, from other servers; to replication | 64 MiB each |

### Connections

Either side opens the connection when it first has a message, and retries after 20 to 200 ms. Each side sends a handshake with version 9,
the cluster's identity and its own address. Messages wait for both handshakes.

| Event | Result |
| --- | --- |
| Both sides connect at once | The connection of the lower component identifier stays, unless its handshake is unanswered for 1 s. The other has carried no message |
| Any other inbound connection | It replaces the present one, unless the same process has sent a later handshake |
| TCP has no acknowledgement for 2 s | It closes, so that TCP's backoff does not outlast a partition |
| The peer announces another address, or its host name moves | It closes |
| One to two minutes without a packet | It closes |

### Packets

Each message travels with a 43-byte header, in big-endian order.

| Bytes | Field |
| --- | --- |
| 4, 1 | The payload's length, and the service, or -1 for an acknowledgement or a probe |
| 2, 2 | The source and target component: twice the server's identifier, plus 1 for a gateway |
| 4, 4 | The incarnation of each, a random number that a component draws when it starts |
| 8, 8 | The sequence number, and the highest one received |
| 4 | The sender's clock in µs |
| 2 | Jitter: the most by which a tick's last request from a gateway in the opposite direction has exceeded the least delay of the last 1 to 2 s, in µs, or -1 |
| 4 | That least delay plus the difference of the clocks, in µs |

The receiver discards any message that is not newer than its latest. The sender keeps a reference to each message until it is acknowledged,
for at most 1 s. Acknowledgements travel with the messages of the opposite direction. A separate one is sent only after 105 ms without such a message.
An idle pair has no packets and no timers.

### Changing the path

Each direction of each pair of components has its own path.

| When | What the sender does |
| --- | --- |
| No acknowledgement for 150 ms, or up to 600 ms [while many are late](late-clusters.md) | Probes the current path and two possible relays. It repeats that every 20 ms, and after four rounds backs off to 500 ms. Within 2 s of a search that found the path working, it backs off from 80 ms at once |
| The peer answers through a relay | Probes both paths again 20 ms later |
| The peer answers through the relay again, and has received nothing on the current path | Resends the unacknowledged messages through the relay, and stays there |
| The opposite direction, or the link to the peer's other component, moves to a relay | Probes that relay without waiting for the timeout |
| Every 100 ms while relayed | Probes the direct path |
| A recent direct probe has arrived | Resends the unacknowledged messages directly |

A dead or paused peer answers no probe, so it is not relayed. A peer whose world or gateway thread is late is not even probed. A failed relay is replaced like a failed
direct path. One component tries new relays in at most 50 rounds a second, after a burst of 400.

A relay is the world component of a node. It forwards packets unchanged and keeps no state. Of a round's two candidates, one has just
acknowledged the sender directly, and the other is a replica of the peer; the first two rounds prefer the sender's own replicas, and later ones try up to eight of its peers. A node that reaches
only two of its replicas is therefore found from either end.

A delayed path can deliver packets of a peer's earlier incarnation. Through a relay, a new incarnation is accepted only once it has returned
a fresh random challenge in a probe.

### Counters

`/api/status` and `/metrics` report these for the world component, and with the prefix `gateway.` for the gateway.

| Name | Meaning |
| --- | --- |
| `relayedLinks` | The peers that are reached through a relay now. A lasting value above 0 is a network fault |
| `linkRelaysChosen` | Moves to a relay |
| `linkPacketsForwarded` | Packets that this node has relayed for others, probes included |
| `linkOversizedMessages` | Messages over 16 MiB, which are dropped. Senders divide their data, so a value above 0 is a bug |
| `linkControlPackets` | Probes, their replies and separate acknowledgements |

These cover the whole server.

| Name | Meaning |
| --- | --- |
| `peerBytesSent`, `peerBytesSentAcrossZones`, `peerWrites` | What the I/O threads have written, and in how many flushes |
| `peerConnects`, `peerConnectionsRefused` | Connections that this server has opened, and those that failed its checks |
| `peerMessagesDropped` | Messages for an unreachable peer or a full queue |
