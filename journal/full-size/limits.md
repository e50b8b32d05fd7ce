# The next limits

| Question | Cluster |
| --- | --- |
| What breaks first in `market-faults.json`, `drift.json` and `flash-mob.json` at scale 1? Does a node gain from a fourth CPU? | 26 nodes, 27 gateways, of which 2 each are spare |
| Do 1,000 node processes form a cluster within two minutes, and carry a surge? | 40 machines of 25 nodes, 4 gateways |
| Do they with bounded relays, no warm-up and the first compiler alone? | The same |
| Does `zone-loss.json` pass with the changes for starved nodes, on selected machines? | 51 nodes and 36 gateways, of which 7 and 5 are spare |
| What does a mirror of 150,000 cost a gateway in `field.json` at scale 2.5, and where is the knee? | 5 nodes and 3 gateways as a rehearsal; then 50 nodes and 62 gateways, of which 2 each are spare |
| What do the offline friends, the voice and the cheer of `encore.json` add, at a quarter of its size? | 25 nodes and 41 gateways, of which 1 and 2 are spare |
| Does `zone-loss.json` pass at scale 1 with 2 ms between zones? Is the delay at a zone's return the product's, or that of JVMs which start on shared CPUs? | 45 nodes and 30 gateways in three sites |

All runs had TLS, UDP, no JVM options unless stated, and bots on their gateways' machines. Each is one run, and its report is in `benchmarks/reports/`. The first three had the [bots' late slots](../bot-cost.md#a-stall-left-slots-late-for-minutes), which raised their latencies.

## The customer's three hard cases, at 7a43578f

A gateway had four CPUs and its bots three. Half of the nodes had three CPUs, and half four. The runs cost 156 core-hours together. **None passed, and none lost or forked anything**: P1, P2, P4 and P8 held in all.

| | `flash-mob.json`, seed 33005 | `drift.json`, seed 33004 | `market-faults.json`, seed 33003 |
| --- | --- | --- | --- |
| Avatars; nodes and their capacity; gateways | 20,000; 21 of 2,400; 22 | 50,000; 24 of 4,000; 25 | 60,000; 24 of 4,000; 25 |
| p50; p99; worst window | 40; 84; 154 ms | 45; 97; 209 ms | 49; 121; 1,449 ms |
| The median machine's p99 | 68 ms | 86 ms | 88 ms |
| CPU per avatar-tick: nodes; gateways | 12; 30 µs | 7.1; 25.1 µs | 9.2; 31.5 µs |
| The case itself | Both teleports of 15,000 had a p99 under 100 ms, and no tick overran | 1.36 million handoffs, and 3,900 repartition moves after second 50, which meets P7 | Six double or single node faults recovered in 240 to 337 ms (p99) |
| What failed | One machine lost 1 to 3 CPUs to its host from second 135 on | Three stalls of a node, with inputs of up to 589 ms, and 12 overruns in the judged time | The bots' heaps filled, and each collection stopped them for up to 2 s, so the run is void. A paused gateway recovered in 1.3 s. So did the coordinator's loss in 1.0 s, while one machine lost 2.9 CPUs |

The market's bots allocate about twice what `HeapPlan` expected, since a trade causes four events. It now counts them, and therefore selects a concurrent collector for over about 2,000 traders in 32 GB.

| A node's CPUs, in the market | Commit p99 over 5 s: median; 90th percentile | Transit p99 | The world thread's wait for a CPU |
| --- | --- | --- | --- |
| 3 | 12; 22 ms | 5.0; 16 ms | 2.2% |
| **4** | 10; 15 ms | 4.5; 7.5 ms | 0.6% |

The nodes with three CPUs also had more steal, so part of that difference is chance.

## 1,000 nodes, at 37b38550

Forty machines of seven CPUs ran 25 nodes each, with `-XX:ActiveProcessorCount=2 -Xmx1g`, for `short-field.json` at scale 0.1 (seed 33007). It cost 52 core-hours. **It failed.**

- **The cluster formed in 252 s**, against the aim of 120. The first 105 s went to starting the processes, each of which took about 22 CPU-seconds with its warm-up. The warm-ups that were examined timed out.
- **The machines stayed saturated**, with 0.28 CPUs for each node, even before the first login. The surge had a p50 of 3 s, which is the probes' timeout, and 4,927 of 7,005 avatars got in. P1 held.
- **Lateness makes work at this size.** A node that needs about 12 gossip peers had 770 connections, and opened 3 to 5 more each second. It sent 260 to 420 link probes and acknowledgements a second, and forwarded 200 to 280 packets.
  The probable cause, from reading `RelaySelector`, is that a search for a relay draws from all nodes after four rounds, so every late link leads to new TLS connections, which are late in turn.
- Every sampled node judged itself slow, although only 52 may be avoided at once.

### With bounded relays, at 11a76b9c

The same machines' sizes and scenario, with seed 34006 and a capacity of 400. It cost 31 core-hours. Besides [the bounded relays](../link-relay.md), the nodes had `warm-up-seconds=0`, `failure-timeout-ms=500`, the serial collector and only the first compiler,
so the gain is that of all of these together. **The cluster formed in time and carried the surge, but the run failed** on deadlines of P3 to P5 and P7.

| | At 37b38550 | This run |
| --- | --- | --- |
| Time until the last node was ready | 252 s | **72 s** |
| Avatars admitted, of 7,005 | 4,927 | All |
| p50; p99; worst window | Over 3 s | 55; 170; 352 ms |
| A node's connections; its probes and acknowledgements a second | 770; 260 to 420 | 268 on one machine; 4 |
| A machine's 7 CPUs | Saturated | 4.4 busy, of which the tunnel and the system took 1.0 |

The cause of the misses is the wait for a CPU: 25 nodes tick in phase on seven, and their world threads waited for 2.7 times as long as they ran. An idle node still takes about 0.13 CPUs and sends 150 heartbeats a second, as a leader and follower of empty regions.
Stopping an empty region's heartbeats is the next step.

## 150,000 in one place, at e85291da

`field.json` at scale 2.5, seed 34002, stopped after 249 s, when the field had been full for 29 s: 175,013 avatars on 48 nodes of capacity 8,400 and 60 gateways of about 2,900 sessions. It cost 104 core-hours.
**It was void**, since the bots of [slow machines](attempts.md#slow-machines-without-steal) fell behind. Everybody was admitted, no tick overran, and P1, P2, P4, P7 and P8 held. The p50 was 48 ms, the p99 126 and the worst window 214.

| The median gateway | Seconds 40 to 60, before the surge | With 150,000 on the field |
| --- | --- | --- |
| Regions followed; their streams | 12; 0.9 MB/s | 48; 10.4 MB/s |
| The mirror's thread; the three session threads, in CPUs | 0.06; 1.00 | 0.33; 1.38 |
| Stream p99; build p99 | 10; 14 ms | 19; 24 ms |
| The machine's p99 | 71 ms | 85 ms |

The knee is the mirror: its one thread takes 0.11 µs for each avatar and tick, all of it between a tick's commit and its frames. At that rate it uses up the median machine's remaining 15 ms at about 300,000 in one place (extrapolated), and is saturated at 450,000.

## The encore at a quarter of its size, at e85291da

`encore.json` at scale 0.25, seed 34003, stopped after 269 s: 115,005 avatars on 24 nodes and 39 gateways. It cost 64 core-hours, and the whole size would cost 390.
**It was void**, since one machine lost 1.5 to 2.8 CPUs to its host from second 90 on. Everybody was admitted, and P1, P2, P7 and P8 held. The p50 was 44 ms, the p99 162 and the worst window 701, and voice had a p99 of 64 ms.

| | Seconds 220 to 228, the field full | Seconds 228 to 245, the cheer |
| --- | --- | --- |
| The median machine's p99 | 74 ms | 75 ms |
| CPU per avatar-tick: nodes; gateways | 4.3; 24.5 µs | 4.6; 25.2 µs |

No knee showed. Machines without steal had 0.06% of their samples over 100 ms. The largest mirror held 59,429 avatars, against 31,025 in `headliner.json` at this scale, probably for the distant friends. At scale 1 it may therefore pass 100,000.

## A zone's loss at scale 1, at e85291da

`zone-loss.json`, seed 34004: 70,005 avatars on 45 nodes of capacity 3,200 and 30 gateways, in three zones with a round trip of 2 ms, which is also the tunnel's least. **Only the zone's 15 nodes were killed**, since the tunnels cannot carry a third of the sessions. It cost 85 core-hours.

**It failed** on two slow gateway machines, which were late before the fault too: the p50 was 43 ms, the p99 95 and the worst window 237. P1, P2, P4, P7 and P8 held, and no tick overran.

- Recovery had a p50 of 131 ms, a p99 of 380 and a maximum of 504, where 2 s are allowed.
- The median machine's p99 was 80 ms before the fault, 141 in its first 5 s, 74 to 77 while the zone was away, and **73 to 80 while it returned**. So the window of 430 ms that a return caused on one machine did not appear with CPUs of its own for each starting node.
- Servers sent 1.3 kB across zones per avatar and second.

A second run, at fc95a346 with seed 34010, had 44 nodes of capacity 3,400 and 31 gateways, after the test had left out 12 machines. It cost 98 core-hours. **It failed narrowly**: the worst window had 100.2 ms, at second 376, while one machine lost half of its CPUs,
and 104 second-tier updates were late between seconds 240 and 252, while the zone's nodes started. Their cause was not examined. There was no other finding. The p99 was 74 ms, and recovery had a p99 of 304 ms.

## The other cases

| Case | State |
| --- | --- |
| Three hours on one machine | [Three simulated hours](../soak.md) passed, and the leaves, the disks and the p99 levelled off. On real processes only 86 minutes have run, on two shared CPUs: that run was void, and showed the growth of the leaves, which is now bounded |
| 1,000,000 avatars with 150,000 on the field | Not run, since the main job has not passed. At 5,000 avatars a node and 3,000 sessions a gateway it needs about 200 nodes and 330 gateways (extrapolated), which is within 600 servers. The mirror of 150,000 is measured above. What remains is the field's streams: 330 gateways take 3.4 GB/s, or 34 MB/s from each of 100 nodes, which is what the busiest node sends today |
