# Views: fewer cache misses, and cheaper late views

## Problem

The targets are 25 ns per mirrored update, and 6 µs per session-tick for the mirror and the views together. The product took about three times
the first and twice the second. Its profile was flat, and samples by instruction address put much of it on loads. A view that was four ticks late also
cost over twice as much per tick as a punctual one, so a saturated thread fell further behind.

## Method

All figures are from a shared 32-core EPYC virtual machine with a load average of 17 to 38. Separate processes differed by 30%, so the builds ran
`ViewBenchmark` in one JVM with ZGC, under separate class loaders, and alternated every four ticks. A figure is the trimmed mean of 20 such rounds, in wall
time. Identical builds still differ by up to 5%. The benchmark now fills its field by logins, since a keyframe puts the handles in region order.

## Result

Both targets are missed. Three runs with 60,000 avatars and 2,400 views, 3dac82e → a build with all the changes below, at the highest load:

| | µs per session-tick | ns per update |
| --- | --- | --- |
| Dancing | 12.7, 13.1, 14.1 → 8.9, 8.9, 11.1 | 72, 77, 85 → 72, 72, 89 |
| 1.4 m/s | 16.3, 16.3, 16.7 → 10.8, 10.8, 11.0 | 95, 94, 97 → 84, 91, 86 |
| Dancing, 24,000 avatars in four regions, one run | 12.0 → 8.7, with eight steps of history | 96 → 74 |

At a lower load, and before the history, the last row took 4.4 to 4.6 µs and 39 to 40 ns.

A real gateway with 1,200 UDP sessions spent 5.4 µs per session-tick in the mirror and the views, by one profile before the history. It mirrored only those
1,200. They allocated about 2 MB/s; an earlier profile gave 100 MB/s for the whole gateway, mostly in ciphers and send queues. Attaching the profiler to a
running JVM set off recompilation, which spoiled the only profile of the old code (6.7 µs).

## Roofline

A dependent load took 12 ns within 1 MB, 125 to 190 ns within 4 to 128 MB, and 420 ns within 1 GB. Independent loads took 3 to 15 ns each. A frame touches about
55 lines of its own view, which is 0.6 to 0.8 µs, and an update two lines of the mirror, which is about 20 ns.

The prototype with packed frames took 3.1 and 3.8 µs on the idle machine, dancing and walking, and 6.5 and 6.1 µs at the load of the table, with 14 to 15 ns
per update. An update in the product is about 370 instructions, since it encodes a step and a sample, so 25 ns needs another division of that work.

## Each change

Single runs; µs per session-tick in the views, or ns per update.

| Change | 24,000 dancing, 4,800 views | 60,000 walking |
| --- | --- | --- |
| Views with the same regions share a `RegionSet`; due views are a bit set | 6.0 → 5.1 | 9.0 → 8.3 |
| `PoseCode` is a record, so its tables are constants | 6.2 → 5.5 | 9.0 → 8.8 |
| An entry is one `long`, and a list's rows are loaded in a loop of their own | 5.5 → 4.9 | 8.8 → 8.4 |
| Header tables of 0.5 KB instead of 20 | 45 → 42 ns | 71 → 68 ns |
| A row is one aligned cache line | 42 → 39 ns, but views 4.8 → 5.3 | 68 → 50 ns |
| Attributes in an array, not in an `EntityState` | Noise; kept, since it retains no object per entity | None |
| Private events leave a step plain, others come from a ring, and a handoff is written from the row | 5.1 → 4.7 | 8.3 → 7.6 |
| Selection by one byte per handle, and a search over blocks | None; kept for an eighth of the table's memory | None |
| The scheduler prefetches each session | 5.9 → 5.5 | 8.0 → 7.4 |
| All views read the same eighth of the samples in a tick | 5.5 → 5.4 | 7.4 → 6.9 |
| Gap fields from a table, coordinates in separate arrays, more prefetch passes | None in sum; kept | None |

## Late views

µs in the views per tick covered, with 24,000 dancers and 2,400 views, where a punctual view took 4 to 4.6:

| One frame in | 3dac82e | 3 steps of history | 8 | 16 |
| --- | --- | --- | --- | --- |
| 2 ticks | 10.8 | 7.5 | | 7.1 |
| 4 ticks | 14.7 | 13.2 | | 5.7 |
| 12 ticks | 26.9 | | 19.5 | 9.5 |

We chose 16. It costs 128 bytes per entity, and per update 1 to 5 ns with 24,000 entities and 13 to 18 ns with 60,000, which is most of what the rows gained.
A late view still costs more per tick than a punctual one. Beyond 14 ticks each second-tier entry is a snapshot, and beyond 16 each step is read from the frames.

## What failed

| Attempt | Outcome |
| --- | --- |
| Sending in spatial order, with 1,200 to 4,800 views | No gain, again |
| Dense arrays of heads and samples beside the rows | Views up to 0.4 µs cheaper, and the mirror as much dearer at 60,000 |
| A separate loop for plain steps, and tables without bounds checks | No gain |
| Prefetching the attributes of deferred first-tier entries | 0.8 µs dearer for late views; removed |
| G1 or Shenandoah with huge pages | 4.7 to 6.3 µs, against 4.6 to 5.4 with ZGC |
| A ring of events without expiry | It filled for minutes in a quiet world, which `AbusiveClientTest` caught as 13 MB of growth |

## Second tiers after a failover

A resume's second-tier entries are 14 KB, and cost its client about 0.5 ms. In a burst of failovers they now enter from 300 to 700 ms after the resume, and
first tiers at once. `MassResumeTest` checks that order. The effect on recovery time has not been measured.
