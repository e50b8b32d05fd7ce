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

# The figures of the first gateway design

Up to b293177, sessions followed their avatars from node to node. These were its last published figures.

The main number is the p99 input-to-visible latency in the worst 10 s of a surge, with every promise checked ([guarantees.md](../docs/guarantees.md)). The goal
is 100 ms. "One machine" is a 32-core AMD EPYC virtual machine that nodes and bots share over loopback, without TLS. Its host has other
tenants, and a run fails when they take more than about one core (`steal` in `/proc/stat`).

## Against the targets

| What | Target | Reached |
| --- | --- | --- |
| Largest passing surge | 60,000 on the field, 460,000 in all | 7,005 avatars, 6,005 of them on the field, at 78 ms |
| Dense avatars per server core | 2,400 | 600 passed; about 1,000 is the CPU limit (extrapolated from 50 µs per avatar and tick) |
| Worst-window p99 | 75 ms at the default capacity of 1,200 | 78 ms at capacity 1,000 |
| Recovery from two failures, p99 | 300 ms; the promise is 500 | 379 to 1,230 ms when 700 to 1,500 avatars are hit on one machine; at most 391 ms for 300 avatars on separate machines ([below](#failures-on-one-machine)) |
| Memory per node | 512 MB | 400 MB with 1,200 sessions, 437 MB with TLS; up to 450 MB in a market with faults |

## The surge on one machine

```sh
./throng run scenarios/field.json --nodes 16 --scale 0.1 --node-capacity 1000 --seed SEED
```

It has 7,005 avatars. At commit 241d2bd, on two fresh machines, where "host wait" is the time for which the CPUs waited for their host:

| Seed | Verdict | Worst-window p99 | p50 | Longest input delay | Longest tick | Nodes' CPU time | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51 | pass | 77 ms | 43 ms | 151 ms | 24 ms | 2,945 s | 6 s |
| 52 | pass | 93 ms | 45 ms | 177 ms | 30 ms | 3,214 s | 356 s |
| 53 | missed its deadlines | 6.6 s | | | 389 ms | 3,806 s | 4,575 s |
| 53 | pass | 78 ms | 42 ms | 172 ms | 24 ms | 3,084 s | 5 s |
| 54 | pass | 78 ms | 41 ms | 147 ms | 24 ms | 2,936 s | 4 s |
| 55 | pass | 76 ms | 42 ms | 140 ms | 26 ms | 3,009 s | 33 s |

In the passes the field spread over 14 to 16 nodes and returned to one, and voice had a p99 of at most 63 ms.
[journal/benchmark-history.md](benchmark-history.md) has the alternating comparisons with earlier commits, the baseline among them.

## The surge on separate machines

`field.json` through `./throng bots` and `./throng check`, with TLS and one node on each server. The machines are virtual, with 4 cores, and joined by a software
tunnel with a 3 ms round trip, which is added to the goal. The tunnel uses about 100 µs of each end's CPU per client and tick, and processors differ by up to a
factor of two. One run each; the reports are in [benchmarks/reports](../benchmarks/reports).

| `--scale` | Avatars, and on the field | Servers, `--node-capacity` | Load machines | Verdict | Worst-window p99 | Longest input delay |
| --- | --- | --- | --- | --- | --- | --- |
| 0.05 | 3,505; 2,933 | 26, 300 | 26 | pass | 86 ms | 237 ms |
| 0.167 | 11,695; 9,880 | 50, 420 | 52 | fail: 12 missed deadlines, no safety violation | 120 ms | 481 ms |
| 0.167 | 11,695; 9,965 | 64, 360 | 72 | fail: 1,195 missed deadlines; no safety violation | 142 ms | 913 ms |

![Avatars, regions and latency over time in the run with 3,505 avatars](surge-3505.png)

`benchmarks/plot_surge.py` draws this plot from a report. Larger runs have not been made. [journal/separate-machines.md](separate-machines.md) has the limits, and the power-loss test.

## Failures on one machine

```sh
./throng run scenarios/market-faults.json --nodes 16 --scale 0.1 --node-capacity 1000 --seed SEED
```

**This run fails on deadlines.** It has 6,000 avatars, and each double fault hits 700 to 1,500 of them. No run broke a safety rule, and all 48,000 items were conserved.
The figures are for commit 4cef3e3 on a fresh machine.

| | Seed 51 | Seed 52 | Seed 53 |
| --- | --- | --- | --- |
| Recovery p99, ms: kill the two busiest | 386 | 898 | 631 |
| Pause two | 475 | 443 | 443 |
| Wipe two | 490 | 379 | 460 |
| Partition two | 1,230 | 616 | 697 |
| Kill the coordinator and the busiest | 441 | 466 | 758 |
| Roll back two | 740 | 426 | 640 |
| One-way partition | 484 | 406 | 577 |
| Clock skew | 215 | 132 | 139 |
| Short pause of a gateway | 965 | 414 | 450 |
| Longest recovery, ms | 1,294 | 1,027 | 800 |
| p99 of the whole run, and of the worst window, ms | 93, 182 | 85, 255 | 90, 133 |
| Missed deadlines | 2,607 | 6,367 | 10 |

The machine is the limit: nodes and bots use about three quarters of its CPU time before a fault, and the resumes need more than the rest ([journal/tick-timeline.md](tick-timeline.md)).
With 3,600 avatars, two of three runs of `benchmarks/short-market-restarts.json` passed, with a recovery p99 of 270 to 414 ms ([journal/warm-up.md](warm-up.md)).

## Failures on separate machines

The [audit](../audit) ran 300 avatars against 30 nodes on ten machines of 4 cores with TLS, through a power loss on two, a partition of two, the destruction of two and a power loss on all.
At commit 241d2bd neither seed violates P1 to P8. The longest recovery was 391 ms, and the lost copies were rebuilt within 47 s. Both miss the latency goal of 102 ms, with a worst-window
p99 of 151 and 104 ms and an overall p99 of 90 and 89 ms; just before the first of these windows, one host took 42% of a server's CPU time.
[journal/independent-check.md](independent-check.md) has the method.

## Avatars per core

```sh
./throng run benchmarks/short-steady-field.json --nodes 10 --scale 0.1 --node-capacity 750 --server-cpus 0-9 --bot-cpus 10-31
```

At commit df1c67a, 6,000 dancers on 10 cores had a worst-window p99 of 78, 79 and 86 ms; the third run missed 12 view deadlines. They used 6 cores, or 50 µs per avatar and
tick, of which the kernel's TCP is about 20. The target's run, `steady-field.json` at scale 0.4 with `--node-capacity 3000`, overloads both sides: in one of two runs at most 11,542 of its
24,000 avatars were online, and p99 was 21 and 46 s. A bot costs about 70 µs per tick, so 22 cores cannot play that load.

One gateway thread serves 1,200 dense sessions with a p99 of 82 ms. TLS adds about 9 µs per client and tick, and saturates it at that size.

The peers ran once each on one core of the same, busy, machine, at 0.67 avatars per m² and 20 Hz. They have no durability and no second server.

| System | Avatars on one core | CPU per client and tick | View |
| --- | --- | --- | --- |
| Colyseus 0.18 | 400 | 70 µs | Nearest 100 |
| Colyseus, hand-packed bytes | 800 | 39 µs | Nearest 100, without state synchronization |
| Minestom | 300 | 123 µs | Nearest 100 |
| Throng, all five replicas | 600 | 50 µs | Nearest 1,000 in two tiers, crowd summary, chat, trades and voice |

[journal/throughput.md](throughput.md) has the roofline, and the comparison of epoll, io_uring and UDP.

## Other runs

| Command, on one machine | Result |
| --- | --- |
| `taskset -c 0,1 ./throng demo` | Pass; 64 avatars, worst-window p99 96 ms, and 18 s until the cluster accepts logins. It can miss the goal if other work shares the two cores |
| `./throng run scenarios/rolling-restart.json --nodes 7 --scale 0.5 --node-capacity 400` | Pass; 1,000 avatars, worst-window p99 80 ms, longest input delay 186 ms |
| The first 40 minutes of `./throng run scenarios/soak.json --nodes 7 --node-capacity 200 --server-cpus 0-4 --tls`, two seeds on 8 cores at 241d2bd | **Both fail**, with no safety violation. On the quiet machine, five crowd summaries counted too many avatars, and the worst-window p99 was 127 ms. Memory (441 MB a node), disks (518 MB in all) and the usual p99 (60 ms) levelled off; the region count did not. The other host took 11% of the CPU time ([details](independent-check.md#the-soak-at-241d2bd)) |

## Other crowds

On one machine, at commit 6225c93, with the sizes in [load-testing.md](../docs/load-testing.md#the-supplied-scenarios):

| Scenario | Verdicts for seeds 101 to 103 | Worst-window p99, ms | Handoffs | kbit/s per client |
| --- | --- | --- | --- | --- |
| `auction.json` | pass, pass, pass | 66, 71, 83 | 6,161 to 6,867 | 168 to 170 |
| `corner-pit.json` | pass, pass, pass | 68, 68, 76 | 6,234 to 7,694 | 170 |
| `procession.json` | pass, pass, pass | 69, 76, 74 | 14,577 to 21,567 | 173 to 180 |
| `carousel.json` | pass, pass, pass | 71, 72, 75 | 56,082 to 59,977 | 218 to 222 |
| `festival.json` | pass, pass, pass | 68, 74, 68 | 7,562 to 8,009 | 176 to 177 |
| `sold-out.json`, scale 0.1, seeds 102 and 103 | pass, pass | 83, 82 | 13,901 to 15,880 | 196 |

`sold-out.json` fills 86% of the seats and refuses only whole groups. Its own seed also passed, at commit 030b8a2 with 90 ms. Adjacent regions stayed within 0.3 ms of each other in these runs.
At commit 241d2bd, seed 201 of `sold-out.json`, `procession.json` and `tides.json` passed, with 85, 70 and 66 ms.
They need the whole machine: `tides.json` and `festival.json`, on 16 cores each, missed the goal (368 and 313 ms).

`drift.json` at scale 0.1 overloads that machine: its run was void, with 351,280 handoffs, a p99 of 534 ms and up to 525 repartition moves in a settled minute, against P7's limit of 200. In virtual time
([method](placement-at-full-size.md#figures-of-the-two-placement-instruments)), seeds 101 to 103 have no repartition move once settled, and 320,615 to 362,269 handoffs. Fast-moving crowds also exceed the budget of 200 kbit/s per client, by up to 12%.

**Moving 15,000 avatars misses its deadlines on real machines.** These runs used 60 servers and about 70 load machines like those above, at commit 6225c93. Neither broke a safety rule or refused anyone.

| Scenario, `--node-capacity` | Verdict | Ticks over 50 ms; longest | Longest input delay | Worst-window p99 |
| --- | --- | --- | --- | --- |
| `flash-mob.json`, 480 | void: 1.4% of the bots started late | 101; 79 ms | 4.8 s | 1.7 s |
| `evacuation.json`, 1,200 | fail | 13; 62 ms | 5.4 s | 2.4 s |

Ownership of all 15,000 dancers moved within 2.4 s, but the delays lasted for over 10 s, while their sessions followed. The servers were at their CPU limit beforehand.
[journal/separate-machines.md](separate-machines.md) has both runs.

## Sizing

These figures are extrapolated from the runs above. No cluster of this size has been run on real machines.

- Give a node two cores and 1 GB. The default `--node-capacity` of 1,200 suits plaintext on fast cores; with TLS use 1,000 or less.
- Regions split at 70% of capacity and aim at 50%, so plan 500 to 700 avatars a node at capacity 1,000. Entries into a hotspot stop at 85% of the cluster.
- A 60,000 field then takes 86 to 120 nodes. An evening of 460,000 fills 600 nodes to 77%, above the split threshold; 750 nodes leave the usual slack.
- A client in the field receives about 193 kbit/s, voice aside, so a full node sends about 200 Mbit/s to its clients.

## Early runs of stationary gateways

- `field.json` at scale 0.1 failed at 2ac8256, with up to 19% steal: six observations in the login ramp lacked a stale mark. It passed at 3dac82e, at 79 ms.
- Single shortened runs passed before the current placement and UDP: a flash mob at 96 ms, drift at 78 ms, and the market with faults at 84 ms.
- At 2cfeaee, seeds 34814, 35514, 36409 and 37014 of 816 missed P5 with two slow servers, at 513 to 563 ms.
- At 3dac82e, 7,200 avatars on ten cores failed three runs with a p99 of 3 s or more. Each of the five gateways had one session thread, which was saturated.
- The campaign passed 8,320 seeds with 101.4 million handoffs at 241d2bd, before this design, and 1,024 seeds at 3dac82e.

# The figures of release 0.3.0

| What | Target | Reached |
| --- | --- | --- |
| The surge of 70,005 avatars, 60,000 on the field | Pass at 100 ms | **No pass** in three runs: each answered logins of its first 4 s late |
| Largest passing surge | The same, and 460,000 in all | 10,505 avatars, in one run on one machine. 460,000 have never run |
| Dense avatars per server core | 2,400 | 540 on one machine, and 153 per provisioned core at full size |
| Mirror and views, per session and tick | 6 µs | 5.4 to 10.0 µs |
| Bots, per bot and tick with TLS | 40 µs | 44 µs over UDP and 53 µs over a WebSocket, on a busy machine ([method](bot-cost.md#sockets-timers-and-the-second-tier)) |

## The surge at full size

`scenarios/field.json` at scale 1 and commit e359c29, with TLS and UDP, run by [benchmarks/machines](../benchmarks/machines/README.md). The reports are in [benchmarks/reports](../benchmarks/reports).

| Subject | Setup |
| --- | --- |
| Nodes | One per machine of 4 cores, one of them offline. Capacity 2,600 for the first seed and 2,500 for the others; `-Xms640m -XX:SoftMaxHeapSize=448m` |
| Gateways | One per machine of 8 cores, on four of them. Its bots have the other four and log in there, so their network legs are zero and each group starts at one gateway |
| Machines | Virtual, on shared hosts, joined by a software tunnel; their speeds differ by a factor of two. They were **selected**: the slowest 6 of 106 were left out for the first seed, and 44 and 46 of 144 for the others |
| Kernel | Guest halt polling (`haltpoll.guest_halt_poll_ns=50000000`, `guest_halt_poll_grow_start=5000000`), transparent huge pages, and 4 MB socket buffer limits |

| Seed | Nodes, gateways | Verdict | Worst-window p99 | p99 | p50 | Longest input delay | Repartition moves | Highest steal | Probe's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9204 | 40, 60 | Fail: latency, and 22 late logins (P6) | 101 ms | 91 ms | 50 ms | 374 ms | 49,901 | 5% | 101 ms |
| 9206 | 42, 58 | Fail: 139 late logins, and one reset (P3) | 97 ms | 90 ms | 49 ms | 375 ms | 47,336 | 9% | 97 to 105 ms |
| 9207 | 41, 57 | Fail: 67 late logins | 96 ms | 87 ms | 48 ms | 337 ms | 49,248 | 6% | 69 to 84 ms |

Every run admitted everyone, and spread the field over all nodes with at most 3.2% on one. None had a violation after its first 24 s. All late logins fell in the first 4 s, when one machine's
bots were themselves 0.9 to 1.6 s late. The reset was a client's reconnect before its first frame. Both causes have since been addressed, but no full-size run has confirmed that.
The probe exchanges the same messages and does no other work; its figures are those of five 10 s windows. The last run's stages:

| ms | Input | Transit | Tick wait | Commit | Stream | Build | Send | Bot's read |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean | 14.4 | 2.3 | 13.8 | 5.8 | 5.6 | 4.1 | 0.0 | 0.3 |
| p99 | 35.5 | 10.8 | 46.1 | 14.3 | 18.0 | 20.8 | 0.3 | 8.9 |

With bots on machines of their own, only 2,805 avatars have been run: a pass at 96 ms. [journal/stationary-gateway.md](stationary-gateway.md) lists every attempt.

## The surge on one machine

```sh
./throng run benchmarks/short-field.json --nodes 16 --scale 0.1 --node-capacity 1000 --seed 8201
```

It has 7,005 avatars, embedded gateways, UDP and no TLS. The two commits ran alternately on an otherwise idle machine, with at most 0.2% steal.
8bd5abef used 4 to 10% more server CPU in each pair, and its logins took about 50 ms longer at the p99.

| | Baseline, 9569719 | 8bd5abef |
| --- | --- | --- |
| Verdicts | pass, **fail** (the latency goal), pass | pass, pass, pass |
| Worst-window p99, ms | 77, 114, 74 | 76, 76, 77 |
| Longest input delay, ms | 143, 283, 111 | 157, 121, 127 |
| Logins' p99, ms | 179, 154, 177 | 244, 227, 214 |
| Teleports' p99 with their view, ms | 611, 403, 365 | 723, 348, 808 |
| Servers' CPU time, s | 1,224; 1,224; 1,173 | 1,270; 1,280; 1,292 |

That setup leaves little CPU free during the logins, and **this release fails it where 0.2.0 passes**:

| Runs, alternately | 9569719 | Later commit |
| --- | --- | --- |
| The first 42 s of `scenarios/field.json` on another idle machine, against fbbf525f | Three passes | Two failures, with stalls of 7 and over 20 s ([journal](bugs/split-starts-stall.md#the-third-attempt)). Both full-length runs failed too |
| The command above on a busy host, against 0539f6b9: verdicts | fail, void, fail | fail, void, fail |
| Their worst-window p99, ms | 103; 1,406; 144 | 5,902; 6,193; 337 |
| Their servers' CPU time, s | 1,196; 1,397; 1,168 | 1,684; 1,521; 1,250 |
| Their CPUs' wait for the host, s | 40; 467; 228 | 1,471; 383; 98 |

A node of that setup had up to 566 MiB resident after the logins, against a target of 512 MB.

With 8 nodes and 3 dedicated gateways, the full-length `scenarios/field.json` passed its one run at scale 0.15 and commit 103cca31. Its p99 was 79 ms, and 96 ms in the worst window, with under 1% steal.
[journal/time-by-phase.md](time-by-phase.md) has the command, and where the time went in each phase. No whole surge has passed at scale 0.2: five runs on earlier commits saturated the machine, and were void.

## A flash mob

`scenarios/flash-mob.json --nodes 16 --scale 0.25 --node-capacity 1000`, with seeds 7401 to 7403, run alternately as above. The CPUs waited at most 27 s a run for their host.

| | Baseline, b293177 | cd0bed5, with `--gateways 4` |
| --- | --- | --- |
| Verdicts | void, void, void | pass, pass, pass |
| Worst-window p99, ms | 835; 1,104; 755 | 76; 83; 83 |
| Servers' CPU time, s | 1,350; 1,394; 1,318 | 1,221; 1,250; 1,198 |

## Avatars per core

```sh
./throng run benchmarks/short-steady-field.json --nodes 5 --gateways 5 --tls --transport udp --scale 0.09 \
  --node-capacity 8000 --server-cpus 0-9 --bot-cpus 10-31 --seed 7631
```

Seeds 7631 to 7633 ran alternately with the baseline, which has `--nodes 10 --node-capacity 1200` and WebSockets. In a starred run the CPUs waited over 300 s for their host,
and in the others at most 31 s.

| Scale | Per core | Commit | Verdicts | Worst-window p99, ms | Servers' CPU time, s |
| --- | --- | --- | --- | --- | --- |
| 0.09 | 540 | b293177 | fail\*, pass, fail | 238, 91, 420 | 769, 720, 754 |
| 0.09 | 540 | 167495f | pass, pass, pass | 74, 79, 77 | 453, 451, 452 |
| 0.12 | 720 | b293177 | fail\*, fail, fail | 2,990; 283; 261 | 820, 847, 869 |
| 0.12 | 720 | 49b3240 | fail, pass, fail | 82, 77, 76 | 616, 521, 533 |

With seed 22002 at scale 0.12, these ran alternately with at most 0.3% steal. Each stall began in second 23, and ended by second 30 without a reset.

| Commit | Verdicts | Longest input delay, ms | Late logins | Worst-window p99, ms | Servers' CPU time, s |
| --- | --- | --- | --- | --- | --- |
| 9569719 | pass, pass, fail | 188; 143; 1,011 | 0, 0, 17 | 76, 77, 76 | 526, 517, 538 |
| 33cd2941 | **fail, fail, fail** | 3,308; 4,783; 2,044 | 179, 441, 149 | 78, 80, 77 | 573, 579, 563 |

In three later pairs of runs, 65ebf2d5 stalled twice for about 10 s, with under 0.1% steal. 9569719 stalled twice too, for 5 s with 0.4% steal and for over 30 s with 5%.

At 720 the servers use five to six cores once all have logged in. The two failures of 49b3240 had a stall of about 3 s after 25 s of logins, with late logins (P6) and, in one, resets (P3).
The first split starts such a stall, and JIT compilation and TLS handshakes then take the free CPU ([journal](bugs/split-starts-stall.md)). Other systems were not run beside these commits.

## Other crowds and faults

These ran on one machine, with dedicated gateways.

| Scenario | Scale | Nodes, gateways | Commit | Result |
| --- | --- | --- | --- | --- |
| `drift.json`, seed 7702 | 0.1 | 20, 4 | 167495f | One run, with 2% steal: pass at 80 ms |
| `market-faults.json`, seed 7701 | 0.1 | 12, 6 | 167495f | One run, with 2% steal: pass at 83 ms, with a recovery p99 of 400 ms |
| `benchmarks/short-gateway-faults.json` | 0.115 | 10, 6 | Shortly before 49b3240 | **No pass** in three runs. The loss of two gateways has a recovery p99 of 621 and 622 ms, and 1,679 ms with steal; the bots are the slowest stage ([journal](gateway-loss.md)) |

`field-faults.json` includes that loss, and has not passed either. [simulator.md](simulator-findings.md#a-campaign-of-1000-seeds) has the campaign.

The [audit](../audit) found no safety violation in six runs with 5 nodes, 3 gateways and 100 avatars, all on five CPUs of a shared machine. Three passed, among them both at 8a901bd.
Three earlier ones **failed** deadlines: one had inputs up to 2.7 s late after a stop of all servers, and two had a p99 of 113 and 128 ms around a restart
([journal/independent-check.md](independent-check.md#review-of-the-audits-view-rules)).

The other scenarios, the soak and the comparison with other systems have figures only for the first gateway design
([journal/benchmark-history.md](benchmark-history.md#the-figures-of-the-first-gateway-design)).

## Mirror and views

`ViewBenchmark` ([views.md](views.md#cost)) with 60,000 mirrored avatars and 2,400 views on one thread, at 167495f on an otherwise idle machine.
These are the median and range of five windows of one run each; its steal was not recorded.

| | Dancing | Walking | Target |
| --- | --- | --- | --- |
| Mirror, per entity update | 51 ns (42 to 62) | 74 ns (50 to 81) | 25 ns |
| Mirror and views, per session and tick | 6.6 µs (5.4 to 8.2) | 9.3 µs (6.5 to 10.0) | 6 µs |

A region's stream takes 4.75 bytes per entity update. With sockets and TLS, on a busy machine, a session thread takes about 31 µs per session and tick over a WebSocket, and
22 to 26 µs over UDP ([method](gateway-cpu.md)).

## Sizing

These figures come from the full-size runs.

- A 60,000 field spreads over 40 nodes of capacity 2,600. Give such a node three cores.
- A gateway of four cores served about 1,200 dense sessions, with its busiest thread at most 60% busy and 1.9 GiB resident.
- A client received 80 kbit/s on average over a run.

## A steady field during the work on 0.4.0

`benchmarks/short-steady-field.json`, cut to 74 s, with 5,400 avatars, five nodes and two gateways on seven CPUs, and TLS. The releases ran alternately, three times each, with both transports at once.
`benchmarks/measure_server_cpu.py` took the figures. Only the second round had no steal; the others had 3 to 20%, and every run in them failed or was void.

| µs per avatar-tick | 0.3.0 | 0.4.0 | Ratio in the second round; aim |
| --- | --- | --- | --- |
| Gateways over UDP | 41.7; **29.8**; 38.3 | 27.8; **20.2**; 24.0 | 68%; 50% |
| Gateways over WebSockets | 38.8; **37.6**; 42.1 | 42.0; **34.3**; 41.6 | 91%; 65% |
| Nodes, over UDP | 15.0; **7.9**; 11.4 | 10.9; **7.5**; 9.3 | |
| Worst-window p99 in the second round, ms: UDP; WebSockets | 88; 101 | 72; 84 | |

A session thread takes 2.5 times as long as [a loop that only moves its datagrams](session-wake-ups.md#the-limit). A session in a crowd takes 36 kB.
In three void runs of `benchmarks/session-costs.json`, a cheer cost the session threads 1.3 to 1.5 times the plain crowd, ground objects 1.2 to 1.4, and towns 0.56 to 0.65.

Ten server CPUs do not carry 15,000 avatars: two runs of `steady-field.json` failed with worst windows of 118 and 182 ms, and a third was void. With 9,600 avatars the worst window had 74 to 76 ms,
but none of three runs passed, since inputs took over 500 ms.
