# Recovery when a thousand clients fail over at once

## Problem

In the simulator, clients resume 200 to 340 ms after two failures, and in the demo (1,922 avatars on 32 cores) after 258 ms. In
`market-faults.json --nodes 16 --scale 0.1 --node-capacity 1000` on one 32-core machine they took 2 s, against the promised 500 ms. **The changes below shortened that, and have not closed the gap.**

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
| Slower failover | 1,665 | 3,779 | p99 under 150 ms within 5 s, and through the restart |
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
Replicas were then ranked by their advertised load in quarters of capacity, which changed the order of the candidates and none of the delays. With idle replicas,
a failover then caused no repartition move. Its own effect on recovery time has not been measured. In both traces of a double failure that followed, both regions went to the same idle node, whose leader code was cold;
once it stalled and lost a region to a second election. In the simulator, `RECOVERY` 660063 and 27 missed 500 ms (539 and 504) in one-way partitions of two nodes, which a campaign
without the ranking had not. Seed 660063 passes without it, but then takes another course, so the evidence is weak. The ranking was removed, and is in
[experiments/successors-by-load](../experiments/successors-by-load).

A busy successor splits at once. Delaying that split would leave a node at 100% with no slack for the second failure.

## Timeouts, traps and the bots' collector

The field with 7,005 avatars, a 45 s surge, and the two busiest nodes killed at 92 s (about 1,280 avatars hit), on a quiet machine. The two commits ran alternately, each once per row. The slower failover
waits 125 ms instead of 50 for a pong and 1,200 ms instead of 600 for progress, and redirects after 3 to 6 s instead of 1 to 2.

| JVM options | Recovery p99 at 3100430, ms | With the slower failover | Missed deadlines, before and after |
| --- | --- | --- | --- |
| As they were | 1,940 | 1,219 | 38,696 and 16,911 |
| No uncommon traps, in nodes and bots | 2,198 | 944 | 51,138 and 4,114 |
| The same, and Shenandoah in the bots | 1,644 | 686 | 33,373 and 213 |

The slower failover won all three pairs. The rows differ by single runs, and the traps helped only with the slower failover. All three changes were adopted.

## Where the second goes

Profiles of the second after the kill, less the second before (`market-faults.json` at scale 0.08, on a contended machine), in CPU seconds:

| Cost | Nodes | Bots | Change |
| --- | --- | --- | --- |
| Compiling code that had never run | 1.8 to 3.2 | 0.9 | C2 thresholds of ten times the default in the nodes |
| Stale marks on whole first tiers | | 1.0 | Prefetching. Gateways mark at 135 ms, since at 150 the client's 200 ms timer could expire between two punctual frames |
| Pings and pongs | 0.5 to 0.7 | 0.6 | Standbys are pinged only 75 ms before a switch, and pings repeat every 250 ms instead of 100 |
| New standby connections, without TLS | 0.3 | 0.2 | They are opened 1 to 3 s later |
| Resumes, subscriptions and replays | 0.4 to 1.3 | 0.1 | |

The resumes themselves are thus the smaller part. The changes were not timed one by one, because the host took up to 8 cores. With the other changes in place, single runs gave a recovery p99 of
1,243 to 1,605 ms without a compiler option, 1,053 with the compilers at nice 19, and 833 with the higher thresholds. Nice 10 together with the thresholds collapsed on a saturated machine, so priorities were left alone.

A trace of one run: new leaders at 170 to 190 ms, their answers to the resumes at 290 to 350, the own avatar's next version in the mirror at 460, and the client's acknowledgement at 660 to 1,020.
A gateway with 850 sessions already uses 80% of its one thread. It then takes up to 250 more, and its own clients start to ping.

## What the longer timeout broke

The simulator's recovery tail grew, and two seeds missed 500 ms.

| Seed | Recovery | Cause | Fix |
| --- | --- | --- | --- |
| `RECOVERY` 36, 248 | 405 to 455 ms | A stalled client completed a migration to the node that was cut off, and had to detect that from the start | No migration in a stall |
| `RECOVERY` 486 | 688 ms | Failures 4 s apart counted as repeated, and the doubled answer timeout reached 500 ms | Only 50 of the 125 ms double, and only within 2 s |
| `RECOVERY` 816026 | 577 ms | Its only round-trip sample was from a paused gateway, now that standbys are seldom pinged | The fastest handshake bounds the first samples |
| `RECOVERY` 27 | 504 ms | One avatar waited on a healthy gateway during a one-way partition. Not explained | Perhaps the ranking of successors, above |

## The whole scenario

Three alternating pairs of 3100430 and 6f3b5ce gave these recovery p99s in ms, for seeds 51, 52 and 53:

| Fault | 3100430 | 6f3b5ce |
| --- | --- | --- |
| Kill the two busiest | 2,218; 2,472; 2,191 | 460; 506; 549 |
| Pause two | 442; 616; 376 | 500; 427; 462 |
| Wipe two | 664; 614; 936 | 384; 403; 622 |
| Partition two | 729; 508; 907 | 636; 502; 595 |
| Kill the coordinator and the busiest | 1,347; 650; 925 | 344; 440; 392 |
| Roll back two | 557; 975; 820 | 553; 580; 954 |
| One-way partition | 636; 587; 600 | 14,098; 8,995; 6,431 |
| Short pause of a gateway | 447; 607; 407 | 672; 536; 14,688 |
| Verdict | void, fail, void | void, void, void |

Recovery from the first double kill fell from 2.2–2.5 s to 460–549 ms.
But all three runs of 6f3b5ce were void: from 240 s on, the bots fell up to 14 s behind, two or three times each. The older commit, whose bots used ZGC, did not.

The cause was the bots' collector ([bot-cost.md](bot-cost.md#collectors)). The first guess, that their threads were saturated, was wrong.

Other missed deadlines in those runs:

- Inputs took 0.7 to 1.4 s at 73 s, 3 s after the killed nodes had restarted. Regions had returned to a cold JVM ([warm-up.md](warm-up.md)).
- Two runs lacked a ground object in a view, which may be the limit of 512 that has since been raised.

The resets and the skew after the clock fault are explained in [neighbour-time.md](neighbour-time.md#steps-of-the-monotonic-clock).

### Two owners of one group

Seed 51 reported two members that had "stood together for 130 s" with different owners. That was first read as 130 s of different owners. But the checker reports the second differing sample in a row,
so the owners had been equal, or excused by a fault, until 250 ms before. Reading found no way to separate members that share a region: they leave in one entry, and a channel batch that is cut by size delays the rest by one tick.

The checker did have a way to invent it. A client counted as up to date if no input had been pending for 250 ms. A bot whose thread stalls with nothing pending sends no input either, so its old owner counted as
current while its group's other members reported a handoff. `GroupTest` reproduces the same report with an 800 ms stall. The bots of seed 51 lagged by up to 14 s, but its record was not kept, so this cause is likely and not proven.
A bot is now up to date only if it has also sent the inputs that were due 250 ms ago.

## After the warm-up

6b07824 and 4cef3e3 ran alternately on a fresh machine. Between them lie the [warm-up](warm-up.md), the bots' collector, [one region per node](area-pooling.md) and the fixes for clock steps.
[benchmark-history.md](benchmark-history.md#failures-on-one-machine) has each fault of the newer commit.

| Seed | Commit | Host's CPU wait, s | Verdict | Worst-window p99, ms | Missed deadlines | Longest recovery, ms | Nodes' CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51 | 6b07824 | 1,198 | void | 57,377 | 885,551 | 65,438 | 4,285 |
| 51 | 4cef3e3 | 107 | fail | 182 | 2,607 | 1,294 | 3,788 |
| 52 | 6b07824 | 8 | void | 6,488 | 97,848 | 823 | 3,830 |
| 52 | 4cef3e3 | 101 | fail | 255 | 6,367 | 1,027 | 3,573 |
| 53 | 6b07824 | 17 | void | 7,201 | 115,602 | 7,758 | 3,981 |
| 53 | 4cef3e3 | 16 | fail | 133 | 10 | 800 | 3,851 |

Of the 24 faults that stop or cut off a node, 14 now recover within 500 ms. One of seed 53's missed deadlines is a tick of 1,093 s: the injected clock step fell inside a tick, and the tick's duration is measured on that clock. The step is now applied between two cycles of the world thread ([neighbour-time.md](neighbour-time.md#a-step-inside-a-tick)).

## Next

1. Run a node's sessions on more than one thread, or choose standbys by their spare capacity.
2. Pace the second tier of a mass resume. 850 resumes bring 900,000 entries within about 100 ms, but a migration needs that speed, and the two are not told apart.
3. Let a gateway say that it is cut off, so that a region's failover causes no pings.
