# One populated region per node

## Problem

Every split made a new populated region, and each of those commits an entry per tick on five replicas and is a stream for every gateway that sees it.
Runs on separate machines had 444 regions on 60 nodes and up to 83 on 12, and the runs with the most regions per node had the worst latency.

The count follows from two earlier decisions. Cuts stay still, so a moving crowd needs more areas than nodes. And once every node has an area, the only way
to level a fuller cluster is to give a node a further one.

## Options

| Option | Verdict |
| --- | --- |
| Fewer and larger cuts alone | Built, see below. `flash-mob.json` still has 3 to 4 areas a node, and `sold-out.json` 5 |
| A region takes areas from several parents | Not built. It changes the log, snapshot and advertisement formats, and demand history, merging and parking would all have to work per rectangle |
| Per node, one region without an area owns all avatars | Not built. After every failover or drain the avatars would land on one node and their areas on others, also for a node with a single area |
| **A node pools its areas, and its most populated region takes all arrivals** | Soft state only. A node with one area behaves as before |

The price: when a node with several areas fails, its regions scatter, and the avatars of the areas that land elsewhere are handed off once more. That did not slow
recovery. In the whole simulator, with 1,040 wanderers on 12 nodes of capacity 100 and four double kills, recovery p99 was 253 ms before and 206 ms after (one run each).

A vacant region that owns the avatars of other areas first hands them to another region of its node, and is parked then. Their server stays the same, so these count as
handoffs but not as repartition moves.

## Before and after

`simulation/crowd-run` on seed 2, with the sizes in [docs/partitioning.md](placement-at-full-size.md#figures-of-the-two-placement-instruments), at commits 6b07824 and a1e6c10. Runs diverge after any change, so
differences of about 10% in handoffs and moves are noise: `tides` had 59,884 and 75,611 handoffs under two nearly equal policies.

| Scenario | Populated regions per busy node, peak | Handoffs | Repartition moves |
| --- | --- | --- | --- |
| `field` | 2.0 → 1.1 | 19,687 → 18,729 | 8,276 → 7,034 |
| `drift` | 2.8 → 1.0 | 258,035 → 241,503 | 8,578 → 7,112 |
| `sold-out` | 5.3 → 1.2 | 18,168 → 13,313 | 4,667 → 3,531 |
| `flash-mob` | 8.0 → 1.0 | 47,631 → 40,383 | 16,970 → 11,235 |
| `flash-mob` on 60 nodes of capacity 480, before the last change in the next table | 5.8 → 1.2 | 52,331 → 50,818 | 20,357 → 16,865 |
| `procession` | 3.2 → 1.7 | 21,424 → 20,211 | 4,046 → 4,232 |
| `festival` | 1.8 → 1.1 | 7,442 → 8,078 | 3,275 → 3,535 |
| `carousel` | 3.0 → 1.2 | 61,586 → 63,534 | 2,926 → 2,929 |
| `corner-pit` | 1.9 → 1.0 | 6,581 → 6,672 | 1,917 → 2,001 |
| `auction` | 1.1 → 1.0 | 5,867 → 5,741 | 1,338 → 1,265 |
| `tides` | 1.8 → 1.0 | 71,296 → 75,611 | 2,348 → 2,209 |

A wrong guess: that pooling would save many handoffs. Presumably two areas of one node are seldom adjacent.

## Each change's gain

All figures are from `simulation/crowd-run` with `-DminStep=80`, one run each, on seed 2 unless stated.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Pooling | Peak populated regions per busy node: `sold-out`, `procession`, `tides` | 5.3, 3.2, 1.8 | 1.1, 1.4, 1.0 |
| Avatars that wait for a teleport count only at their destination; a split aims no lower than the cluster's mean; a pause survives up to 95% full instead of 85% (not separated) | `flash-mob` on 24 nodes, with logins in 12 s and landings at 20 and 35 s: second hops, slowest teleport, splits | 9,017; 4.1 s; 163 | 3,327; 2.7 s; 115 |
| No forecast from the entries before a change of the node's areas | The same | 3,327; 2.7 s; 115 | 1,981; 2.4 s; 94 |
| A pause lasts until the rate has halved | `festival`, first 110 s, seeds 1 to 3: repartition moves | 3,419; 3,801; 3,267 | 3,055; 3,261; 2,889 |
| A peak raises the threshold after 30 s instead of 60 s | `tides` without pooling: repartition moves in the worst settled minute | 127 | 0 |
| Passing peaks cut no small parts in a full cluster | 5,000 wanderers on 12 nodes of capacity 500 for 200 s, seed 1: splits, handoffs, repartition moves after 60 s | 98; 64,602; 2,458 | 33; 43,300; 82 |

The longer pause costs logins in a burst: the slowest login of `flash-mob.json` rose from 0.6 to 1.6 s on seed 2.

## Causes found on the way

| Symptom | Cause |
| --- | --- |
| A rush was split in a cascade although entries were paused | The entries of the first 200 ms filled the node to 85%, which counted as load that cannot wait and ended the pause. Its children may not pause |
| A node that had just shed 11,000 planned for twice its demand | Its forecast still counted the entries for the areas that it had given away, and its children counted the same entries as new |
| `tides.json` missed P7 on seed 2 | Its period is 45 s. The second peak came before the first was 60 s old, so it met the lowest threshold, after the faster crowd counted as settled |
| A cluster filled to 83% split every 3 s for ever | Nearly every node was above 85% for 20 s, so each passing peak was urgent. More borders then made higher peaks |
| A sway of 170 s moved 7.1% a minute (`PartitioningTest`, seed 14) | Two bugs of pooling. Avatars that waited to enter a parked area counted as displaced when it returned. And a region that had just handed its guests over still advertised them, so its host did not park it, and later shed it. Now 0% |
| `BoundedGrowthTest`: forwarding hints grew from 240 to 322 | A region's time advances only with entries, so an emptied region kept its hints. It now writes an entry every 1.5 s until they expire; they level at about 140 |

## What failed

- Raising the level of a rush's split by its forecast, so that the first of several planners leaves room for the others: 1,999 second hops against 1,981 on 24 nodes, and 4,038
  against 3,876 on 60.
- Making only the threshold for lasting load relative to the cluster's mean: 108 splits against 98. Passing peaks exceeded even the highest threshold of 110%.

## Work per tick

On separate machines 138 ticks of `flash-mob.json` overran. The guess was that some step of a mass landing is unbounded. One was: each target paced its own grants, but a source
used all of them at once, so it could release its whole crowd in one tick. Teleports now share the limit of 300 releases. But nothing that was measured came near 50 ms.

The world thread's CPU time per tick in the whole simulator, streams included, for 8,000 avatars on 24 nodes of capacity 480, before that limit:

| | Mean in the four seconds from the rush | Worst tick |
| --- | --- | --- |
| Before pooling | 3.0 to 4.7 ms | 10.4 ms |
| With pooling | 2.0 to 3.8 ms | 14.6 ms |

The simulator has no sockets, TLS or tunnel, its code is warm, and it leaves out garbage collection. The likely cause on real machines is therefore the number of messages: up to seven
regions a node, each with 60 subscribers and four followers. That is an inference, not a measurement.
