# Recovery when a thousand clients fail over at once

## Problem

In the simulator, clients resume 200 to 340 ms after two failures, and in the demo (1,922 avatars on 32 cores) after 258 ms. In
`market-faults.json --nodes 16 --scale 0.1 --node-capacity 1000` on one 32-core machine they take 2 s, against the promised 500 ms. **This is unsolved.**

Seed 31 at 66b016a was void. It had no safety violation, and all 48,000 items were conserved through 238,957 trades. Recovery p99 by fault:

| Fault | Hit avatars | p99, ms |
| --- | --- | --- |
| Kill two, at 60 s | 1,062 | 2,001 |
| Pause two | 556 | 335 |
| Wipe two | 1,164 | 730 |
| Partition two | 1,209 | 1,512 |
| Kill the coordinator and the busiest | 1,049 | 1,627 |
| Roll back two | 760 | 1,875 |
| One-way partition | 686 | 1,930 |

From 140 s on, as the market fills, the bots lag by a second even between faults. The later rows therefore measure the machine more than the cluster.

## What is known

The first fault alone was repeated in a 66 s run, once per row. Other builds used two to five cores during the first three rows.

| Variant | Recovery p99, ms | Resumes in 6 s | Afterwards |
| --- | --- | --- | --- |
| As built | 2,049; 2,044 | 7,970 in the second run | p99 over 300 ms in most of the next 10 s |
| No uncommon traps, in nodes and bots | 2,210 | | the same |
| Nodes with C1 only; bots without uncommon traps | 1,425 | | the same |
| [Slower failover](../experiments/slower-failover) | 1,665 | 3,779 | p99 under 150 ms within 5 s, and through the restart |
| Slower failover, and no uncommon traps | 1,660 | | p99 over 300 ms for 7 s |

- The first guess was deoptimization at the first use of the failure paths. The compiler options did not help.
- Profiles of nodes and bots over the failure are flat. Stale marks and pings are each about a tenth of the bots' time.
- Before the failure the nodes use 9 to 11 cores and the bots 11. All nodes tick in phase, so the run queue exceeds 40 in bursts while a third of the time is idle.
- About 1,300 clients lose their gateway, yet 7,970 resumed. 3,300 of those were redirects, as sessions followed their regions to the new leader and then
  through its split. The rest were clients that left a gateway that was only slow, or switched twice.
- With spare CPU the figure falls, but not enough. On 26 servers and 26 load machines with TLS, killing the two busiest (677 avatars) gave a p99 of 632 ms. That run was
  void too: a few load machines lagged by 200 to 400 ms throughout.

## Successors by load

A lost region went to a replica chosen by rotation. With two busy nodes' regions on one node, that node split at once, and sessions were redirected twice.
Replicas now rank by their advertised load in quarters of capacity, which changes the order of the candidates and none of the delays. With idle replicas,
a failover then causes no repartition move (`PartitioningTest`). The effect on recovery time on real processes has not been measured.

Where all four replicas are half full, the successor still splits at once. Delaying that split would leave a node at 100% with no slack for the second failure.

## Next

1. Repeat the slower failover alternately against main. It halved the resumes in its one counted run, but adds 75 ms to recovery from a pause or partition, and the
   TypeScript client, the audit and the protocol page must change with it.
2. Let a gateway say that it is cut off, so that silence alone need not be judged within 50 ms.
3. Make a resume cheaper: it sends the whole second tier again.
4. Make the bots cheaper ([bot-cost.md](bot-cost.md)). Without that, this scenario at this scale stays void on 32 cores.
