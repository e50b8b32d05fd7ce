# Where a tick's time goes in a market

## Problem

A market (`market-faults.json`) costs more than a dancing field of the same size: everyone walks, so about a tenth of each view changes at every selection, and trades put distant partners in the first tier.
With 370 avatars per server CPU it missed the latency goal even between faults.

## Method

The market was filled within 40 s: 4,800 avatars on 13 nodes with 13 CPUs, and bots on 13 others. Counters in a temporary build recorded `System.nanoTime()` modulo 50 ms at each stage, which works because
all processes share a machine and tick in phase. Builds ran on six further CPUs, and the host took up to 1.3 cores, so these are single, noisy runs.

| Stage, ms after the tick | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Entry proposed | 1 | 3 | 10 |
| Entry committed and published | 7 | 15 | 26 |
| Frame applied to a gateway's mirror | 13 | 27 | 40 |
| Client's frame sent | 23 | 39 | 47 or more |
| Client's frame read | 26 | 41 | 47 or more |

An input waits up to 50 ms before that. The nodes used 10.5 of their 13 CPUs: 6.1 on gateway threads, 2.8 on world threads, and the rest on compilers, the collector and the log. A gateway's profile is flat: sending 24%,
reading inputs 24%, building frames 24%, the mirror 12%. A world thread woke 600 times a second and used 310 µs each time, of which applying entries is a quarter. The rest is cold code and data.

**The bottleneck is the total CPU time, about 110 µs per avatar and tick on the nodes and 95 in the bots.** Passing at scale 0.1 on 32 cores would need about a third less.

## Tried

| Change | Result | Kept |
| --- | --- | --- |
| Gateway threads at nice 10; a 0.1 ms scheduler slice for world and log threads; gateway threads pinned to one CPU each. Switched during one run | World threads waited 1.6 to 2.3 CPU seconds a second instead of 3. The bots' collector hid any effect on p99 | No |
| Generational Shenandoah in the nodes | Pauses of 0.1 ms instead of 10, but C2 took twice the CPU, p99 was seconds during logins, and 154 ms afterwards | No |
| C2 for every package | The same CPU time on gateway and world threads | No |
| Smaller regions (`--node-capacity 750`) | The busiest gateway fell from 0.7 to 0.6 CPUs, the total rose, and p99 stayed at 124 ms | No |
| Followers apply 135 ms late, three entries at a time. Before, a follower applied the previous entry ahead of the next one's fsync | Not separable from the noise | Yes: it takes that work off the commit path |
| An entity's recent events in one buffer, instead of 125,000 objects; one copy less of each stream message | Young pauses from 10.1 to 9.3 ms at the median, measured together with the row above | Yes |
| Three input flushes a tick instead of five | Not measured by itself; each flush wakes every receiving world thread | Yes |

One region per node ([partitioning.md](../docs/partitioning.md)) and the [warm-up](warm-up.md) had larger effects, on other scenarios.
