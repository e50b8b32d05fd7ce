# The stationary gateway

Sessions used to follow their avatars. At full size that collapsed: a worst-window p99 of 3,049 ms, and inputs up to 57 s late. Sessions now stay on their
gateway, which mirrors every region that they see. [docs/views.md](../docs/views.md) describes the result.

## Decisions

| Question | Options considered |
| --- | --- |
| How session threads share one mirror | A read-write lock; rows under a sequence lock (chosen: neither side waits); immutable snapshots of each region |
| What a view refers to | A handle for each entity (chosen: a handoff changes no view); a handle for each stay of an entity in a region |
| How a late view finds the versions that it missed | A version byte in each row; a backward walk through the region's retained frames (chosen: they are the only history needed) |

Inputs are flushed to a region twice a tick, 18 and 3 ms before it.

## What failed

- Lookups with boxed keys in concurrent maps showed in the session threads' profiles.
- Catching up took time quadratic in the ticks missed, so a late thread became later.
- A keyframe's departures can be stale. Taken as facts, they reset clients without cause in 2 of 958 simulated seeds. They are now hints (e972c1a).
- In a real gateway the rows are in another core's cache, and a session thread spends a quarter of its time on encoding them. `ViewBenchmark` has one thread and hides this.

## Cost

On a quiet machine, with view format 1, the mirror took 25 ns per update for dancers and 45 ns for walkers, and mirror and views together 6.2 and 7.8 µs per
session-tick. On a busy machine, [packing](packed-frames.md) raised the latter from 9.3 and 11.7 µs to 12.2 and 14.6 µs. The whole gateway takes 29 to 45 µs over WebSockets.
The goal of 2,400 avatars a core allows 20.8 µs for gateway and node together. The other changes were not timed one by one.

## Every attempt on separate machines

All used TLS, with each gateway's bots on its machine.

| Commit | Scenario, seed | Nodes, gateways | Verdict | Worst-window p99, p99, ms | Probe's p99, ms | Finding |
| --- | --- | --- | --- | --- | --- | --- |
| eb16cb8 | A rehearsal with 5,255 avatars | 6, 3 | Fail | 154, 91 | | One node had 49% steal |
| e278e9b | `short-field` at scale 1, 502 | 50 of 2 cores, 42 | Void | 588, 171 | 112 to 132 | Bots saturated on the slow machines |
| 370a7f8 | `short-field` at scale 1, 503 | 48 of 3 cores, 52 | Fail | 138, 110 | 108 to 144 | Two gateway machines had 26 to 44% steal |
| About 1da9702 | `field`, 8101 | 48 of 3 cores, 52 | Void | 3,045, 1,101 | 94 to 111 | [Shedding fed itself](slow-gateways.md#the-first-full-size-run) |
| 2cfeaee | `field`, 8102 | The same machines | Void | 2,159, 221 | Not repeated | Most load machines sampled 65 to 95 ms; three had seconds at times |

None broke P1 or P2. The last run is not fully explained. Two of its slow machines had 17 and 22% steal, but a third gateway had a stream p99 of 222 ms at 7%.
Bots that share a slow machine with their gateway stay slow wherever their sessions move, so shedding cannot help in this layout, and may still harm: the run
at 370a7f8 had no shedding and a far shorter tail. The next run should put the bots on machines of their own.

## Halt polling

Most steal was the wake-up latency of halted virtual CPUs. On 40 machines, threads that slept every 150 µs saw up to 38% steal, and spinning threads at most 3.6%.
Disabling the halt state enabled no polling; `haltpoll.guest_halt_poll_ns` did. These runs of f72f5d5 used polling and also changed to UDP, so neither gain is known alone.

| Scenario, seed | Nodes, gateways | Verdict | Worst-window p99, p99, ms | Finding |
| --- | --- | --- | --- | --- |
| `short-field` at scale 1, 602 | 48 of 3 cores, 52 | Pass | 94, 90 | The slowest nodes had about 10% steal, perhaps from a host quota that polling exhausts; commit p99 20 ms |
| `field`, 9101 | 48 of 4 cores with one offline, 52 | Fail | 105, 86 | Commit p99 11 ms, but one machine's bots were 1 s late in the worst window. The probe gave no output |

## The stall at the first large collection

Three further full-size runs were stopped early, since each collapsed 20 to 25 s into the logins. Several gateways had a backlog of over 200 ms at once, their
clients failed over, and they shed sessions. A session that leaves its bots' machine crosses the software tunnel, whose two single-threaded processes then took
1.4 cores, so the targets became late in turn: the first run made 146,000 redirects in 340 s.

| Guess | Test | Result |
| --- | --- | --- |
| A gateway on three CPUs is too small | Four CPUs and 60 gateways | The same collapse at the same time |
| The machines' memory was cold | A second run on the same machines | The same |
| The heap grows during a collection | Per-thread CPU time and page faults; two synthetic allocation loops with three heap sizes | Every gateway collected at that time, with 4,000 to 10,000 page faults. The synthetic loops never grew their heap, and showed nothing |
| The same, on the product | Six gateways with `-Xms1g` or `-Xms1536m`, and JFR's `ZPageAllocation` | Confirmed. In the two recordings read with 1 GiB, a collector thread took 150 and 173 ms to commit a 32 MiB page, and in one of them all four serving threads waited 86 to 110 ms meanwhile. The two with 1.5 GiB had no such event |

`-Xms` had equalled `SoftMaxHeapSize`. ZGC starts collecting at 92% of the soft maximum and needs free pages to relocate into, and a virtual machine takes 20 µs for the first
write to each 4 KiB. All gateways allocate at the same rate, so they stalled together. With the larger initial heap the next run had 51 redirects in its first 220 s, against 17,000 in 65 s.

| Also tried, one run each on 6 nodes and 6 gateways | Result |
| --- | --- |
| Bots on three CPUs, so that one CPU of the machine stays offline for the host's work | Steal fell from 2% to about 0, but the bots' read p99 rose to 25 ms and more. Not used |
| No uncommon traps in gateways and bots, for a gateway's failure | Recovery p99 1,969 ms against 1,551 ms; both void |

A killed gateway is hard on this layout: all its bots are on one machine, and resume through one tunnel. With 1,261 avatars hit and four bot CPUs, the recovery p99 was 687 ms, and
the bots' own read p99 was 338 ms. Their profile then has mostly the checks of stale marks, and 84 deoptimizations.

The first login of a bot process loaded its socket and TLS code, and delayed that thread by up to 0.9 s. Bots now open a few connections before the start.

## The runs after that fix

| Commit | Seed | Nodes, gateways | Result | Probe's p99, ms |
| --- | --- | --- | --- | --- |
| 05e19a2 | 9201 | 48, 52 | Never started, through an error in the setup; the repeat was stopped at 345 s (above) | 77 to 94 |
| 8db9657 with the scripts | 9202, 9203 | 40, 60 | Stopped after about 100 and 55 s (above) | 85 to 94 |
| e359c29 | 9204 | 40, 60 | Fail: 101.2 ms, 22 late logins | 101 |
| e359c29 | 9205 | 42, 58 | Invalid: two machines' bots started before their gateways listened, and exited | 91 to 97 |
| e359c29 | 9206 | 42, 58 | Fail: 97.3 ms, 139 late logins, one reset | 97 to 105 |
| e359c29 | 9207 | 41, 57 | Fail: 96.0 ms, 67 late logins | 69 to 84 |

Between the runs, machines were replaced by a speed test and by the previous run's slowest stages. The last two probes leave out one gateway, whose machine was checking the previous run.
The probe of 9206 ran beside the idle servers of 9205, and that of 9207 still included the two machines that were then left out.

The checker had just begun to judge logins during the warm-up. They count from when they were due, so a bot's own lag is included, and in each run one machine's bots were a second late at the start.
The guess was cold TLS code, since every bot makes three handshakes. More warm-up connections did reduce the lag in the first 10 s. These are single runs on different machines:

| Connections before the start | Bot machines | Lag p99 of the median machine | Of the slowest | Longest login |
| --- | --- | --- | --- | --- |
| None, three CPUs | 6 | 80 ms | 513 ms | 889 ms |
| 16 | 57 | 28 ms | 1,116 ms | 1,638 ms |
| 400 (chosen) | 6 | 6 ms | 144 ms | 475 ms |

The reset's history shows a login, and a scripted reconnect 1 ms later, before the first frame. The client then had no cursor. It now treats `Attached` and the first frame as one answer.

Not tried: a third input batch. Between 1.5 and 3% of the inputs miss their tick, which by a rough calculation is half of the slowest 1%. A batch at 9 ms would cut that by 60%, for half as many messages again.
