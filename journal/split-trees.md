# Split trees: where to cut, and when to stop

## Problem

A crowd arrives anywhere, without notice, and the partition must follow it. But every change moves avatars and their sessions, and P7
allows a drifting crowd 5% of such moves a minute. An emptied venue must also give its servers back within 120 s.

## What others do

From the design's survey, which read BigWorld's, Sirikata's, Folia's and CockroachDB's sources or documents:

| System | Policy | Why not here |
| --- | --- | --- |
| BigWorld | A manager slides the lines of a binary tree each second, with damping | A sliding line sweeps over everyone who stands still, and the manager is central |
| Sirikata | Cuts at the midpoint | About 16 cuts, each using a server, before a 300 m field in a 64 km world is divided at all |
| Folia | Cuts only where there is a gap | A full field has no gap |
| CockroachDB | Splits after 10 s of load; merges on five-minute peaks | The merge rule fits. The wait does not: a surge fills a node in 4 s |

So cuts fall on load quantiles, a gap is only a preference, splits are immediate, merges go by peaks, and cuts stay still.

## The instrument

The whole simulator plays about one virtual second per real second and 1,000 avatars, nearly all of it views and bots. `simulation/crowd-run`
runs only the world components, with real replication, and feeds them inputs from the scenario's paths. All figures below are from it.

## Policies compared

`drift.json`, 20 nodes, scale 0.1, capacity 600, 280 s, seeds 14 and 2, at commit 8a1335c. The limit is 200 moves a minute. Rates are for the
last two minutes. The losers are patches in `experiments/partition-policies/`.

| Policy | Handoffs a minute | Repartition moves a minute | Moves in all | Regions | Mean nodes in use |
| --- | --- | --- | --- | --- | --- |
| **Still cuts, rising threshold, cuts along the flow** | 58,088; 64,417 | 0; 0 | 6,803; 8,456 | 53; 67 | 18.6; 18.7 |
| Cuts that follow the crowd (merge after 3 s) | 58,322; 61,982 | 9,104; 9,810 | 43,163; 42,037 | 37; 40 | 18.5; 18.7 |
| Fixed threshold of 70% | 58,638; 65,505 | 98; 475 | 7,000; 9,406 | 55; 72 | 18.6; 18.7 |
| Cuts that ignore the flow | 67,698; 68,874 | 0; 0 | 7,755; 8,196 | 62; 63 | 18.6; 18.7 |
| Lowest threshold of 80% for load on foot | 57,901; 60,305 | 0; 0 | 7,383; 8,206 | 59; 59 | 18.6; 18.7 |

Following the crowd saves a third of the regions but no handoffs and no servers, and misses P7 forty-fold. The design's model had predicted that it
would at least lower the sum. Cutting along the flow saves 6 to 14% of the handoffs; it would save more if the first cuts were not made before the
crowd starts to move. The 80% threshold is within the spread of the seeds, so the slack was kept.

## What went wrong on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| Drift: 430 moves in the minute from 320 s, following 220 s without any | Some node's peak always lies just under any fixed threshold, and one group of 50 tips it | The threshold rises 15 points above peaks older than a minute |
| The first fix reset that history at each split, and gave 76 regions and late splits | Each split put two more nodes back at 70%, in a cluster whose peaks sum to more than that | History is never reset; it is not recorded while entries arrive |
| Field: 9 of 12 nodes still served the venue after 120 s | Children's rectangles reached for kilometres, and towns refilled them | Children of a divided crowd get only a box around it |
| Still 4 of 11 nodes after 115 s | Children merged as their peaks decayed, and the parent kept each peak for another window | An emptied child waits for its peak to expire |
| A node with 263 of 300 avatars did not split | Avatars within the 2 m border margin were nobody's demand | They count at their owner, and displaced avatars leave without a margin |
| 90 regions for 300 avatars in groups of 25 to 50, at capacity 70 | Cuts through a group move nobody | Groups count at their anchor, and a part that cannot help is kept. Still 62 regions: such a capacity is too small for such groups |
| Real cluster: logins stopped at one node's capacity | Claims timed out after 100 ms on starved CPUs | The first grant may take 490 ms, and a silent node is skipped |

A wrong guess: that drift's many regions came from splits that left the parent a sliver. Removing slivers changed 69 regions to 67. The crowd
sweeps 2.4 times its own width, and still cuts must cover all of it.

## Slow sways and walked routes

The first attempt, with 1,500 avatars on 14 nodes of capacity 400, solved these only partly. [parking.md](parking.md) replaced it.

| Case | Before | Change | After |
| --- | --- | --- | --- |
| A sway with a period of 260 s | Merged and split in every period, with up to 450 moves a minute. Doubling the window never helped, since empty areas went back after 95 s regardless | Undoing a merge sets a window of 15 minutes, which holds while a crowd is near | One merge of 113 avatars in the 520 s after the second period |
| A period of 160 s | 375 moves in 20 s of the third period | The same | Still 230 in a minute of the third period. Periods of 15, 100 and 120 s settle |
| A crowd walks 250 m from one venue to the next | The first venue kept 8 of 10 nodes: its regions were the ancestors of the second's, so none could merge | An idle region with children moves to its parent's node | 3 of 10 and 1 of 11 nodes on two seeds; P7 allows 2 |

Giving every split on foot a window of 95 s delayed the walked venue's release by up to 70 s, and was dropped. The remaining fix for routes is to let a
child return a part of its area, or to let a parent adopt its grandchildren.

The "After" column was measured with leadership transfers disabled for load on foot. That made `drift.json` split 293 avatars off just after its
second period on seed 1, so transfers are enabled again, and the slow sways were not measured again. The cause is that a node which has just been
assigned an area has no history of it, and splits in turn one period later. Raising its threshold to 85% on assignment settled four seeds by 150 s,
but left a walked venue on two nodes instead of one in `PartitioningTest`; it is `experiments/partition-policies/threshold-on-assignment.patch`.
