# The next limits

| Question | Cluster |
| --- | --- |
| What breaks first in `market-faults.json`, `drift.json` and `flash-mob.json` at scale 1? Does a node gain from a fourth CPU? | 26 nodes, 27 gateways, of which 2 each are spare |
| Do 1,000 node processes form a cluster within two minutes, and carry a surge? | 40 machines of 25 nodes, 4 gateways |
| Do they with bounded relays, no warm-up and the first compiler alone? | The same |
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
  The probable cause, from reading `RelaySelector`, is that a search for a relay draws from all nodes after four rounds, so every late link leads to new TLS connections, which are late in turn. That is not fixed.
- Every sampled node judged itself slow, although only 52 may be avoided at once.

The knee lies between 110 nodes with three CPUs each and this. The next step is to draw relays only from connected peers, and to repeat the run with more CPU time for each node.

## The other cases

| Case | State |
| --- | --- |
| Three hours on one machine | [An 86-minute run](../soak.md) on two CPUs was void, and broke no safety rule. Heap, disk and descriptors levelled off; the leaves grew from 58 to 479. The three hours have not been run |
| `encore.json`, and `field.json` at scale 2.5 | Not run. The first costs as much as the main job, which has not passed, and the second about half |
| 1,000,000 avatars with 150,000 on the field | Not run. At today's 5,000 avatars a node and 3,000 sessions a gateway it needs about 200 nodes and 330 gateways (extrapolated), which is within 600 servers. Each gateway would mirror 2.5 times as many field avatars, and each field node would have twice the subscribers |
