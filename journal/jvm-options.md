# A node's JVM: compiler, collector and cold start

## Problem

A steady cluster had a p99 of 65 ms, but 100 to 500 ms during logins and splits, and seconds where nodes shared CPUs. Per-thread CPU time
(`/proc/PID/task/*/schedstat`) showed C2 as the largest consumer: 40% of six CPUs for the whole run, while every node compiled the same code.

All figures are single runs on a 32-core EPYC virtual machine that other builds kept at a load average of 20 to 50, unless they say otherwise.
On it, a random read costs 360 ns with 4 KiB pages and 200 ns with huge pages, and the first write to 2 MiB of memory costs up to 8 ms.

## Compiler

The surge of `demo.json`: 8 nodes on 6 CPUs, 1,504 avatars.

| Options | p99 during logins | p99 after 30 s | C2 time per node |
| --- | --- | --- | --- |
| Default tiers, ZGC | 0.7 to 6 s | 7 to 10 s, never recovered | 18 s, unfinished |
| Less inlining, G1 | 0.5 to 1.6 s | 74 to 100 ms | 8 s |
| C1 only, G1 | 78 to 122 ms | 70 to 99 ms | none |

The inlining limits were chosen on one simulator seed, pinned to one CPU:

| Options | Process CPU time |
| --- | --- |
| Default | 64.5 s |
| No uncommon traps (`PerMethodTrapLimit=0`) | 59.9 s |
| Less inlining, no unrolling, no escape analysis | 39.1 s |
| The same without uncommon traps | 42.1 s |
| Still less inlining, and no loop optimizations | 42.3 s |
| C1 only | 37.1 s |

Limiting C2 to the packages that run per avatar and tick halved its time again, to 3 or 4 s per node. `CompileCommand` cannot exclude a method from
C2 alone, and a directives file needs a path in both launchers. A `MaxNodeLimit` of 1 has the same effect: C2 gives up, and C1 compiles without profiling.

C1 alone is no default. With 1,200 dense sessions, the gateway thread took 70% of a CPU with C2 and p99 was 91 ms; with C1 it was saturated, and p99 was 289 ms.
A local cluster uses C1 alone where CPUs are scarce (`ClusterOptions.benefitsFromC2`). That threshold is a judgement, and was not measured.

Running the compilers at nice 8 or 10 left the p99 spikes (three runs), so it was dropped. It also risks
a starved compiler thread holding up a safepoint.

## Collector

`steady-field.json`: 5 nodes on 5 CPUs, 2,400 avatars.

| Collector | Resident | Result |
| --- | --- | --- |
| ZGC (only in the surge above) | 422 MB | No compressed references, and no huge pages since its heap is shared memory |
| Generational Shenandoah | 796 MB | C2 time doubled, its control threads took 3% of a CPU, and p99 was 3 s during logins |
| G1 | 402 to 465 MB | Young pauses of 5 to 13 ms, one to three a second on a busy node |

Serial and Parallel were not tried: frames live for 10 s, so they are promoted, and a full collection would stop the node. G1's pauses are its price.
On an idle machine the longest tick rose from 12–19 ms with ZGC to 25–36 ms.

G1's defaults caused three stalls:

| Stall | Cause | Fix |
| --- | --- | --- |
| 227 ms, and up to 915 MB resident | It grew the heap to save collector time, and touched the new pages inside the pause | `GCTimeRatio=1`, and steps of 1% |
| 40 to 70 ms | `GCTimeRatio=0` means "default" to G1, so the first fix did nothing | 1 instead of 0 |
| 33 ms remark | Class and code unloading | `-ClassUnloadingWithConcurrentMark` |

A stall of 150 ms makes clients fail over, and each resume opens a view, so one pause became seconds of overload.

## Cold start

A temporary watchdog printed the stack of any thread that went 70 ms without a cycle. `Preloader` now pays for what it found before the node serves.

| Stall | Cause |
| --- | --- |
| 70 to 90 ms of CPU on the gateway | The first token check loads the JSON parser and every security provider |
| 170 to 260 ms of CPU on the world thread | Class initialization and codec generation at first use |
| 15 to 38 ms in `accept`, at 256, 512, 1,024... descriptors | Linux waits for an RCU grace period when it doubles the descriptor table (measured with `dup` in a C probe) |

The descriptor table was a wrong guess for the spike that appears whenever a crowd passes about 700 avatars; the spike remained. Its likely cause is that
every view, in gateways and bots, outgrows its arrays at the same moment. That was not confirmed.

An AOT cache is in [demo-and-cold-starts.md](demo-and-cold-starts.md). A warm-up workload was not built: it would add seconds of CPU to every start.

## Idle cost and start

Five nodes on two CPUs accepted logins 11.5 s after `cluster up`. Twenty seconds later each used 4.5% of a CPU, three quarters of it on the world thread, and was 366 MB resident.

## What remains

With one CPU per node, a rush of 120 logins a second into a dense field can still give a p99 of 0.4 to 2 s for the seconds around each split. A third of the busy time is then compilation.
The table gives the worst 2 s of that rush, on 5 nodes with 2,400 avatars.

| Options | Worst p99, per run |
| --- | --- |
| As shipped | 2,294 and 1,270 ms |
| C1 only | 217 ms |
| No uncommon traps, and `Tier3DelayOn=1` | 237 and 848 ms |
| The same, with C2 only for views and streams | 440 ms; half the C2 time, and 10% more CPU when steady |

The bad runs had twice the run-queue wait at similar CPU use, so the machine's other load may explain more than the options do. Compiling without uncommon traps was adopted later, for failovers, together with C2 thresholds
of ten times the default; [mass-failover.md](mass-failover.md) has their figures.

## Revision for dedicated gateways

Once gateways had their own processes, sockets, TLS and Raft became about half of a node's time, and the options above kept most of that code out of C2. On a full field G1 also paused a node for about 9 ms every 2 s.

Nodes with different options ran in one cluster, so that they shared the machine's noise (load average 36 to 44): 5 nodes, 2 gateways, TLS, 1,800 avatars. Each row pairs one leader and one follower. World CPU time is in ms per tick.

| Run | Options | Leader | Follower | C2 time per node |
| --- | --- | --- | --- | --- |
| 1 | ZGC, the former compiler options | 5.69 | 4.18 | 1.2 s |
| 1 | ZGC, three inlining limits | 3.43 | 2.41 | 9.5 s |
| 2 | ZGC, default compiler | 3.51 | 2.38 | 14.5 s |
| 2 | ZGC, inlining limits, no uncommon traps (adopted) | 3.80 | 2.71 | 8.0 s |
| 3 | G1, the former compiler options (0.1.0) | 5.13 | 4.00 | 1.0 s |
| 3 | Adopted | 3.73 | 2.63 | 7.3 s |

The trap limits cost about a tenth. They stay on the evidence of [mass-failover.md](mass-failover.md), which was not measured again.
The median safepoint fell from 8.6 ms with G1 to 0.06 ms, in separate runs. ZGC's threads take 0.2 to 0.8 ms per tick against G1's 0.1. With a heap of 320 MiB, a node with an embedded gateway reached 523 MiB resident, so the heap is 288 MiB.
ZGC warns about `UseTransparentHugePages` unless the kernel enables it for shared memory, so that option went too.

An AOT cache with method profiles does not replace the [warm-up](warm-up.md) under ZGC. The cache was trained on the warm-up itself, which then ran twice per process, in three alternate pairs of processes:

| Thread CPU time | First execution | Second execution |
| --- | --- | --- |
| Without the cache | 2.12, 2.44, 2.81 s | 0.81, 1.06, 1.03 s |
| With it | 1.74, 2.36, 2.07 s | 0.67, 1.11, 1.02 s |

It removes a quarter of the first execution's extra cost, and the warm-up removes all of it. So a node still runs the simulator at start.

## Each option, measured again

The method is that of [node-profile.md](node-profile.md#flat-rows): nodes with different options in one cluster, on a shared machine. Each comparison is one run unless it says otherwise. Equal nodes differ by up to 7%.

**The fixed soft maximum was a cliff.** With 24,000 avatars the live heap is about 140 MB. In one of the first three runs, a burst brought it near the soft maximum of 272 MiB, and ZGC then ran up to ten collections a second.
They took 20 ms per tick, and the cluster never recovered. `HeapSizer` now moves the soft maximum toward 2.5 times the heap that a major collection leaves.
The collection's own `GcInfo` reports about twice that heap, so it reads `Runtime` instead. Without a limit on each step, one slow collection took a node to 900 MiB resident. With it, five nodes are 584 to 660 MiB resident under 24,000 avatars, and 480 to 534 MiB under 11,400.

| Collector, 24,000 avatars | All threads, ms per tick | World thread | Cost |
| --- | --- | --- | --- |
| ZGC, before the flat rows | 20.1 | 16.5 | |
| Serial with huge pages | 13.7 | 11.8 | Pauses of 22 to 31 ms every 1.4 s |
| Generational Shenandoah with huge pages | 17.2 | 12.9 | 1,000 MiB resident. Its two control threads take 2 ms per tick on a nearly idle node too |
| ZGC, after the flat rows | 14.9 | 12.2 | Longest pause 3 ms |
| G1 with huge pages, four settings | 11.1 to 13.6 | 8.6 to 10.6 | Pauses of 11 ms every 2 s, or 6 ms every 0.5 s. The longest were 26 to 64 ms |
| ZGC, a third run | 14.3 and 14.7 | 10.7 and 10.9 | |
| Generational Shenandoah with a fixed heap and slower control threads | 14.1 | 9.8 | Experimental options, and a heap that cannot grow |
| Shenandoah without generations, likewise | 20.2 | 10.5 | |

ZGC stays, since G1's longest pauses would overrun a tick.

| Option | Against the default | Decision |
| --- | --- | --- |
| The three inlining limits | C2 takes 3.3 instead of 7.8 ms per tick during logins, and 5.4 instead of 12.1 with 24,000 avatars. The steady world thread takes 4 to 14% more, so the default would win after about five minutes. No single limit has the whole gain | Kept, since a surge is when the CPU is scarce |
| The two trap limits | The world thread takes 7 to 9% more (two runs). In the 2 s after a node's kill, the compilers take 2.3 instead of 3.7 ms per tick, and the p99 from tick to frame over those 10 s is 12 instead of 19 ms (two pairs of runs) | Removed |
| `Tier3DelayOn` | No difference | Removed |
| `-ZProactive` | Saves 0.3 to 0.5 ms per tick | Added |
| `UseTransparentHugePages`, which under ZGC covers only the code | 0 to 7% in five runs | Not added |
| C2 thresholds four times higher, or ten times lower | 2 CPU seconds less and a world thread 12% slower; or 3 more and 5% faster | Not added |
| Compact headers, `ActiveProcessorCount` and `PerfDisableSharedMem`, together | A start takes 21 instead of 25 CPU seconds. No difference when steady | Kept |
| An AOT cache of 60 MB, trained on a loaded node | 18 CPU seconds to start and 36 in all, both with and without it | Not added |
| No warm-up | 8 instead of 17 CPU seconds to start, but only 4 fewer after 80 s of load | The [warm-up](warm-up.md) stays, so a node still runs the simulator |

Half of a start's CPU time is compilation. About 40% of C2's time goes to code that a node without a gateway never runs again: views, bots, the class file API and key derivation.

## Sizing at the start

The run with 460,000 avatars needed heaps of 1.5 GiB on nodes and 4 GiB on gateways, set by hand. A capacity can come from an option, a variable or a file, so a launcher script cannot compute them.
The server instead sets the soft maximum itself, and allocates and drops arrays until the heap has its size. The two formulas were fitted to those values, and not tuned.
With default options, nodes of capacity 8,000 were 1.6 GiB resident under 4,200 avatars, and their collectors took 1% of a CPU. The added start time was not measured.

## The heap sizes in 0.4.0

A server sets ZGC's soft maximum when it starts, and touches a third more than that, since a heap that grows under load blocks its threads. It later
raises the soft maximum to 2.5 times its live heap.

| Server | Soft maximum at start | Example |
| --- | --- | --- |
| Node | 256 MiB, plus 128 KiB for each avatar of `node-capacity` from 1,200 to 16,000 | 1.1 GiB at 8,000 |
| Dedicated gateway | 768 MiB × (`session-threads` + 1), at most 4.5 GiB | 3 GiB on 4 CPUs |

The hard maximum is 60% of the machine's or the container's memory, up to 16 GiB, and the soft maximum stays within three quarters of it. Where servers
share a machine, give each its CPUs with `taskset`, or set `-XX:ActiveProcessorCount`, and set `-Xmx`. `-XX:SoftMaxHeapSize` replaces the table; keep `-Xms` a third above it.
To select another collector, turn ZGC off: `-XX:-UseZGC -XX:+UseG1GC`.
