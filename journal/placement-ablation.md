# Placement: ablation and seed sensitivity

All figures are from runs of the world components alone, unless they name the whole simulator.

## Misses and their causes

| Miss | Cause | Change and result |
| --- | --- | --- |
| `three-crowds` 16 0.5 150, seed 66 in the whole simulator: 32 moves charged | No leaf of the oscillating crowd had moved since it settled. For a minute after a node lost a nearby leaf, the checker charged its moves of other crowds too. Counted by position, none of seeds 1 to 12 moved any of that crowd | The checker counts only the avatars that the node has owned ever since that loss, which is still an upper bound |
| A slow oscillation moved up to 6.9% a minute, over 16 seeds | A region's own walkers enter its dormant leaves without a reservation, and moved with the return | They count in such a leaf 2 s before they reach it. At most 1.5%, over 20 seeds |
| Wanderers in a full cluster: 1 of 40 seeds moved 6.6% | A few large groups that waited at a border took the demand past 125%, which lifted the pin | Waiting requests no longer count toward that limit. In a trial without the limit, the worst of seeds 21 to 40 moved 4.7%, from leaves that were on no route |
| CPU steal under an oscillating crowd moved 149 of 800 | Short stalls are no failure, so P7 counts the evacuation | It does not start while the node's avatars move in one direction. They keep the stalls' latency |
| On contended CPUs, all nodes lowered their capacity and passed avatars on: 288 moves in 30 s in `SlowNodeTest` | A tick's cost was wall time, and preemption does not shrink with the load | It is CPU time. No move |

`SlowServerTest` was suspected too, but seeds 1 to 20 gave 428 to 450 ms against its limit of 460.

## Second hops: not solved

A burst of 6,500 teleports into 12 nodes of capacity 800 has a mean of 1,203 second hops over 24 seeds, and up to 1,619. The test's limit of 1,300 is within that spread, so any change of timing can fail it.
The first cut has under 10 groups per part, so the parts' areas differ by about 28%. The mean load is 68% and a node splits at 80%, so the arrival of whole groups alone causes further splits.

| Variant | Seeds | Mean, maximum |
| --- | --- | --- |
| An oracle cuts by the true distribution | 12 | 941, 1,185 |
| A burst's cuts seek no gap | 24 | 1,214, 1,839. The first 10 seeds had suggested 1,070 |
| Also cut by the avatars that have just landed | 24 | 1,155, 1,647 |
| Also cap the targets' forecasts, which still extrapolate logins that have ended, and weight no second burst | 24 | 1,062, 1,624 |
| No gaps, and ignore the targets' forecasts | 12 | 1,308, 1,984 |
| No gaps, capped forecasts, and a split at 84% | 12 | 984, 1,401, but teleports took up to 1.3 s |
| Kernel smoothing of the requests, on a later commit with 1,108 | 16 | 1,088, 1,495 |

None keeps every seed below the limit, so none was kept.

## Ablation

The goal was to remove 284 lines. Most rows are means of three or four seeds.

| Removed | Result |
| --- | --- |
| Pinning | `three-crowds` moved up to 9.3% of its crowd, and `tides` 6.0%, instead of none |
| The threshold from the earlier peak | Wanderers in a full cluster moved 13% a minute instead of 0.3% |
| The offer before a transfer | 10 to 14% more moves in `festival`, `procession` and `market-faults` |
| Levelling by present load as a second pass | Logins took up to 2.6 s instead of 0.4 s |
| Cutting a burst by its requests | 1,025 second hops instead of 796, with idle nodes |
| The fast growth rate | 978 instead of 796 |
| Keeping routes and the primary region's leaves first | 20% more moves in `procession` |
| Affinity to neighbours and last owners | 12% more handoffs of an oscillating crowd |
| The check that a part relieves anybody | 2 to 3% more moves, and 9% more splits in `full-cluster-faults` |
| The cut's aspect cost; crowds as connected components; merging the smaller sibling; excluding a target until it has installed | No difference beyond the noise |

The last row saves 58 lines. It took the second-hop test's seed to 1,311, so it is only in `experiments/partition-policies/`. The goal cannot be met by deleting needless mechanisms.
