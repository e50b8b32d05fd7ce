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

## Peer handshakes

With BoringSSL, the delegated tasks were 72% of a mutual TLS handshake's CPU time (80 handshakes in memory), and 98% of the first one's. They now run on
other threads. The rest stays on the component's thread.
