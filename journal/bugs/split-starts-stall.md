# A split started a stall that sustained itself

## Symptom

A benchmark run by a model: `benchmarks/short-steady-field.json` at scale 0.12 with seed 22002 and no fault. The first split, at 5,600 avatars, began a stall of 14 s in which inputs waited 9 s.
On a busy host the stall lasted over 40 s, with 7,953 resets.

## Diagnosis

The full-size command was not run before this fix. A fifth of it, on two server CPUs, stalled in the gateways' `build` stage, with a mean of 1.5 s, while commits took 11 ms. So the
[resends into the log](inputs-above-speed-limit.md), the first suspect, did not sustain that stall. Those runs were void and overloaded from the start, and prove nothing about recovery.

`LateViewModel` runs one session thread with 1,440 views of 7,200 avatars, at 75% utilization. The views' real CPU time advances a virtual clock. Its socket costs are assumptions, and it ran on a busy machine.

- **The trigger.** Each handoff costs every view that sees the avatar a snapshot instead of a sample. During a split, a punctual view cost 12.7 µs a tick instead of 5.5.
- **The loop.** A late view cost more for each tick than a punctual one: 18 µs at 20 ticks, and 26 µs at 4 ticks during a split. A gap of over 16 versions, or with a handoff, made every view read each
  entity's versions from the retained frames. Beyond 14 ticks, each second-tier entry became a snapshot too. The stall ended only when every view had been reset.

## Fix

- A thread's late views share the versions that they read (`CatchUpCache`).
- A frame that is over 500 ms late updates one second-tier list instead of eight.
- A region with 1,000 avatars or more releases at most 150 displaced ones a tick instead of 300 (`MovePlanner`). Applied to small regions too, that let a burst fill the cluster of `AdmissionTest` to 89%.
- A session searches for its owner at most once a second. It had started a new search with each resend.

| Longest wait for a frame, two runs each | After a split | After a further stall of 1 s, with a split |
| --- | --- | --- |
| 9569719 | 0.9 and 1.4 s, still so after 6 s | All 1,440 views reset |
| Larger late frames alone, the fix for the resets | 2.6 and 3.4 s after 6 s, and rising | 8.8 and 19 s after 20 s |
| With the first two changes | 0.8 and 0.6 s; punctual after 5 and 2 s | No reset; punctual after 7 and 4 s |
| With 150 handoffs a tick too, one run | 54 ms | Not run |

The cache alone did not end the loop: the wait stayed above 1.1 s. After a stall of 5 s the thread was punctual again within 6 s. At 90% it had not recovered after 20 s, in one run.

## Afterwards

`benchmarks/short-field.json` at scale 0.1 ran three times at 33cd2941, alternately with 9569719. In one of those runs, inputs waited up to 2.3 s between seconds 13 and 30, during the first splits.
No run of 9569719 had a wait over 259 ms.

The full-size command then stalled in three runs of three, with inputs waiting 2.0 to 4.8 s, against one run of three and 1.0 s at 9569719. Each stall ended within 7 s and reset nobody.
At 65ebf2d5 it stalled in two runs of three, as did 9569719 beside it.

## The second attempt

The command ran with a scenario of 38 s, on a machine that ran nothing else. The steal was 1 to 4%.

| Handoffs a tick | Worst p99 of 2 s during the split | A stall of over 5 s |
| --- | --- | --- |
| 150 | 3,031 and 3,047 ms | 2 of 2 |
| 25 | 174, 840, 115 and 238 ms | 1 of 4; it began after the split, as the last logins arrived |
| 12 | 131 ms | 0 of 1 |

So a split was made to move 25 avatars a tick, unless its node was 80% full or being emptied. **That was undone.** With the full scenario, alternately with
9569719, inputs still waited 9,472, 678 and 787 ms: the longer split lasted into the peak of the logins. The placement tester, a model, also found that
the targets took the slow arrivals for a route, and so did not merge their leaves.

The threads' CPU times show what sustains it. Before the split the servers used 6.8 of their 10 CPUs. In the stall the JIT compilers went from 0.9 to 2.4,
and the TLS handshakes from 0.5 to 1.3. The session threads got 3.7 and need 4.2. The stall ends when the logins do.
The handshakes are probably those of clients that have no standby yet, and dial another gateway after 240 ms without a frame; they were not counted.

## The third attempt

`scenarios/field.json --nodes 16 --scale 0.1 --node-capacity 1000` failed twice at fbbf525f, in its first 42 s, although `short-field.json` had passed three times with the same logins on another machine.
The runs below cut that scenario to 42 s, on a machine that ran nothing else. The 16 server CPUs lost at most 0.3 CPUs to steal in any 4 s of the first two rows, and under 0.1 in the first 15 s of the others.

| Commit and change | Late inputs and results (P5) | Worst second's p99, ms |
| --- | --- | --- |
| 9569719, alternately with the next row | 0; 0; 0 | 466; 390; 631 |
| fbbf525f; a third run was disturbed by builds, and discarded | 107,359; 16,735 | 3,715; 2,324 |
| 2b7cc4c7, between the rows below | 8,245; 328; 14,015 | 716; 449; 872 |
| With `-Xms416m` | 51,933 | 2,472 |
| With C2 at nice 10 once the nodes are ready | 2; 591; 1,181 | 324; 531; 650 |
| With `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10`, as root | 0 | 176 |

**So the fixes of 0.3.0 made this case worse.** In the first 15 s of logins, the nodes' C2 threads used 71 to 78 CPU seconds instead of 62 to 64, and their world threads 34 to 35 instead of 29 to 30.
That takes most of the CPU that 9569719 leaves idle. Which fixes cost it was not established.

- **A wrong guess: the heap.** In every run of both commits, the collector's kernel time rises in second 17 or 18, at about 4,100 avatars. Most heaps then grow in steps of 32 MiB, probably for ZGC's medium pages,
  which the mirror's arrays need from 256 KiB on. It can be the trigger, but a heap that was large enough from the start stalled too.
- **A lower priority for C2 was not adopted.** It shortened the stalls, but no run passed, the control's best run was within its range, and a starved compiler thread can hold up a safepoint. The JVM's own option passed once,
  but as root it also raises the priority of the JVM's other threads, and for other users it prints a warning.
- **A second loop.** A starved leader misses the failure timeout of 150 ms. In one run, nine elections in 2 s left four nodes without a region and gave another 911 avatars, so it split. The worst run had 261 splits instead of 28.
  In the simulator, random stalls of up to 200 ms on all nodes cause 70 elections, and 3,905 moves of 1,300 avatars in 35 s. Returning the leadership instead of splitting was not tried.

With six nodes and three dedicated gateways, twice as many logins passed ([time-by-phase.md](../time-by-phase.md)).

## Test

`LateViewsTest` bounds the versions that late views read from the frames, and the lists in a very late frame. Both failed without the fix, as did the pace in `MovePlannerTest`.

The client's `FailoverTest.opensNoConnectionWithoutStandbysWhileEveryGatewayIsBrieflyLate` is an expected failure for one part of the remaining stall. If all gateways are late for 300 ms,
a client without standbys opens two connections, and one with standbys none. It does not show that those handshakes sustain the stall: virtual time has no contention for CPUs.
`SlowNodeTest.stallsOfAllNodesAroundTheFailureTimeoutMoveNobodyTwice` is an expected failure for the second loop.

## Cost

A late thread holds up to 3 KiB for each first-tier entity, for 2 s. While it is over 500 ms late, its second tiers are eight times as old as before.
A split to several targets takes up to twice as long, and one to a single target a third longer.
