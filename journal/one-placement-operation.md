# One placement operation

## Problem

Each leaf of the split tree was a Raft group. [Pooling](area-pooling.md), [parking](parking.md), [spares](pooled-regions.md) and trimming worked around that, and the
count still grew: the full drift made 208 shards on 56 nodes. Overload was a head count, so nothing reacted to a slow node.

## Decision

Leaves are records, and one transfer moves them ([docs/partitioning.md](../docs/partitioning.md)). Pooling and spares need no successor. Parking became a transfer and a flag.
Trimming became a tight box around a crowd that enters, so a venue's leaves do not reach the venue next door.

A world of format 2 restarts from the initial layout. An old region knew only its own rectangle, so keeping the areas would have left hundreds of roots that never coalesce.
`Format2Area` remains for replay alone. The extra regions write nothing, and cost their heartbeats.

## Old against new

`simulation/crowd-run` with `-DminStep=80`, seed 2, one run each, at f6bc6eb and 7954442 (the full field at 454eb97). Differences of 10% are noise.

| Scenario, nodes, scale, capacity | Repartition moves | Handoffs | Also |
| --- | --- | --- | --- |
| `field` 56 1 2400 | 68,891 → 52,666 | 196,205 → 176,370 | Regions among an avatar's nearest 100: 1.62 → 1.58 |
| `field` 16 0.1 1000 | 6,681 → 7,978 | 19,496 → 20,216 | Release 71 → 59 s |
| `drift` 56 1 2400 | 48,612 → 39,155 | 1,737,888 → 1,844,250 | Worst settled minute 0 → 0%. Shards 208 → 63 |
| `drift` 20 0.1 600 | 7,496 → 10,847 | 334,493 → 371,198 | Worst settled minute 0 → 1.6% |
| `flash-mob` 40 1 2400, 70 s | 12,557 → 13,964 | 28,042 → 29,584 | Teleport p99 2,106 → 256 ms. Second hops 1,044 → 4,584 |
| `flash-mob` 24 1 1200, 70 s | 12,003 → 13,001 | 27,419 → 28,617 | 2,208 → 408 ms. 1,611 → 3,187 |
| `headliner` 40 0.03 600 | 9,970 → 8,370 | 22,277 → 25,060 | |
| `market-faults` 16 0.1 600 | 22,330 → 18,337 | 187,438 → 171,013 | |
| `sold-out` 12 0.1 500 | 3,081 → 3,864 | 14,648 → 15,902 | Release 94 → 104 s |
| `steady-field` 12 0.1 400 | 2,455 → 1,986 | 5,492 → 4,313 | |
| `evacuation` 24 0.2 600 | 1,943 → 1,687 | 1,655 → 1,693 | Most avatars on a node 591 → 418 |
| `procession` 12 1 400 | 3,799 → 3,532 | 20,730 → 19,489 | |
| `festival` 12 1 400 | 3,481 → 2,704 | 8,080 → 7,078 | |
| `carousel` 12 1 400 | 2,668 → 2,700 | 64,443 → 55,099 | |
| `corner-pit` 10 1 400 | 2,001 → 1,729 | 6,672 → 6,420 | |
| `auction` 10 1 400 | 1,259 → 981 | 5,735 → 5,836 | |
| `tides` 12 1 400 | 2,244 → 1,898 | 65,478 → 67,488 | |
| `three-crowds` 16 1 300 | 3,366 → 2,510 | 37,995 → 31,045 | |
| `full-cluster-faults` 14 1 300 | 6,697 → 7,403 | 70,557 → 61,300 | |

`three-hours` ends with 11 shards and 179 leaves; in an earlier run the peaks of its half hours were 207, 237, 269, 290, 283 and 248 leaves, mostly dormant. One of its 18 venues
overlapped too many nodes' leaves for 267 s, which was not analysed. `venue-after-partition` released in time on seeds 1 to 100, and 32 random oscillations with periods of 8 to 260 s settled.

In the whole simulator, `three-crowds` at scale 0.5 and capacity 150 passed on 20 nodes, and missed P7 on 16: up to 57 of the 400 oscillating avatars moved in the minute of the fans' surge.

`drift` at scale 0.1 on 20 nodes missed P7 on seed 1 of seeds 1 to 3: four last splits moved 10.3% of the crowd within 10 s after the second period, and none followed. A threshold of 85% for
nodes on a route did not help: seeds 1 to 5 had 0, 23.8, 0, 2.8 and 0%.

## Pinning a route

Without idle nodes, a node at 95% gave leaves to nodes that were light only at that phase of the oscillation. They overloaded up to a period later, and split in turn.
A node that a surge overloaded could also shed the oscillating crowd's leaves. A node now pins the leaves of a settled route. The cost is that crossings into it wait at its peaks.

With a pin that lapsed after 20 s of high load, `drift` 20 0.1 600 (280 s) went from 10.4% to 0 on seed 1, and of seeds 7 to 17 only seed 12 missed, with 6.7%: one recurring
peak lasted over 20 s. The timeout is now 45 s.

## Oscillation beside other crowds

| Miss of P7 | Cause | Change |
| --- | --- | --- |
| `three-crowds` 16 0.5 150, seed 21: 60 of 400 moved | Busy traders took a node past 125%, so its pin lapsed. Leaves were ranked by weight per demand, in which actions cancel out, so it shed the oscillating crowd | Rank by weight per avatar |
| The same, seed 63: 24 were charged | A leaf with 4 of them was too light to count as a route, so it moved. The checker then charged that node's later moves of traders too | Leaves below 5% are pinned with the route |
| None seen; found by reading | Any idle node lifted the pin, even if another leaf caused the overload | The route stays while it alone is below 70% |
| 800 avatars with a period of 170 s: 3 of 12 seeds moved 5.6 to 7.9% | The region that held the dormant leaves also held part of the crowd. Its walkers entered them without a reservation, and moved with the return | A leaf returns above 2.5% instead of 5%. The worst of 15 seeds moved 4.6% |

After these changes, `three-crowds` 16 0.5 150 passed in the whole simulator on seeds 64, 65 and 67. Seed 66 was charged 32 moves against a limit of 20, which was [the checker's error](placement-ablation.md).
Before the edge was pinned, `drift` 20 0.1 600 passed on seed 61, and none of seeds 1 to 100 of `venue-after-partition` missed P7. Thirteen of those missed P3.
Which seeds missed it, and why, was not recorded. At 9569719 seeds 1 to 40 passed, and at fbbf525f seeds 41 to 80 did, with `./throng simulate --scenario benchmarks/venue-after-partition.json --nodes 7 --node-capacity 200 --seed K`.
At the former rate, 40 seeds would all pass with a probability of 0.4%. Seeds 81 to 100 were not rerun.

## Bursts

A leaf's growth was spread over all its avatars. If a mob landed in a leaf that also held a town, the cuts divided the town, and the mob was split again 100 ms later.
The first sample of a burst also gave under half of its rate. Second hops of 6,500 teleports into 12 nodes of capacity 800, as the mean of 6 to 12 seeds:

| Variant | Second hops |
| --- | --- |
| Before | 1,527 |
| Growth is where the requests are | 1,276 |
| Also the first sample counts twice | 1,168 |
| It counts three times, and no early split at 45%, which cut by too few requests | 1,118 |
| Instead twice, and entries wait for the first three samples | 1,066. With idle nodes 326 instead of 818, but the teleport p99 was 396 ms instead of 215. Dropped: a second hop is invisible, and a wait is not |
| As committed: a burst needs 12 requests, with the other changes of this page | 1,202 |

Seeds differ by about 220, so the last four rows are equal. The test's seed meets the old limit of 1,300, and 5 of 12 seeds do not.
Without the minimum of requests, two large groups were a burst: `field` 48 0.25 600 had 269 leaves instead of 218.

## Overfull clusters

In `three-hours`, two failures at a peak leave about 1,285 avatars on 8 nodes of capacity 150. No transfer could fill a node past 95%, so the two nodes that won the elections kept the
whole excess, up to 311 avatars, for as long as the failure lasted. Transfers now level the survivors. The winner of an election still has up to 238 for 1 to 3 s, and then no node has over 172; the mean is 161.
With room in the cluster, a node exceeded its capacity once, for 3 s after a kill. The cost is more leaves: the peaks of the half hours went from 194, 239, 282, 261, 268 and 262 to 242, 388, 411, 387, 355 and 325.

## Code size

The goal of less code than at b293177 was missed. These are physical lines of the main sources:

| Packages | b293177 | Now |
| --- | --- | --- |
| `partition` | 1,486 | 1,772 |
| `partition` and `region`, which held the old pooling and demand history, and holds the old format's replay | 4,268 | 4,409 |

| Mechanism removed for a trial | Result |
| --- | --- |
| The early split of a burst; levelling by peaks as a third basis; trying both orders of a cut | No loss. Removed |
| Loading the planner's classes at startup | The warm-up simulates a split. Removed |
| Cuts along a crowd's movement | `procession` had 35,322 handoffs instead of 17,646. Kept |
| Larger parts for growing targets | A flash mob made 53 splits instead of 42. Kept |

[placement-ablation.md](placement-ablation.md) has a trial of most other mechanisms.

## Tuning the planner

A model of the planner alone, with instant handoffs, ran the full field in seconds. Moves on 54 nodes, as the mean of two seeds:

| Variant | Moves |
| --- | --- |
| Level by forecasts, and split from 35% if the forecast exceeds 100% | 120,557 |
| Also require 30 points between the present loads, and smooth the forecast | 94,135 |
| Instead forecast shrinking leaves too | 77,620 to 363,923, by the constants: leaves went back and forth, since one node judged by demand and the other by forecast |
| No part may make its target split, and a node keeps the leaves that grow least | 43,261 |
| The same without the early split | 47,090. The early split was dropped, except in bursts |

A forecast of up to four times the demand spread 1,500 logins over all 24 nodes of a test, so it is now 2.5 times. Holding entries while their leaf's transfer commits changed
1,143 second hops to 1,141, and was dropped.

## What went wrong

| Symptom | Cause |
| --- | --- |
| Two restarted nodes of a full cluster stayed empty for 70 s | Their regions returned only when empty, and no node had room for the last avatars. A region without leaves now returns after 3 s |
| A drain put 150% on one node | Raft moved the leaderships before the planner ran. A leader can now name itself |
| A burst filled a cluster to 89% | Entries took the capacity for which a transfer had been accepted |

## Slow nodes

Tick cost lowers capacity; stalls and late messages do not depend on load, so they empty the node. Only stalls of 20 ms count at once: on separate machines about 4 of 50 nodes had 20 to 50% of CPU steal
at any time, and emptying each would move more avatars than the field has (an estimate). Shorter stalls therefore count over 20 s, for at most 5% of the nodes, and hold for 3 minutes. The thresholds have been tested in virtual time only.

## Stalls within a call

On separate machines, a node under `slowCpu` kept its region for the whole 15 s, and the worst-window p99 was 116 ms. The same fault was detected on one machine.
The fault's period is two ticks, so every stop has the same phase. The stage times put it 18 ms after the tick, in the background window, and the detector counted all time within a call as the
node's own work. That reading was not confirmed on those machines, but `SlowNodeTest` reproduces the effect. The detector now subtracts the thread's CPU time from its long calls, with one reading per 100 ms.

## The exact rules in 0.4.0

Avatars follow by ordinary [handoffs](../docs/architecture.md#channels-and-handoff), at most 200 into and 300 out of a region per tick, or 150 for a split of a large region, since each costs every view a snapshot.
A walker crosses a border 2 m past it. A group moves whole, by the position of its lowest-id member. Ground objects count in no load, and follow at 400 per tick; they can be picked up meanwhile, and keep their [age](../docs/settings.md).

### Policies

`Planner` is a pure function, and `PlacementConstants` has its numbers. Percentages are of a node's usable capacity. Load counts avatars and requests to enter.
Beyond one action a second, three more count as one avatar. So do 80 gateways that subscribe to an avatar, from the 17th to the 116th; that part is the **fan-out**.

| Policy | When | Target |
| --- | --- | --- |
| Split | Load exceeds 70%, or up to 80% on a node with fan-out or in a cluster that is nearly as full | The least loaded nodes, levelled toward 60%. A widely subscribed crowd stays, and the other leaves go |
| Early split | Logins all over the world would fill 15% of the cluster in 2 minutes, and the node grows 35% faster than its share | The nodes that those logins will need, in parts of 300 avatars or more |
| Fan-out | Fan-out exceeds 27% of `--node-capacity`, and twice the cluster's mean | A node that has fan-out already and room for a fifth of this one's, or else the least loaded |
| Isolate | An entering group of over 25% waits, no split helps, and the cluster is at most 70% full | The least loaded nodes take everything but the group's point |
| Merge | A subtree has stayed at or below 15% for 65 s, and is tiny, 10 minutes old, or all that its node has | The region across its cut. The cut stays for 10 minutes |
| Vacate | A crowd left a leaf on foot 65 s ago | The region around the venue. The leaf is dormant for 30 minutes |
| Return | Walkers of over 2.5% enter a dormant leaf | Its last owner |
| Evacuate | The node is draining or avoided | The least loaded nodes |
| Consolidate | A failover gave the node a second region 3 s ago | The node's own region. If the failed node is back within 0.8 s, the leadership returns instead and nobody moves. After a power cut, every region returns that can within 5 s |

- **Forecast.** A split plans for 45 s more of the present logins and teleports, at most 2.5 times the load, or for 4 s more of a burst, which is cut by where its requests land.
- **Load on foot** splits a node only 15 points above its earlier peak, or after 20 s above both 85% and the cluster's mean plus 15 points. After 50 s on a crowd's route, a node keeps those leaves and
  sheds its others, unless the overload is severe or lasts 45 s. An oscillating crowd therefore settles.
- **Cuts** take a gap in the crowd if they can, run along its movement, and never divide a group. Other nodes get only a box around a divided crowd.
- **Overflow** spreads a crowd that no cut can divide. A node that is draining, avoided or above its capacity hands avatars to the emptiest nodes, if the owner of their position is full.
- **Overfull clusters.** A transfer fills its target to at most 95%, or the cluster's mean plus 5 points, so the survivors of a failure share any excess.

While the tree has over 32 leaves per node, a region joins sibling leaves as soon as they have been vacant for 65 s ([why](soak.md#the-growth-reproduced)).

Regions are never deleted. A node without one takes its own back, or else an emptied one that no node needs, or else creates one after 5 s (60 s if an unavailable region may recover).

### Avoiding a slow node

| Measurement | Effect |
| --- | --- |
| The CPU time of the node's ticks, over two windows of 2 s | `usableCapacity` is the load at which a tick would cost 8 ms, from 20% to 100% of `--node-capacity`. It recovers by 1% a second |
| Stalls of 20 ms or more take 15% more of its time than of its median peer's, or most peers get its messages 20 ms later than those of others | It is `avoided` after 1.2 s. If that ends within 10 s, or for the second time in 3 minutes, up to 5% of the nodes stay avoided for 3 minutes |
| Stalls of 4 to 20 ms, such as CPU steal, delay 8% more of its ticks than of its median peer's, and twice as many, over 20 s | It is `avoided` until 3 minutes after that ends, unless its crowd is drifting |

An avoided node gives away its leaves and home shards, stays a follower, and comes back with half its capacity. At most two nodes plus 5% of the cluster are avoided, and only if the others
stay below 85%. For short stalls the bounds are 5%, or one node, and 70%. Thresholds follow the cluster's mean load, so little moves when all nodes are slow.

## Limits in 0.4.0

- Logins and teleports connect distant nodes, so a node has many more peers during a burst of them.
- Sessions do not follow teleports. After a crowd has scattered over many towns, each gateway subscribes to most regions.
- An oscillating crowd can miss P7 if it stands for over a minute on a node above 85%, or its actions take that node past 125%. A leaf that it leaves empty for over 30 minutes is merged and split again.
- While a crowd drifts through a full node, avatars wait with their former owner. A node with CPU steal keeps a drifting crowd.
- In a cluster without idle nodes, about a fifth of a burst's avatars are handed off twice. A burst that ends early takes up to three times the nodes that it needs, and logins all over the world that end early can take all nodes.
- A failover can put a node above its capacity for about 4 s, or for the whole failure if the survivors lack room. Failures in a full cluster fragment a crowd's leaves until it thins.
- A group needs room on one node, and a party of 50 with one member online takes the capacity of 50. [Known issues](../docs/known-issues.md) has the cases in which a gathering or a restart overfills a node.
