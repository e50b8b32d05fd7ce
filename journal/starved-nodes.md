# Starved nodes

## Problem

With all five nodes on one CPU, and 60% of the CPU time that they had used, inputs waited until the time returned ([gateway-overload.md](gateway-overload.md#lateness-that-made-work)).
The command is in [benchmarks/overload](../benchmarks/overload): 1,900 avatars in one region, TLS, two gateways, 20 s.

## The loops

Profiles of all nodes, and the stages by second, showed two states. In the good one a commit takes 25 to 50 ms and inputs wait up to 300 ms. In the bad one every world thread is always runnable, and a cycle takes 300 to 1,000 ms.

| Loop | Evidence | Change |
| --- | --- | --- |
| One long cycle silences the leader. Its successor has never run a leader's code, gets every unacknowledged input at once, and falls silent too | 8 changes of leader in 12 s, with no handoff | Lateness extends the timeouts |
| The busiest node is later than the median, so it is avoided, and its crowd makes the next one late | 2,200 handoffs in 14 s, and none after the change | No node is slow while its median peer stalls |
| An entry with several ticks' inputs costs more, so the capacity falls and the region splits | Up to 3 splits. The cause is from reading the code | The cost counts per 50 ms of real time |
| C2 is always runnable, so it gets as much as a world thread, and every new path gives it more work | 0.11 to 0.19 of the remaining 0.47 to 0.71 CPUs; 0.06 afterwards | C2 runs at nice 10 after a node's warm-up |
| An overdue commit starts a second and a third entry, whose inputs take the path with an object for each | `collectRecords` was 9% of the world threads | A late node keeps one entry in flight |
| A renewal's answer without a frame made a gateway resend all its sessions' inputs | Up to 9,200 resends | It counts only after 400 ms. The leader drops repeats on arrival |
| The I/O thread tried a preempted world thread's lock every 200 µs | From reading the code | The unlock wakes it |

## Real processes

Unless a row says otherwise, it ran on an otherwise idle EPYC machine, beside other clusters on other CPUs. One run of the first row, two of the second and one of the last exceeded their time limit, and left no figures.

| Build | Longest input, ms | Elections won | Splits; avoided nodes | Findings |
| --- | --- | --- | --- | --- |
| e85291da, two runs | 17,952; 18,223 | Not recorded | 3 and 0; not recorded | P3, P4, P5, P7 |
| ebae7ebd, just before these changes | 12,903 | 44 | 0; 4 | The same, and 968 resumes |
| The first changes (below), three runs | 14,892; 18,091; 10,411 | Not recorded | 1, 2 and 0; not recorded | The same |
| With the rules for avoidance and capacity, and C2's priority; a shared machine, with a profiler | 5,128 | 8 changes of leader | 0; no handoff | P3, P4, P5 |
| **With the leaky bucket**, a shared machine | 480 | 0 | 0; 0 | P4 |
| **The same at 3535f93a**, two runs | 454; 449 | 2; 2, of which one was a transfer | 0; 0 and 1 | P4; and in the second run 2 of P5, and 9 of P7 |

So no input waited over 500 ms in three runs of three, and the p99 was under 100 ms again 5 s after the limit. **The aim of no election is missed** in two of them, and one still emptied a node. The changes within a row were not timed one by one.

The fraction refers to all CPU time of a node that is 30 s old, of which C2 has about a quarter. So most of what is taken away now comes from C2, and a node that has finished compiling has less to give.

## What failed

- **The simulator found another loop first.** `SimulatedCpu` charges each cycle and packet, and there link probes took the CPU: inputs waited up to 4.2 s, with 6 elections. A longer timeout for each repeatedly late link, with the changes to
  the lock, the resends and the entries in flight, and a first extension of the timeouts, gave 432 ms. Real processes still collapsed, where control packets were only 2 to 5% as many as writes. That link timeout was dropped for the one that follows all peers.
  With the latter, the simulator gives 422 ms, and 453 ms if a late node keeps three entries in flight; the other changes gain nothing there.
- **An extension of at most 350 ms, for a node's own campaigns only.** One follower's timeout sufficed for an election, and the leader's I/O thread still stopped after 150 ms.
- **Lateness that a leader declares to its followers** was not built. It would keep a slow leader although its followers are healthy, and delay the failover if it then dies.

## The exact rules

A poll of the world thread that is at least 20 ms late adds eight times its lateness to a leaky bucket, but at most 400 ms. Punctual time drains the bucket, which holds 1.4 s. One stall therefore never exceeds 400 ms.

| Timeout | Grows by |
| --- | --- |
| The node's own campaign | The bucket |
| Its denial of other nodes' pre-votes | The bucket beyond 400 ms |
| Its I/O thread's heartbeats, without progress of the world thread | The same. That thread counts no acknowledgement meanwhile |
| A leader's wait for a quorum, and the limit of a slow fsync | As if `failure-timeout-ms` had grown by the bucket, up to 500 ms, which the restart rule needs |

The price: a leader that fails while two of its followers are starved is replaced after about 2 s. So is a starved leader whose world thread then hangs, after about 1.3 s (calculated).

## What remains

- Stale marks, which the checker reports under P4 since it knows of no fault.
- In the simulator, 50% gives inputs of 1 to 4 s and some elections, and 30% stopped the region with the first changes. Heartbeats, gossip and input batches do not shrink with the CPU time.
- A world thread that is preempted while it holds the replication's lock also stops the heartbeats.
- A punctual node whose whole machine stops for over 150 ms still loses its region.
