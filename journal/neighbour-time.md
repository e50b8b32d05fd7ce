# Time from neighbours only

## Problem

Adjacent regions must tick within 5 ms of each other, so that a handoff misses no tick and a gateway sends one frame for all its regions. There may be
no global clock or barrier, and a stalled region may delay no other.

## Options

| Option | Verdict |
| --- | --- |
| Wall clocks, or a master as in BigWorld | Excluded by P8 |
| Wait for each neighbour's tick, as in conservative parallel simulation | One dead neighbour stops everyone |
| Average the neighbours' clocks | A paused neighbour drags the average |
| Follow the neighbour furthest ahead, adding half the round trip | In the design's model of 600 nodes, jitter made all clocks run 3.1% fast, with 100 to 305 ms of skew |
| **Follow the neighbour furthest ahead, adding nothing** | 2.5 ms in that model. Delay only understates a lead, so nothing runs away, and old or missing samples are ignored |

Gradient algorithms have a better worst case on long chains. The gossip overlay has a logarithmic diameter, so there are no long chains.

## Differences from the design

- One clock per node, not per region. A node's regions share a thread and a log write, so they should tick together, and a new child needs no
  start value.
- Samples travel with gossip ten times a second, not with each frame. At 1,000 ppm a clock gains 0.1 ms between two.
- A lead of a tick or more is added at once, and so is any lead while a node is settling.
- The slew is 2%, not 5%. At 5% a node that follows a lead gains 5 ms between two samples, which is its neighbours' whole allowance.

## Steps of the monotonic clock

In real runs of `market-faults.json` (seeds 52 and 53), a reading client was reset within 0.4 s of the `clockSkew` fault, and nodes reported 9 to 24 ms of skew 4 s after it. The simulator had never shown either:
a positive offset steps a real node's monotonic clock by up to an hour, and the simulator's fault only drifted.

| Effect of a step | Evidence |
| --- | --- |
| The node's regions dropped all retained frames, and its gateway closed every connection as idle. Each of its clients resumed at once, and one that was a few versions behind was reset | With steps in the simulator, five faults closed 596 connections of 360 avatars. No simulated client lagged enough for a reset; one that is away for 1 s is reset in `ViewFaultsTest` |
| The node was now furthest ahead, so the whole cluster slewed to its random phase, for up to 2.5 s | `NeighbourTimeTest` had nodes over 5 ms apart 1 s after two steps |
| A node that got the whole ticks from a neighbour in phase with it saw a lead just under a multiple of 50 ms. It added one tick too few, and slewed through almost a whole tick more | By reading. It would explain skew after more than 3 s |

The reset was then reproduced on real processes: 150 market avatars on 7 nodes, with five `clockSkew` faults on two nodes each. Nodes and bots shared three CPUs, so both runs were void for bot lag. Each commit ran once.

| Commit | Resets of reading clients | Recovery p99 | Violations |
| --- | --- | --- | --- |
| 6b07824 | 2, both 0.7 s after the first step | 857 ms | 9 |
| 9b0c99c, with the fix below | 0 | 264 ms | 0 |

Neither run reported the skew, which only the 16-node runs have shown.

| Option | Verdict |
| --- | --- |
| Stop stepping the monotonic clock in the fault | A virtual machine that resumes can do it, and a long pause looks the same |
| Cap every gap in the node's clock | After a real pause, frames that had waited would look fresh, against P4 |
| **Leave stalls out only where time measures an opportunity**: retention, leases, idle and replay timeouts, and the logical clock (`RunningClock`) | Chosen. Ages still count stalls |

With steps in the simulator, `CROSSING` seed 105 then found a wrong answer. For 30 s after its start a gateway holds back a pickup whose region it does not know yet; a step ended that time, and two pickups
got `NOT_FOUND`. It is running time now too. Replication already left stalls out, and a leader resigns after 4 s of them, which renews the leaders' own timers.

The five simulated faults now close no connection. Seeds 2000 to 2199 passed with a generator that was changed to prefer this fault (1,618 of them). A step of under 1.2 s is still followed by the whole cluster: at once from 50 ms, and by slewing below that.

## A step inside a tick

Seed 53 of `market-faults.json` reported a tick of 1,093 s. The admin thread had stepped the clock while the world thread was between the two readings that time a tick.
The simulator steps a clock between events, so it could not show this.

| Option | Verdict |
| --- | --- |
| Time ticks on `RunningClock` | A real stall of over 1.2 s inside a tick would no longer be reported |
| Time ticks on a second clock that no fault steps | Protocol code would need a clock that exists only for fault injection |
| **Apply the step as a task of the world thread** | Chosen. The measurement is unchanged, so every stall inside a tick still counts. The `pause` fault still stops a thread at any instruction |

## Skew at the start of a simulation

A simulation on 24 nodes without a warm-up period was once seen to report 5 to 8 ms of skew after 3 to 4 s. Its scenario and seed were not kept, and it could not be reproduced.
In 100 seeds of an idle 24-node cluster no node reported over 1 ms, and in the 12 that were traced all clocks were within 0.4 ms from 0.3 s on. So the cluster's start does not explain it.
Fourteen runs of `simulate --scenario` with `warmupSeconds` 0, 24 nodes and 40 to 8,000 avatars passed too. Nothing was changed.

## Limits

The reported skew is a lower bound: the lead that a sample shows, less its network delay. A node that has just started or was cut off reports none
for 3 s. One fast clock sets the rate for all. The slew bounds that at 2%, but no metric names the node.

## The exact rules in 0.4.0

Each node ticks by a logical clock: monotonic time plus an offset that only grows. Ten times a second it sends the clock to its gossip peers and to
the leaders of adjacent regions. It slews toward the one furthest ahead at 2%, and never waits. It steps instead if the lead is a tick or more, and for 3 s
after a start, a reconnection or a stall. A stall is a gap of over 1.2 s in the node's monotonic time, from a pause or from a step of that clock. It is left out, so the node
takes its neighbours' phase and does not disturb it. Wall clocks play no part.
