# The demo on two cores, and cold JVMs

## Problem

The first demo on two cores (5 nodes, 184 avatars) was void: worst-window p99 786 ms, against 65 ms once settled. Sampling
each thread's CPU time showed about 1.1 cores in the steady state, and no idle time at three moments: the first use of a code
path (login, teleport, split, election, resume) in six JVMs at once, C2 in the bots' JVM (up to 0.46 cores), and the restart
of the killed node (about 4 CPU seconds). A rolling restart on three cores had the same stalls. In the simulator, which has no
such costs, the same rolling restart delays no input beyond 68 ms, so the protocol is not the cause.

All figures are single runs on shared, loaded hardware. The demo's changes were measured in the groups shown, not one by one.

## The demo

| Change | Avatars | Worst-window p99 | Verdict |
| --- | --- | --- | --- |
| None | 184 | 786 ms | void |
| Teleports and pauses in the warm-up; the killed node stays down; no C2 in the bots and the CLI; capacity 50 | 104 | 97 ms | one P3 violation, a reset after login |
| The same with capacity 100 | 124 | 78 ms | pass |
| The same with the pauses further apart | 124 | 86 ms | pass |

The second and third rows are too favourable. Their three warm-up pauses came within 3 s, which the checker counts as an
outage, so it judged no latency from 25 to 40 s: most of the surge. The time series showed it, and `DemoScenarioTest` now
requires samples in every second.

Every later run with the whole surge judged, on a machine whose other cores were busy (`taskset -c LIST ./throng demo`):

| Cores | Avatars | Worst-window p99 | Verdict |
| --- | --- | --- | --- |
| 3, from the release archive | 184 | 76 ms | pass |
| 2, from a fresh clone (3 min 17 s with the build) | 124 | 226 ms | fail: also one P4 and two P7 violations |
| 2, the same build again | 124 | 120 ms | fail: no violation |

So the demo is not yet reliable on two cores. In the last run, other processes took up to half a core of the two in some
seconds of the surge. That may explain both failures, but it is unproven: no run on two idle cores has been made.

The wrong guess was that smaller nodes are cheaper. Capacity 50 gave 16 regions instead of 6, and each active region costs
20 replicated entries a second however few avatars it has.

## An AOT cache: rejected

A node of a rolling restart was recorded with `-XX:AOTMode=record`, and the 55 MB cache was given to all nodes of another
(6 nodes, 120 avatars, three cores shared with the bots).

| | Without | With |
| --- | --- | --- |
| Restart, until the node serves | 1.2 to 1.9 s (a run with 60 avatars) | 0.9 to 1.6 s |
| Login p99 on the new cluster | 1,149 ms | 470 ms |
| Longest input delay | 458 ms | 804 ms |

Both runs were void, and the difference in delay is within this machine's noise. The cache removes class loading, but not
interpretation and compilation, and it needs a training run for each build and JDK. That was not worth it for 0.3 s.

With 60 avatars and no cache, the rolling restart had no violation and a longest input delay of 236 ms, but missed the
latency goal (161 ms) while JVMs started on the shared cores. A later run with 120 avatars was void again, with inputs
delayed by up to 748 ms.

## Sizing for two cores

On two otherwise idle cores the 124-avatar demo still missed the goal (119 ms, no violation), in the second of its first split: the
child's gateway had never served a view. A 10 s window has about 6,000 samples at this size, so one 150 ms stall decides its p99.
Ten variants then ran once each, pinned to two cores of separate 4-core virtual machines:

| Warm-up teleport | Surge | Avatars, capacity | Worst-window p99, ms |
| --- | --- | --- | --- |
| To towns | 15 s | 124, 100 | 173 (void) |
| To towns | 15 s | 64, 50 | 62 |
| To one crowd, which splits | 15 s | 124, 100 | 266 (void), 133 |
| The same | 15 s | 64, 50 | 105, 76 |
| The same | 20 s | 124, 100; 88, 70; 64, 60; 64, 50 | 69; 73; 71 (void); 67 |

The demo now gathers the crowd once in its warm-up, surges for 20 s, and has 64 avatars on two cores. The machines differed by more than
the variants did, so this lowers the chance of a miss on a noisy two-core host and does not remove it.

## Rolling restart with spare cores

`rolling-restart.json --nodes 7 --scale 0.5 --node-capacity 400` (1,000 avatars) passed on 24 idle cores at 1de5cc0: no violation,
worst-window p99 80 ms, and a longest input delay of 186 ms. The earlier misses were starting JVMs on three shared cores.
