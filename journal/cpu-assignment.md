# Nodes and bots on disjoint CPUs

## Problem

`field.json --nodes 16 --scale 0.1` failed or was void on a 32-core machine although a quarter to a third of the CPU time was idle. The tail had also become worse since
the baseline, while CPU use had fallen. The suspects were G1, the limited C2, the faster second tier and the bots' collector. All four were wrong guesses.

Sampling `/proc/PID/task/*/schedstat` showed it: the bots' threads ran for 9 cores and waited in run queues for 9 to 16, beside 7 to 12 idle CPUs. The gateway and world threads waited about as long
as they ran. A gateway's `send` wakes a bot's thread, and that kernel (a virtual machine's, which packs tasks onto few CPUs) queues the woken thread near its waker. All nodes tick in phase,
so the queues form exactly when latency is decided. Giving the bots more threads, which had hidden one stall in a short benchmark, probably made this worse; that was not isolated.

## Options

The field with 5,600 avatars on 13 nodes and 26 CPUs, the surge shortened to 30 s, at commit 5d4c002. One run each, while builds used the other six CPUs.

| Variant | Bots: running, waiting (cores) | p99 with the field full | Note |
| --- | --- | --- | --- |
| Shared CPUs | 9.4, 12.3 | 270 to 1,280 ms | |
| Shared, a young generation of 150 MB | 9.8, 11.0 | 330 to 1,790 ms | G1's median pause rose from 11 to 32 ms |
| 13 CPUs each, the same young generation | 8.8, 0.3 | mostly 84 to 93 ms | |
| 14 and 12 CPUs | 8.4, 0.5 | 85 to 131 ms | It collapsed in its last 5 s, when the host took CPU time |
| 14 and 12 CPUs, ZGC in the nodes | 9.6, 1.0 | 430 to 1,780 ms | The host took 2.5 cores, so this does not convict ZGC |

On a quiet machine, six runs with 16 CPUs each had a p99 of 72 to 104 ms in every second of a 45 s surge ([mass-failover.md](mass-failover.md) has the runs).

## Decision

`./throng run` and `./throng demo` give each side half of the CPUs, from 8 CPUs on, and the bots one thread per CPU. The load generator then cannot take the cluster's CPU either, which a benchmark should ensure anyway.
The cost is that neither side can borrow from the other in a burst.

## Two traps in measuring

- **Steal time decides a run.** With under one core of steal the same build had a p99 of 80 to 90 ms, and with 3 to 10 cores it was void. Read `/proc/stat` beside every result.
- **Background jobs in the idle class seem to be worse than ordinary ones.** The scheduler counts their CPUs as idle and sends woken threads there. Keep other work on other CPUs.
