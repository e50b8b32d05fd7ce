# Why the bots lagged in the soak

## Problem

Two one-hour soaks with TLS were void ([independent-check.md](independent-check.md#the-one-hour-soak)). With only 400 bots on two CPUs, the bots lagged by 190 to 330 ms at 145, 433 and 733 s, and by 160 ms at 90 s.
The guess was cold or deoptimized code. It was mostly wrong: a flight recording showed one deoptimization in each spike, and none in a hot method.

## Causes

| Cause | Evidence | Fix |
| --- | --- | --- |
| A paused or partitioned node leaves every gateway's `NearbyNodes` at once, and each client replaced its standby within 200 ms | The spikes came 3 to 4 s after those faults. At their start, 30 to 45% of the bot threads' samples were in connecting and handshakes, while C2 compiled that code on the other CPU | Both client libraries wait 1 to 3 s, as `docs/protocol.md` already advised. The gateways are spared the same burst |
| The bots' heap grew during the run | With an initial 1,628 MB and 657 MB used, 2,298 MB were committed: Shenandoah allocated outside the pages that were touched at start. On two CPUs, the first cycle under load coincided with a lag of 49 and 545 ms; with a fixed heap, 16 and 33 ms | The heap has a fixed size |

The soak's spikes at 90 and 145 s are attributed to the heap by inference, since those runs kept no collector log.

A client now keeps a dead standby for 1 to 3 s longer. If both of its standbys are dead and its gateway fails in that time, it connects anew instead of switching.
The first list from a new gateway still takes effect at once, so a client that migrates often keeps its standbys up to date.

## Runs

`soak.json` was shortened to 125 s, with its first three faults at 55, 85 and 105 s, and the heap of the full scenario. All runs used `--nodes 7 --node-capacity 200 --tls` on 8 CPUs of a shared 32-core
EPYC virtual machine. Each ran once. The first had the flight recorder on.

| Fixes | CPUs of nodes, bots | Verdict | Late inputs in the worst window | Bots' worst-window lag, ms | Worst-window p99, ms | Steal: mean, worst second |
| --- | --- | --- | --- | --- | --- | --- |
| None | 6, 2 | void | 3.7% | 308 | 392 | 2.4%, 10% |
| Heap only | 6, 2 | void, 3 s after the pause | 8.0% | 459 | 531 | 0.1%, 1% |
| Standbys only | 6, 2 | void, in the first cycle under load | 10.7% | 504 | 585 | 0.4%, 4% |
| Both | 6, 2 | pass | 0 | 10 | 92 | 1.8%, 12% |
| Both | 4, 4 (the default) | pass | 0 | 1 | 97 | 0.1%, 0.4% |
| Both | 5, 3 | pass | 0 | 3 | 71 | 0.0%, 0.1% |
| Both; the first 770 s of `soak.json`, seed 4100 | 5, 3 | pass | 0 | 4 | 96 | 0.3%, 5% |

400 bots with TLS take 0.7 to 1.1 cores, so two CPUs leave little for a compiler or a collector: the run with only the standby fix also lagged by 122 ms at the start of the partition.
On 8 cores, use `--server-cpus 0-4`.

## What remains

In the second in which a partition of two nodes heals, p99 was 144 to 178 ms in four of the five runs with the standby fix, while the bots were on time. That leaves the worst window only a few milliseconds under the goal. The cause was not found.
