# Warming a server up

The simulation that the first sections describe now warms up only the bots. Servers use [a private world](#a-private-world-over-real-sockets).

## Problem

In `market-faults.json`, inputs of avatars that no fault had hit took 0.7 to 1.4 s, about 3 s after each restart. The histories showed the cause: a region had just returned by leadership transfer
to the restarted node, whose JVM had never run the code of a leader. Loading the classes (`Preloader`) does not link their lambdas and switches, and leaves every method interpreted.
The first failure of a run was also the slowest: 645 ms against 250 to 450 for most later ones.

## Options

| Option | Result |
| --- | --- |
| An AOT cache | Rejected earlier ([demo-and-cold-starts.md](demo-and-cold-starts.md)): it needs a training run per build and JDK |
| A simulation of 8 virtual seconds before the node serves: 60 avatars log in, split a region, lose a node, teleport and leave | Adopted. It runs the production classes, so there is no second workload to maintain |
| The same in the background, while the node only follows | Not built. It would restore the fifth copy sooner, but needs a further node state |
| No return of a populated region, and 10 s before an idle one returns | Adopted afterwards, since the warm-up does not cover sockets and catch-up |

`benchmarks/short-market-restarts.json --nodes 16 --scale 0.06 --node-capacity 600`, alternately on a fresh 32-core machine. Both commits still returned populated regions. The bots' processes run the same warm-up.

| Seed | Warm-up | Host's CPU wait, s | Verdict | Worst-window p99, ms | Longest input delay, ms | Recovery p99 from the kill and the rollback, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 71 | No (cffe7a8) | 25 | fail | 89 | 1,094 | 403, 274 |
| 71 | Yes | 1 | pass | 80 | 450 | 302, 270 |
| 72 | No | 845 | void | 403 | 727 | 1,046, 686 |
| 72 | Yes | 205 | pass | 93 | 390 | 406, 355 |
| 73 | No | 160 | fail | 98 | 759 | 441, 334 |
| 73 | Yes | 200 | fail, without a violation | 104 | 266 | 414, 286 |

The void run is the host's doing. Without the warm-up, the first splits also had seconds with a p99 of up to 699 ms.

## Cost

A start takes about 4 s longer, and 7 CPU seconds. Sixteen nodes on 16 CPUs accept logins after 10 s instead of 5. A restarted node's replicas are missing for that much longer.

## A private world over real sockets

The simulation ran no socket, TLS or session thread code, and its own types were in the profiles of the code that it did run. So a burst of logins still met cold gateways.
A server now starts five nodes, their gateways and 80 clients in its own process, on loopback (`WarmUp`). It drains one node, and stops another and a gateway.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which world | A private one | The cluster itself needs reserved avatars, and a running cluster |
| Its disks | `MemoryStorage` | Files would be left by a kill, and a gateway has no data directory |
| When the time starts | At the first login | At the start: with TLS, a cold JVM completed no session in 5 s |
| Duration | 20 s on a gateway, 4 s on a node | On four free CPUs the compilers are saturated for about 9 s, and nearly idle after 16 s. A node's replicas should not be missing for that long |

Five nodes and three gateways with TLS shared seven CPUs. A warm client process on another logged in 450 avatars in 3 s. The runs alternated, while other jobs loaded the machine, with 1.5 to 3% steal.

| Warm-up | Login p50, ms | Longest login, ms | Input p99 during the burst, ms | Gateways' JIT in 14 s, s | Longest input after a node's pause, ms |
| --- | --- | --- | --- | --- | --- |
| Simulation | 289, 306, 340 | 1,024, 1,071, 980 | 314, 377, 405 | 10.0, 8.5, 8.0 | 226, 237, 230 |
| Private world | 124, 145, 161 | 446, 507, 512 | 211, 174, 218 | 4.1, 4.8, 6.2 | 217, 224, 243 |

The warm-up runs in real time, so servers that start together on few CPUs get less of it. Here each gateway completed 230 to 410 sessions, against 450 alone, and most nodes completed no logout.
It covers neither `FileStorage` nor a rules jar, accepted trades or a wiped replica's catch-up.

On a machine with a load average of about 100, `cluster up` on four CPUs took 24 s instead of 22 s (two pairs), and on eight 20 s instead of 22 s (one pair). It has not been timed on an idle machine.

## New nodes

At full size, the first 10 s of logins had a p99 of 500 ms. In the first 5 s the compilers took 0.6 to 0.7 of a home leader's three CPUs, 0.2 to 0.7 were idle, and its world thread waited for a CPU for 30 to 50% of the time.
Nodes that won a home shard then had cycles of about 300 ms. A node's 4 s of warm-up had completed about 35 sessions.

[`measure_cold_logins.sh`](../experiments/node-load/README.md) logged in 300 avatars a second at a new cluster. These are the home leader's first 11 s, in single runs on three CPUs of a machine with a load average of 60 to 110.

| Warm-up | Its sessions | Methods that C1 compiled during the logins | C1; C2; world thread, CPU ms |
| --- | --- | --- | --- |
| 4 s | 33 | 1,159 | 552; 1,712; 1,596 |
| 20 s | 496 | 370 | 395; 1,781; 1,768 |
| **20 s, with a crowd that grows from 80 to 400** | 1,325 | 317 | 211; 2,003; 1,287 |

So the code had been interpreted. Deoptimization was a wrong guess: each run had about 20. A node without a stored world has no replicas to miss, so it now takes 20 s. That includes one with a wiped disk. C2's work did not shrink.
