# Benchmark history

Each comparison ran two commits alternately, old first, three times each, on a fresh and quiet 32-core virtual machine
(AMD EPYC). Nodes and bots shared it over loopback, without TLS. Every run is listed, in order. The host has other
tenants: the same commit's CPU time varied by up to 20%. Each comparison spans many commits, so none gives one
change's own gain; `git log OLD..NEW` lists them all.

The scenarios in `benchmarks/` are shortened copies of those in `scenarios/`. The script prints the report's main
figures and the CPU time of each kind of thread.

```sh
# Field: 7,005 avatars, the surge in 70 s instead of 180 s, and no return home
benchmarks/summarize_run.py benchmarks/short-field.json --report field.json --nodes 16 --scale 0.1 --node-capacity 1000
# Steady field: 6,000 avatars on 10 cores, judged for 30 s
benchmarks/summarize_run.py benchmarks/short-steady-field.json --report steady.json --nodes 10 --scale 0.1 \
  --node-capacity 750 --server-cpus 0-9 --bot-cpus 10-31
# Market: 6,000 avatars and three double failures
benchmarks/summarize_run.py benchmarks/short-market-faults.json --report market.json --nodes 16 --scale 0.1 --node-capacity 1000
```

"p99" is `latencyMs.worstWindowP99`, and "CPU" is `serverCpuSeconds`. Only the p99 of a pass is quotable.

## Field, a2d0519 to 927837e

Changes: G1 and a cheaper C2, change-only gossip, a cheaper Netty client and recorder, and the view deadlines.

| Commit | Verdicts | Violations | p99, ms | Median | CPU, s | Median |
| --- | --- | --- | --- | --- | --- | --- |
| a2d0519 | fail, void, fail | 9,038, 8,934, 8,097 | 130.3, 185.6, 127.7 | 130.3 | 1,601, 1,578, 1,518 | 1,578 |
| 927837e | fail, fail, fail | 592, 753, 654 | 124.2, 97.8, 110.4 | 110.4 | 1,294, 1,263, 1,289 | 1,289 |

C2 fell from 347 to 146 CPU seconds, and the longest tick rose from 16–22 ms to 34–36 ms. The remaining violations were
second-tier updates over 600 ms apart. The bots stalled at 92–96 s in most runs of both commits.

## Steady field, 927837e to df1c67a

Changes: the flat view decoder, generated codecs, voice sent with the view frame, a shorter socket path, and C2 limited
to the per-tick packages.

| Commit | Verdicts | Violations | p99, ms | Median | CPU, s | Median |
| --- | --- | --- | --- | --- | --- | --- |
| 927837e | fail, fail, fail | 210, 509, 86,193 | 83.5, 106.2, 691.7 | 106.2 | 750, 782, 799 | 782 |
| df1c67a | pass, pass, fail | 0, 0, 12 | 78.2, 79.0, 85.9 | 79.0 | 569, 583, 671 | 583 |

The first run of 927837e had 69 refusals and carried only 5,562 avatars. In the passes, the settled crowd cost 6 cores,
or 50 µs per avatar and tick. The gateway threads took 60% of the nodes' CPU time, over half of it in the kernel. The
join, on cold JVMs, took 8 to 10 cores. No scale above 0.1 was run; scale 0.4 would need about 20 µs (extrapolated).

## Field, 927837e to 065cdd6

Changes: those of the previous comparison, the second tier's rate through a migration, and more bot threads.

| Commit | Verdicts | Violations | p99, ms | Median | CPU, s | Median |
| --- | --- | --- | --- | --- | --- | --- |
| 927837e | void, void, fail | 593, 1,064, 486 | 245.8, 209.9, 88.0 | 209.9 | 1,340, 1,319, 1,195 | 1,319 |
| 065cdd6 | pass, fail, pass | 0, 841, 0 | 80.1, 161.4, 80.9 | 80.9 | 1,043, 1,099, 1,089 | 1,089 |

GC logs showed that the stall at 92–96 s coincides with the bots' first minor ZGC cycle, which starts at 4.2 of 4.5 GB
and lasts 2 to 3 s. With more bot threads it makes no input late, so part of the latency gain is the load generator's.
In the failed run of 065cdd6, bots and nodes were slow together at 72–73 s, outside any bot collection. The cause is unknown.

## Market, 065cdd6 to a5dde07

Changes: committed group verdicts, one-time costs paid before a node serves, and the gateway's socket reads and flushes.

| Commit | Verdicts | Recovery p99, ms | Median | p99, ms | Median | CPU, s | Median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 065cdd6 | void, void, void | 2,648, 2,042, 1,539 | 2,042 | 1,237, 737, 570 | 737 | 952, 938, 803 | 938 |
| a5dde07 | void, void, void | 2,505, 2,433, 1,832 | 2,433 | 1,339, 1,114, 822 | 1,114 | 924, 878, 785 | 878 |

The commits' ranges overlap. Killing the two busiest nodes, 12 s after the last login, hit about 1,300 avatars. Their
recovery missed the 500 ms of P5 in every run, and other clients were late too. P1 and P2 held, and no tick exceeded
54 ms. The bots sent 2 to 9% of their inputs late in the worst window, so their share of the delay is unknown. The pause and the
wipe produced no latency or recovery samples, probably because they follow too closely and count as an outage.

## Field, 065cdd6 to 2cc17d7

Changes: those of the previous comparison, earlier collections in the bots, prepared bot processes, and faster view repair.

This comparison is inconclusive, because the machine was not quiet. "Wait" is the time that its virtual CPUs waited for
the host's. In the comparisons above it was 1 to 150 s a run.

| Commit | Verdicts | Wait, s | p99, ms | CPU, s |
| --- | --- | --- | --- | --- |
| 065cdd6 | void, void, pass | 1,304, 609, 214 | 1,643.5, 1,153.0, 88.0 | 1,317, 1,349, 1,147 |
| 2cc17d7 | no report, void, pass | 1,292, 762, 5 | none, 3,778.6, 79.7 | none, 1,214, 1,028 |

The first run of 2cc17d7 was stopped by the benchmark's 170 s timeout. The void runs missed deadlines of P3 to P7, and
held P1 and P2. No commit has yet passed the field three times out of three.

## The full field: the baseline a2d0519 against 1de5cc0

a2d0519 is the baseline for later measurements: the first commit that ran end to end, although it did not pass.

| Seed | a2d0519: verdict, p99, CPU | 1de5cc0: verdict, p99, CPU |
| --- | --- | --- |
| 21 | fail, 82 ms, 3,805 s | void, 11,026 ms, 3,476 s |
| 22 | fail, 87 ms, 3,872 s | fail, 123 ms, 3,030 s |
| 23, on a contended host | fail, 4,395 ms, 4,278 s | void, 1,050 ms, 3,409 s |

None passed, and the newer commit's worst window was worse on seeds 21 and 22. The shortened scenario had hidden this: it ends at 130 s, when the field has only just filled.

A further run of 299d426 (seed 41) was void too, with a worst-window p99 of 878 ms. Its p99 was 75 to 120 ms in most seconds, with stalls of 2 to 4 s at 120 s and repeatedly from 140 to 230 s.
In the first of them the bots' own lag reached 467 ms while the nodes' CPU and ticks were still normal. Pings and failovers then followed, as in [mass-failover.md](mass-failover.md).

The guess was the bots' collector, so the same seed ran again with `THRONG_BOT_JAVA_OPTIONS='-Xms20g -Xmx20g -XX:SoftMaxHeapSize=20g -XX:+ZCollectionIntervalOnly'`, which
postpones collection until the heap is full, at about 290 s. The stalls before 190 s were gone, and p99 stayed under 102 ms. But from 196 to 250 s, with the field nearly full,
the run was overloaded again (1,475 ms, void), and at first the bots' lag was small. So the collector explains at most the early stalls. In one run each, with host contention unmeasured,
that is weak evidence.

The cause was the kernel's scheduling of bots and nodes on shared CPUs ([cpu-assignment.md](cpu-assignment.md)). With that fixed, 989073f passed three times out of three, alternately with the
baseline; [docs/benchmarks.md](../docs/benchmarks.md) has the runs. Its p99 is no better than the baseline's, about 2 ms worse, but it keeps the view's promises.

## The whole field, a2d0519 to 989073f

`scenarios/field.json --nodes 16 --scale 0.1 --node-capacity 1000`. It has 7,005 avatars. The baseline is commit a2d0519, the first that ran end to end. It was timed alternately with 989073f on a fresh, quiet machine.

| Seed | Commit | Verdict | Worst-window p99 | p50 | Longest input delay | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 51 | a2d0519 | fail | 80 ms | 42 ms | 167 ms | 7,712 |
| 51 | 989073f | pass | 78 ms | 43 ms | 139 ms | none |
| 52 | a2d0519 | fail | 78 ms | 42 ms | 180 ms | 9,083 |
| 52 | 989073f | pass | 80 ms | 44 ms | 148 ms | none |
| 53 | a2d0519 | fail | 76 ms | 41 ms | 163 ms | 9,417 |
| 53 | 989073f | pass | 79 ms | 43 ms | 141 ms | none |

The baseline's violations are of P3, P4 and P7, so its latencies are not quotable. In each pass nobody was refused, the field spread over 14 nodes and merged back to one, voice had a
p99 of 61 ms, and no tick took over 35 ms. The nodes used 2,921 to 3,039 CPU seconds; an earlier comparison measured 3,805 to 4,278 for the baseline.

## The whole field, 6b07824 to 6225c93

Changes: one region per node, the warm-up, late application on followers, three input flushes, and the bots' collector. The host's CPU wait differed so much that only seed 52 is a fair pair.

| Commit | Verdicts | p99, ms | CPU, s | Host's CPU wait, s |
| --- | --- | --- | --- | --- |
| 6b07824 | fail, pass, void | 130.5, 78.7, 491.5 | 3,207, 2,957, 3,669 | 338, 10, 4,340 |
| 6225c93 | pass, pass, pass | 77.2, 77.1, 76.9 | 2,826, 2,766, 2,778 | 14, 27, 104 |

## The whole field, a5b90d6 to 241d2bd

Changes: parking through failures, and cleanups in the gateway. Neither was meant to change speed, and no difference was measured. Each cell has the worst-window p99 in ms, the nodes' CPU time and the host's CPU wait in s.

| Machine | Seed | a5b90d6 | 241d2bd |
| --- | --- | --- | --- |
| First | 51 | pass: 78.1, 3,039, 88 | pass: 77.4, 2,945, 6 |
| First | 52 | pass: 76.9, 2,919, 7 | pass: 92.5, 3,214, 356 |
| First | 53 | pass: 77.6, 2,923, 4 | missed deadlines: 6,586, 3,806, 4,575 |
| Second | 53 | pass: 84.7, 3,377, 73 | pass: 78.2, 3,084, 5 |
| Second | 54 | pass: 77.8, 2,964, 3 | pass: 77.6, 2,936, 4 |
| Second | 55 | pass: 94.0, 3,019, 116 | pass: 76.4, 3,009, 33 |

In the run that missed, the host took 29% of the CPU time, and a node reached 563 MB. The start of its summary was not kept, so its verdict and any safety finding are unknown. That is why the second
comparison was made. The same seed was also overloaded on purpose, on 18 cores: it was void, with a p99 of 2.2 s, and broke no safety rule.
