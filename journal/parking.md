# Parking: giving nodes back without giving up the cuts

## Problem

P7 asks for two things that conflict if a merge is the only way to free a node. An emptied venue must give 80% of its nodes back within 120 s. A crowd
that sways must not be moved, yet with a period of over four minutes it leaves areas empty for longer than that. No merge window satisfies both.
[split-trees.md](split-trees.md) has the first attempt, which merged once and then grew the window.

Merging also cannot free a venue that a crowd leaves for a place nearby: the regions at its edge reach the new place, or are the ancestors of its regions.

## Decision

Cuts and nodes are separated. Demand that leaves on foot keeps the cuts for 30 minutes, from the first time. The nodes are freed by moving vacant regions
to one host by leadership transfer, which costs no move while they are empty. A parked region withholds credit for crossings until it is back on its node,
so the return costs none either. A busy region cuts off the part that its crowd has left, and parks that.

## Results

`simulation/crowd-run`, 14 nodes of capacity 300, seed 1. A crowd of 1,200 sways, or one of 1,500 walks, from a 60 m square. "Moved" is the worst minute
after two periods, with a limit of 5%. "Release" has a limit of 120 s. The runs with parking used `-DminStep=80`.

| Case | Merging only | Parking, variant 2 below | Parking as built |
| --- | --- | --- | --- |
| Period 160 s, amplitude 50 m | 10.4% moved | 0% | not repeated; `PartitioningTest` has a like case |
| Period 260 s, 60 m | 10.4% | 1.6% | not repeated |
| Period 260 s, 30 m diagonally, through 250 strollers | 0% | 2.9% | not repeated |
| Period 400 s, 250 m | not run | 17.8%, release 117 s | 3.8%, release 72 s |
| Period 600 s, 40 m, through 250 strollers | not run | not run | 38 moves (3.2%) in all of the 420 s after two periods |
| A walk of 75 m | Not released after 169 s | 88 s | not repeated; `PartitioningTest` has a like case |
| Walks of 190, 250 and 600 m | not run | 80, 81 and 108 s | not repeated |

The cost is regions: 45 instead of 26 after the walk of 75 m, and 41 instead of 30 in the sway of 260 s.

## What failed

| Variant | Symptom | Change |
| --- | --- | --- |
| 1. Cut off any empty part that touches a parked region | Each cut made a new parked neighbour, so all margins were cut: 193 regions in the sway of 160 s | A part is cut only where a crowd has stood. A claim tells the new child where that was. 32 regions |
| 2. A parked region admits walkers after 30 s | The front of a slow crowd takes longer, so regions returned with up to 15 avatars each | Walkers stay with their owner until the region returns |
| Cut also a region that the crowd has just left | 254 regions in the sway of 400 s | Such a region is parked whole. 82 regions |
| Cut behind a moving crowd at any width | A slow sway was sliced again in each period | At least 50 m, unless the crowd rests |
| Walkers that wait count as the host's demand | The host moved a region of 143 avatars away for load that was not its own | They count only for the parked region |

## Parking through failures

A soak twice found a venue on two nodes 120 s after it had emptied. The whole simulator reproduced that with one seed of six, in 3.5 minutes each
(`benchmarks/venue-after-partition.json`), and a first fix for that one seed was not enough. A generator for the world components alone showed that it was a
whole kind: 7 to 12 nodes of capacity 200, a crowd that leaves a 30 m venue by teleport or, for one seed in four, walks 80 to 300 m, and one or two kills of one or two
nodes that serve the venue. `VenueReleaseTest` has that generator, and keeps nine of its seeds.

All of parking was a leader's soft state, so each change of leader lost it.

| Change, cumulative | Misses |
| --- | --- |
| None | 27 of seeds 1 to 64 |
| Parked regions follow their host; a region that is vacant at a change of leader does not wait 75 s again | 5 of 64, all walks |
| Regions advertise where their crowd has stood (peer protocol 5) | 0 of 64, but 4 of 96 other seeds |
| Occupancy counts a group at the member by which it crosses borders | 5 of those 96: no gain by itself. It was kept, since the split planner counts that way |
| A long trail is first cut 30 m from the crowd. At 4 m, strays kept all of it occupied | 3 of 82 walks, and 17% more regions after a walk |

On seeds 1000 to 1099, which played no part in these changes:

| | a5b90d6 | 241d2bd |
| --- | --- | --- |
| Teleports: misses of 77, and the slowest release | 25; 181 s | 0; 78 s |
| Walks: misses of 23 | 12 | 1 |
| Regions at the end, in all | 1,818 | 2,058 |
| Repartition moves, in all | 90,866 | 92,138 |

The cost is regions: a region that is parked early merges later.

| What failed | Symptom |
| --- | --- |
| Every split inside a box passes on the crowd's bounds | `sold-out.json` had 61 splits instead of 49, and 1.5 populated regions per node instead of 1.2. It removed no miss |
| A part that is cut off, and a new leader, inherit the crowd's bounds | The thin margins of towns were cut again and again: `field.json` ended with 2.3 populated regions per node on two seeds of three. With the medians for a new leader and nothing for a part, four seeds have 1.0 to 1.3, against 1.0 to 1.1 before |

Seeds 45, 127, 285 and 1019 still miss. In 127 and 285 a populated strip changed its leader late, and the new one waited 45 s before it cut. In 1019 a strip of 77 cm that had been cut during
the walk kept a second node; it probably had no record of the venue. Seed 45 was not analysed.

A review also found that a merged region kept its ground objects, and so kept ticking, if its parent was on the same node. `MergedRegionTest` showed 14 s of that, which only a later change of leader ended.

## What remains

A sway that keeps an area empty for over 30 minutes, or takes the crowd more than 1 km from it, merges once and learns a longer window from that. The
second case is then merged again in each period, and neither was simulated.

`tides.json` on 12 nodes of capacity 400 misses P7 on seed 2: the worst minute moves 5.25% of the slow crowd's size and 18% of the fast one's, which counts as
settled 30 s earlier. [area-pooling.md](area-pooling.md) has the cause and the fix.

A host starts no split while any of its parked regions is returning. That normally takes a few ticks, but up to 5 s if the region's node has just died.
