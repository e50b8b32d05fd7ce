# Client failover: ask before switching

## Problem

A client that stops seeing progress cannot tell why. If its gateway is dead, paused or partitioned, it must switch within
about 150 ms. If only its region is electing a leader, switching gains nothing, and thousands of resumes land on a new
leader. A partitioned gateway is the hard case: it still accepts inputs and sends frames. One standby may be dead too.

## Decision

After 100 ms without progress the client pings its active gateway and both standbys. A gateway answers only after two
gateways in other failure domains have answered it, so a partitioned gateway looks dead. The client leaves only a
gateway that is silent, and only for one that answered. That answer also shows that the client itself was not the one
paused. A 600 ms timeout covers a gateway that reaches the cluster but not the owner.

## Options

Worst input-to-acknowledgement delay per client, p99 of 900 clients over 30 seeds. Real gateways, views and clients ran in
virtual time around `FakeWorld`, whose elections take 100 to 150 ms; links take 0.25 to 0.5 ms and work takes no time. Each
fault hits the region's leader and one other node. Each row changes one thing.

| Variant | Killed | Paused | Partitioned | Election only |
| --- | --- | --- | --- | --- |
| As built | 202 ms | 202 ms | 202 ms | 152 ms, no switch |
| Gateways answer pings without asking their peers | 202 ms | 202 ms | 652 ms | 152 ms, no switch |
| Switch at 150 ms whatever the active gateway answers | 202 ms | 202 ms | 202 ms | 184 ms, 50 switches |
| No standbys | 202 ms | 349 ms | 350 ms | 152 ms, no switch |

The model flatters the last two rows: its elections end just as the timer fires, and a new connection costs 2 ms without TLS.

Not built: a standby could ask the region whether it has a newer version than the client. That puts two requests per client
on the new leader, and races with the active gateway's own frame.

## What went wrong

Both failures were a gateway timeout that outlasted the client's, so that each switch restarted it.

- A gateway waited 1 s before it believed that an avatar was offline, so no session expired at the first attempt. It now
  waits 300 ms, and also needs the avatar's last region to deny having it.
- A view takes up to 3 s to conclude that missing versions are gone. Under random faults, 5 of 800 seeds (74, 92, 348, 570, 708)
  left a client switching between gateways without its reset. The client now allows 4 s after a gateway has reached the
  owner. 3,000 seeds then passed.

## Failure detection as a load amplifier

The first run on separate machines (16 servers and 16 load machines of 4 cores, 11,700 bots, TLS) never left its login phase:
median latency stayed at 500 ms with only 545 bots a machine, while the same machines carried 306 each at 51 ms. Two causes:

- Netty's epoll transport accepts one connection per cycle. A busy gateway fell behind its backlog until every connection in it
  had timed out: one server counted 486,294 listen overflows against 1,089 accepted connections.
- The timeouts were constants. A client whose frames were 100 ms apart pinged three gateways ten times a second, and when no pong
  came within 50 ms it opened a TLS connection every 150 ms. A client with a round trip over 50 ms would have done so on every stall.

The answer timeout now includes the measured round trip, and repeated stalls double the timeouts. The cost is that a client on a
congested path notices a real failure up to 450 ms later.

## TCP's retransmissions looked like a failed gateway

At 200 ms with 3% loss, the simulator showed 4 needless switches among 600 WebSocket clients. Linux's TCP (BBR), through `benchmarks/lossy-link/run`, had 182 resumes among
240 clients in 80 s, of which the scenario asked for 2. The model never lost a retransmission; it does now.

| Option | Assessment |
| --- | --- |
| A timeout that grows with the round trip | A loss-free long path would miss the recovery deadline. Not built |
| The standby asks the silent gateway whether it is alive | Exact, but every failover would wait for that question. Not built |
| **A longer timeout only on a long path whose frames have lately been a round trip late** | Chosen. No needless resume in three runs of 240 to 360 clients, two with BBR and one with Reno |

CUBIC was not run, since the kernel did not allow it in a network namespace. In two of five runs over both transports, one login moved to another gateway before it was answered.
The cost is that a lossy WebSocket, or one in its first 10 s, notices a paused gateway 315 ms later at a round trip of 75 ms, and 1,190 ms later at 200 ms (calculated).
That exceeds the recovery deadline of 500 ms plus the round trip.

A failover takes three round trips, and the deadline allows one. With UDP at 75 ms and 1% loss, the simulated p99 was 580 ms against 575. The other connections therefore
ping up to 50 ms sooner. Eight gateway faults then had a p99 of 567 ms, and `market-faults.json` 563 ms. At a longer round trip the deadline is out of reach.

## The libraries' exact rules

They refine the failover steps of [protocol.md](../docs/protocol.md#client-behaviour).

3. If none has after 200 ms, or all have answered `false`, also connect to other addresses, one every 150 ms. After 8 addresses, and after every 3
   more, wait a random time that doubles up to 1 s. Without an active connection, switch on `Welcome`.
4. While four gateways say `false`, the cluster itself is down. Replace only one connection every 5 s. Count gateways by `nodeId`, and close a second connection to one
   that says `false`. If every candidate has said so too, make no attempt for 5 s after that.
5. Count each switch of step 2, and each suspicion that reaches step 3 and ends without a switch. After two, wait 500 ms before step 2, and double that for each further one, up to 8 s.
   Do not wait if the active connection is closed or says `false`. Take a switch off the count if, before the next suspicion, a frame arrives after which only the
   shorter silence is allowed (see below), unless the session has left more than two gateways by timeout or `false` since the last reset. Reset the count after 2 s without suspicion.

| Address | Rule |
| --- | --- |
| Known | The seeds, the latest `StandbyCandidates`, and the session's last three gateways, since a list omits its sender |
| With a connection | Skip it, unless that connection may be half-open: it has owed an answer for 200 ms and delivered nothing since step 2 began, or is the active one and has a stalled uplink or was silent for 500 ms. Try it last |
| A load balancer's | It may be used repeatedly. Before the first `StandbyCandidates`, retry it at once after close code 4008 or `false`, up to eight times |
| With two incomplete handshakes | A browser runs them one at a time, so close the older after 700 ms, and double that time for the next |

To detect a **stalled uplink**, send a `ClockRequest` when frames have acknowledged no pending input for 90 ms, at most every 500 ms. The uplink is stalled once a frame whose
[`bound`](../docs/view-protocol.md#staleness) is 130 ms after that request precedes the reply. Add seven times the round trip's excess over 30 ms, up to 1.3 s, and 400 ms over UDP.
If data is overdue over UDP, also send a [`PathPing`](../docs/udp.md#fallback), and add the 400 ms only after its answer.
On a WebSocket without such an excess, allow 75 ms of silence instead of 240 ms once the reply is 130 ms late, since a gateway without TCP acknowledgements soon stops sending.

A **late gateway** has not failed, and each probe, handshake or resume would make it later. For 1.5 s after a `Late`, suspect neither its silence nor the uplink. For 1 s after a `Late` that follows another on its connection within 1 s, send three inputs in one message, within 125 ms, and actions at once.
For 1 s, do not check the [UDP path](../docs/udp.md#fallback). Before the first `Welcome`, a single unanswered attempt delays the next by 350 ms instead of 150 ms. Once four are unanswered,
or one at every seed, that is 700 ms, doubled for each after the first.

Allow 1 s of silence instead of 240 ms wherever the connection may merely be slow: before the first `Attached`, after a `Fragment`, and after any
message that arrives within 200 ms of `Attached`, `Resumed` or a gap of over 120 ms. A gap in that state extends it to 2 s.

Adjust the 240 ms by the excess of the [shortest round trip](../docs/view-protocol.md#staleness) over 30 ms. TCP is silent while it repairs a loss, so on a WebSocket
add seven times the excess, up to 1.3 s, in a session's first 10 s and for 30 s after a frame that was a round trip late. Such a client notices a paused or partitioned
gateway that much later. In those 10 s, until such a frame, add an excess of at most 50 ms only once. Otherwise subtract the excess, up to 50 ms.
From a switch until the next frame, add what you would subtract.

After a stall of its own thread, the Java client reads for 100 ms before a timeout counts.
