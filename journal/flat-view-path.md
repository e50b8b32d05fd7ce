# The flat view path

## Problem

At full size a gateway mirrors 67,000 avatars for 3,200 sessions, of which 420 are on the field. Applying the updates took 4.6 ms a tick, and views 6.6 µs per session-tick on the field and 2.5 in towns, all
within the burst that decides the latency. The aims were 3.5 and 1 µs. **Neither is reached.** The time on the latency path fell by about a third, and the total by about an eighth.

## Method

`ViewBenchmark` now has that mix (`main-job`), with groups and the scenarios' dance. It reproduced the real gateway's 139 kbit/s and its costs. It has one thread, so it lacks the transfers between cores.
The EPYC virtual machines have no hardware counters, so cache misses were inferred from async-profiler's line samples and not counted. On the shared machine the speed drifts by 40%. Builds therefore ran side by side,
and decoding the same frames served as the control.

## Result

`main-job`, three rounds with the builds rotated over three CPUs, at a load average of about 55 on 32 CPUs and 0.6% steal. The last column also has the stream's shorter steps, which the gateway must expand.

| | 255cc8cc | 09794975 | 8976d3e4 |
| --- | --- | --- | --- |
| Control: decoding a town's frame, µs | 3.5; 4.4; 4.6 | 3.3; 4.7; 3.9 | 4.1; 4.9; 5.5 |
| Applying an update, ns | 47; 57; 59 | 32; 42; 36 | 44; 50; 56 |
| A field view, µs | 5.1; 6.3; 6.7 | 5.3; 7.5; 5.9 | 6.6; 7.7; 8.2 |
| Of that in the burst | 5.0; 6.2; 6.5 | 5.2; 7.3; 5.7 | 4.5; 5.0; 5.6 |
| A town view, µs | 2.2; 2.7; 3.0 | 1.8; 2.4; 2.1 | 2.2; 2.6; 2.8 |
| Of that in the burst | 2.2; 2.7; 2.9 | 1.8; 2.4; 2.1 | 1.3; 1.7; 1.8 |
| Field, kbit/s | 139 | 129 | 130 |

| Change | Its own effect, relative to the control |
| --- | --- |
| Only watched steps are encoded and kept in the history; rows of 32 bytes; dense heads; no samples in the mirror | Applying: −29% |
| A thread encodes a sample at its first use, against the previous one | Exact widths save 7% of the bytes. **A field view costs about 8% more**, with the next change, since 420 views of 60,000 avatars share few samples |
| A punctual frame needs one record | Town views: −16% |
| Selection, summary and renewal run after the burst, and prefix the next frame | The burst: −30% on the field and −37% in towns. Selections come every 650 ms instead of 700, to make up for the wait |
| A handoff's snapshot is written from the shared sample | A view in a small field's split: about −10% |
| One header for up to 64 unchanged entries | With 8 objects an avatar: 235 to 135 kbit/s, and views −16%. The benchmark's objects arrive together, which favours it |
| The index keeps its sort buffers | None measurable; by calculation 2 MB less garbage for each index |

`small-field` has 1,400 views of 5,400 avatars. These are medians of three runs on an otherwise idle machine, but ef719097 shared it with a real cluster, and its control was up to 20% slower.

| µs per view and tick | 255cc8cc | ef719097 | Of that in the burst | Frames on the fast path |
| --- | --- | --- | --- | --- |
| Dancers | 3.8 | 3.5 | 2.2 | 99% |
| Walkers | 4.2 | 4.4 | 2.4 | 99% |
| 20 trades a minute | 3.9 | 4.4 | 3.1 | 94% |
| A cheer of 600 actions a minute | 10.0 | 7.9 | 7.2 | 50% |
| 4 objects an avatar | 7.9 | 5.5 | 3.4 | 99% |
| 150 handoffs a tick | 7.7 | 7.0 | 5.9 | 83% |
| One frame in three ticks | 4.6 | 4.9 | 4.3 | 0% |

- **A handoff still costs each observer a snapshot** of about 9 bytes, since only that names an owner, and two first-tier entries outside the fast path. On the large field, 150 a tick add under 10% to a view. In the small one they still double it.
- **Lateness.** In one run of `LateViewModel`, the longest wait for a frame was 233 ms in a split. After a stall of 1 s with a split, the thread was punctual again within 5 s.
- **Loss does not matter to the fast path.** In the simulator, with 300 avatars for 40 s from their logins, it had 94.3% of the frames without loss. It had 94.5% at 75 ms and 1%, 94.2% at 200 ms and 3%, and 94.2% over WebSockets at 1%.
- **Memory.** A view holds 15.6 kB on the field, 29.4 kB among 4 objects an avatar, and 8.3 kB on average in the main job. The rest of its session was not measured.
- **The TypeScript decoder** takes 29 to 42 µs for a field's frame in Node 20 on the shared machine, which is under 0.1% of a core.
- **Structure.** No class of the view package is in a dependency cycle any more, and `ClientView` has 15 fields instead of 38. The package grew from 4,400 to 5,300 lines, although it was meant to shrink.

## A whole session

`./throng run benchmarks/session-costs.json --nodes 5 --gateways 1 --tls --node-capacity 8000`, at ef719097, with 8 server CPUs. The figures are the session threads' µs per session-tick in three runs.

| Plain crowd | Cheer | 8 objects an avatar | Sparse towns |
| --- | --- | --- | --- |
| 22.8; 19.3; 19.6 | 41.0; 36.0; 35.7 | 28.0; 27.5; 25.2 | 16.6; 14.1; 15.0 |
| Ratio, and its aim | 1.8 to 1.9; 1.5 | 1.2 to 1.4; 1.5 | 0.73 to 0.77; 0.75 |

All three runs were void, so they measure only CPU time. Two had 201 and 266 P3 findings, whose text was not kept. In the simulator, a quarter of that scenario has P3 findings before and after these changes:
once the crowd leaves, objects are missing from first tiers, probably those beyond the limit of 2,000; with 240 avatars and so fewer objects there is no finding. A fourth run, on the busy shared machine, was void too. It had no P3 finding,
and 2,028 late acknowledgements in one second of the exit. Views explain about 4.5 µs of the cheer's extra 17. Its frames also need a second datagram.

## What failed, and what was not built

| Attempt | Result |
| --- | --- |
| Prefetching a watched entity's history | Applying: about 10% slower |
| Reading all rows in address order before a tick's first frame | Applying: about 10% slower |
| Prefetching a batch's heads | No change on one thread. In a real gateway the loop over the heads is 4 to 5% of the session threads, so it may help there |
| Collecting missing samples in a bit mask | No change |
| Second tiers in the prefix too | Not built. It would shorten a field view's burst by an estimated 1 to 1.5 µs, but every sample would be a tick older, which takes a quarter of the slack for stalls |
| Applying unwatched rows after the region's progress is published | Not built. A promoted entity could then be a version behind while its region counts as fresh |
| A format in which a sample names a new owner | Not built. It would halve a handoff's second-tier bytes, but about half of a split's extra time is in first tiers |

## What remains

Nearly all of the time is cache misses, since a tick finds every line cold. In a large field's view, the second tier takes 30%, selection 34%, the first tier 11% and prefetching the view's own lists 9%.
At full size, applying frames was 60% of a cluster thread that used 18% of a CPU, and over a third of that was the wait for rows. Rows in the order of each region's slots would make that access sequential.
The mirror applies frames in the order of their arrival, so a town's frame can still wait for the field's frames before it.
