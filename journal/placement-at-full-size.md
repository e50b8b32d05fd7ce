# Placement at full size

## Problem

In the [full-size run at 04f36cb1](full-size/attempts.md) the field took 88 nodes, each of which exchanged a frame and a batch with every gateway in each tick.
There were 493,000 repartition moves, against a goal of 230,000.

`crowd-run` needs over half an hour at that size, so `simulation/placement-model` runs the real planner with instant handoffs and a k-d area for each gateway, in about 15 s.
Unless stated, figures are from that model: `headliner.json`, seed 1, 110 nodes of capacity 8,000 and 144 gateways, one run each. A pair is a gateway and a region that it subscribes to.

## Each change

| Cumulative | Field nodes | Pairs at the peak | Moves: logins; surge; exit |
| --- | --- | --- | --- |
| Before | 75 | 11,153 | 140,000; 36,000; 29,000 |
| A limit on fan-out, levelled among nodes that have some. They shed their towns above 70% | 43 | 7,244 | 140,000; 172,000; 95,000 |
| The early split, and subscribers counted at a block's centre instead of anywhere in it | 39 | 6,728 | 34,000; 187,000; 59,000 |
| Nodes with fan-out tolerate 80%, and parts of 300 instead of 400 | 44 | 7,354 | 30,000; 142,000; 48,000 |
| They shed by present load, not by forecast | 44 | 7,194 | 30,000; 128,000; 41,000 |

Concentration costs moves: about 60,000 on the field, since tight packing moves nearly all growth once, and as many in the towns that make room. The early split pays for that.

| Variant of the fan-out rule | Result |
| --- | --- |
| Always halve onto a new node | 51 nodes, with one leaf each. The count swings with the phase of the doubling |
| Level with an existing node for 20%, 15% or 12% of the part | 39, 39 and 38 nodes; 68, 74 and 96 leaves; 62,000, 67,000 and 74,000 field moves. 20% was kept |
| Level only with adjacent nodes | 48 nodes instead of 44 |
| A threshold of 85% instead of 80% | 3% fewer moves, with fuller field nodes. Dropped |
| The limit as a share of the usable capacity | Dropped on reasoning: subscribers lower that capacity, which would divide the crowd further |
| No regard for the cluster's mean fan-out | `drift.json` at 0.1 on 30 nodes of 600, with 144 subscribers, made 700 splits and 269 leaves in `crowd-run`, against 319 and 182. It misses P7 either way: 9% of the crowd moved in a minute, against 31%. With subscribers everywhere 28% did, and 20% with the fan-out rules disabled |

The count follows the capacity: 48, 42, 36 and 34 nodes at 7,000, 8,000, 9,000 and 10,000 (seed 4). The contract needs 36, so the main job must not use more than about 8,400.
With a quarter of the nodes at 50 to 100% of their capacity, the field took 41 to 49 nodes of 90 to 130. `crowd-run` at a quarter of the size gave 11 nodes of 28, and moved 34% of the avatars.

## Locality: a wrong guess

Pooled leaves were suspected of a gateway's 42 subscriptions before the surge. The model gives 7, and distant pins were the cause. Ranking targets by distance saved 4% of the pairs, and was dropped.

After the exit a gateway subscribes to about 95 regions, and no placement can change that much: its 70 groups of fans land in random towns, and 70 random points touch 52 of 110 regions (calculated).

## The early split

The forecast of a leaf is at most 2.5 times its load, and a node split only at 70%. The cluster's own login rate has little noise, so it now sets the level, and a node splits as soon as a part has 300 avatars.
Parts of 250, 400 and 600 gave 27,000, 34,000 and 43,000 moves. The ratio that triggers it made little difference between 1.25 and 1.5.

At first it spread any crowd that logged in within seconds over all nodes, which left no idle node for a flash mob or a drain. Requiring most nodes to grow did not help, since the crowd's own targets do.
It now needs growing leaves on over half of the world. The cost remains for short logins into many towns: `flash-mob.json` on 48 nodes had 23,222 moves, against 18,510 at an earlier commit.

## What the next full-size run showed

It ran e4a451ee, with the changes above. The field took 55 nodes, and there were 450,000 moves and 185 elections.

| Finding | Change |
| --- | --- |
| The 13 home shards were on adjacent nodes of the ring, which held five of their replicas each and fell behind the logins | One home shard per four nodes, evenly spaced. The definition stores the count, since every start derives the initial shards from it |
| Stalls of virtual machines caused failovers. The winner split the region and then consolidated the rest, so thousands moved each time | The leaves wait 0.8 s, and the leadership returns if its node is back. That is still two elections |
| A tenth of the nodes halved their usable capacity during the logins | A tick below 5.6 ms lowers no capacity while the load grows, and one window alone never does |
| Subscriptions jumped by 18 at one moment. The suspected cause is an overflow, which chose a target by avatar | It asks only the emptiest nodes that it needs. The fan-out rule now runs before the ordinary split |

These four were tested in virtual time only. There, 94 nodes admit 182,000 logins in 12 s without a fallback, and move 36,000. On separate machines the next run's logins collapsed, with home leaders
busy scanning their pending logins; whether the new layout contributed is not known.

The return of two cut-off nodes was tried with 4,000 avatars on real processes, once, on a shared machine, in a run that was void. Other avatars' inputs then took up to 300 ms, and 422 second-tier updates were late.
In the simulator, with 400 avatars, no input took over 69 ms. Nothing was changed for it.

In the first run, the median capacity of 6,700 was blamed on a fixed cost. Its samples imply 3.1 ms a tick at 2,600 avatars and 4.7 ms at 4,100, an intercept of about 0.3 ms,
so no estimator of a fixed cost was built. But every threshold compared load on the usable capacity with a cluster mean on the configured one, so uniformly slow nodes all took themselves for outliers. Both now use the usable capacity.

A budget of moves for the whole cluster was not built. The remaining moves relieve a node that is late or full, and a spent budget would keep a slow node past P5's 5 s.

The run also had 41 findings of two owners in a group. In a smaller run, four of five fell in the second of two chained splits, in which no group was gathered. The checker took two handoffs one sample apart
for one lasting mismatch, which a synthetic history reproduces. It now requires the owners to differ without interruption. The runs' own histories were not checked again.

## Replicas

Leaders also level replicas, by kind, to a node with two fewer. That restores the ring's five per node after a zone's return, and spreads the home shards of a world from an earlier release.
Regions are levelled only with zones, since each replica off the ring costs a peer. It exposed that a voter counted as lagging from its promotion until the next tick, which could report a healthy cluster as unhealthy.

## A returned region's actions

A region that returned after a stall of 0.5 to 0.65 s was split in three of four simulated runs, which moved 90 of its 228 avatars. It applies the stall's actions at once, which raises the action rates that count as demand.
Its leader now leaves actions out of the demand for 10 s, and none of five such runs splits.

## Figures of the two placement instruments

Both instruments run in virtual time, and show placement, not latency. `simulation/placement-model FILE NODES SCALE CAPACITY GATEWAYS SEED SECOND...` runs the planner alone, with instant
handoffs and a k-d area for each gateway. These are the ranges of three seeds of `headliner.json`, with 144 gateways and a capacity of 8,000:

| Nodes | Nodes of the field | Moves: logins; in all | Regions per gateway: before; at the peak; after the exit |
| --- | --- | --- | --- |
| 90 | 43 to 46 | 27,000 to 30,000; 246,000 to 274,000 | 6; 48 to 52; 84 |
| 110 | 41 to 43 | 30,000 to 35,000; 194,000 to 212,000 | 7; 47; 92 to 94 |
| 130 | 41 to 42 | 32,000 to 40,000; 173,000 to 186,000 | 8; 47 to 49; 101 to 103 |

`simulation/crowd-run FILE NODES SCALE CAPACITY [SEED [SECONDS]]` runs the world components with replication and faults, here with `THRONG_JAVA_OPTIONS=-DminStep=80`:

| Scenario, nodes, capacity, seed | Repartition moves | Also |
| --- | --- | --- |
| `field.json` 48 2400 2 | 45,230 for 70,005 avatars | No node has over 1,850 avatars. The field gives its nodes back in 60 s |
| `drift.json` 48 2400 41, first 280 s | 34,690 | None once settled |
| `flash-mob.json` 48 2400 41 | 23,222 | Teleports land in 348 ms (p99) |
| `evacuation.json` 48 2400 41 | 24,030 | No node has over 1,683 avatars |

## Elections and moves on busy hosts

The samples of two full-size runs explain their elections. A planned transfer of leadership counts as one.

| Run | Elections | Transfers | Failovers | Avoidances | Moves: first 20 s; in all |
| --- | --- | --- | --- | --- | --- |
| e1887485, `headliner-ramp.json` | 90 | 59 | 31 | 27 | 31,000; 263,000 |
| 7a43578f, `headliner.json` | 171 | about 105 | about 66 | 29 | 94,000; 320,000 |

| Finding | Change |
| --- | --- |
| Seven machines caused nearly all events of the first run. Each was avoided, looked healthy once it was empty, and was then the least loaded target, up to six times. Each round moved 2,000 to 5,000 avatars out and as many in | `AvoidanceHold` keeps such a node out for 3 minutes. Held nodes are at most 5% of the cluster, so a node that becomes slow still has a slot |
| The worst nodes without steal led both a field region and a home shard, at 17,700 packets a second against 13,700 | `HomePlacement` moves the home shard to another replica, and a crowd's targets avoid home leaders |
| A home shard returned to its origin after every stall or avoidance | It stays. A stall costs it one election |
| 42 elections and 9 avoidances fell in the first 20 s, on home leaders with cold code | The [longer warm-up](warm-up.md#new-nodes) and [bounded login work](login-events.md) |
| Many failovers hit machines with 15 to 50% steal whose longest world cycle was under 100 ms, so the I/O thread or the tunnel had stalled for over 150 ms | None. Only a longer `failure-timeout-ms` avoids those, and every real failover would pay for it |

These changes were tested in virtual time only. A stall still costs a region two elections, since the return takes 4 ms and the alternative is to move its avatars.
The first `HomePlacement` had one threshold of fan-out for both the leader and the candidate. In `drift.json` its five home shards followed the crowd's troughs with 11 to 176 transfers; now there are 0 to 18.

## A drifting crowd with fan-out

A settled route's leaves were pinned up to 125% of a node's capacity. With 144 subscribers an avatar weighs 2.25, so ordinary peaks lifted the pin, and each move overloaded its target at another phase.
The pin now ignores fan-out unless a node is idle. These are single runs of `crowd-run scenarios/drift.json NODES 0.1 600 SEED` with `-DvenueSubscribers=144 -DminStep=80`.

| Nodes, seed | 24, 44 | 30, 41 | 30, 42 | 30, 43 | 40, 45 |
| --- | --- | --- | --- | --- | --- |
| Most moved in a minute, before | 70.5% | 10.9% | 11.8% | 29% | 0.5% |
| After | 0.6% | 0 | 0 | 2.2% | 0 |

The cost is a fuller node at the peaks: at one phase of five periods, the fullest had 320 to 510 avatars instead of 240 to 420.

## A power cut

The splits after a power cut had been blamed on nodes that return seconds apart, but they also happened within 0.1 s. Any replica wins a recovery election. A node that had won only another's region kept it,
so its own could not return, and that one's winner split. Now every region returns within 5 s of such an election. In nine simulated cuts of ten nodes with 800 avatars, over restarts spread by 0.1, 3 and 8 s,
there were 0 to 20 splits and up to 401 moves before, and none afterwards.

Two home shards on one node also moved together, since both chose the same replica, and so never parted. That happened in one of nine seeds of `HomeGrowthTest`, when two splits chose one origin. Now the one with the lower identifier stays.
