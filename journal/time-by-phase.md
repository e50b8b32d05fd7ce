# Where the time goes

The main job is `scenarios/field.json`. **It did not run at full size:** only one machine of 32 virtual CPUs was available, so it ran at scale 0.15, with 10,505 of 70,005 avatars.
[stationary-gateway.md](stationary-gateway.md) has the earlier runs on 100 machines. This is one run at 103cca31, with UDP and without TLS. It passed, with a p99 of 96 ms in its worst 10 s.

```sh
benchmarks/profile_phases.py scenarios/field.json --output-directory profile --phases 0 40 260 420 \
  --nodes 8 --gateways 3 --scale 0.15 --node-capacity 2500
```

The servers share 16 CPUs, and the bots have the others. The script samples each thread's CPU and run-queue time from `/proc`, and each node's load, once a second. The nodes also logged their collections.

## The table

A "machine" is a node's process. It has finished a phase once its load stays within 5% of its capacity of the phase's final load. Of eight nodes, the 90% mark is the last one, so the tail is zero by construction;
the time from half to the last says more. The CPU figures are means over all servers up to that mark, in CPUs of 16.

| | Start | Logins, 0 to 40 s | Surge, 40 to 260 s | Dispersal, 260 to 420 s |
| --- | --- | --- | --- | --- |
| Limit: the schedule's last request | None was counted | 30 s | 220 s | 290 s |
| Half of the nodes finished | 14 s after the launch | 27 s | 163 s | 280 s |
| 90%, and the last | 14 s | 37 s | 203 s | 284 s; the last merge at 348 s |
| Computing, in user mode | 6.5 | 5.3 | 5.6 | 6.1 |
| Compiling (JIT) | 6.6 | 1.3 | 0.2 | 0.1 |
| Sending and receiving: kernel time outside the log's threads | 0.5 | 1.5 | 2.0 | 2.1 |
| Disk: the log's threads, and CPUs that wait for it | 0.0 | 0.7 | 0.4 | 0.4 |
| Idle: waiting for the next tick or message | 1.4 | 6.9 | 7.9 | 7.2 |
| Stolen by the host | 0.15 | 0.17 | 0.05 | 0.04 |
| Besides, threads that wait for a CPU | 9.2 | 2.2 | 1.6 | 1.8 |
| Input to visible in the median second: p50, p99 | | 43, 74 ms | 47, 78 ms | 45, 76 ms |
| Its p99 in the worst second | | 85 ms | 102 ms | 113 ms |
| Why the last was last | All wait for the founders, after the same warm-up | Node 8 was avoided as slow at 38 s, and others took its 1,592 avatars | Node 7's load fell with the last teleports and merges | A split at 283 s, as the crowd arrived in the towns. Merges wait 65 s by design |

The start omits threads that exited, so its column adds up to less than 16. No fault was injected, yet node 8 stayed avoided to the end. Why was not established.

| Request | p50 | p99 | Limit: p50, p99 | How the limit was counted |
| --- | --- | --- | --- | --- |
| Input to visible | 47 ms | 79 ms | 25, 50 ms | The wait for a tick of 50 ms, and one `fdatasync`, which took 0.3 and 0.5 ms alone. A probe with only sockets and the tick reached 32 and 59 ms |
| Login | 111 ms | 157 ms | Not counted | |
| Teleport | 147 ms | 185 ms | Not counted | |

An input's mean of 44.5 ms is 28.0 waiting for its batch and tick, 9.3 until its view is built, 4.4 for the commit with 1.9 of `fsync`, 1.6 between servers, and 1.2 in the bots.
No node is a tail: the slowest node's p99 of a commit is 8.3 ms, against 8.0 for all.

In the surge the servers used 8.1 CPUs, or 38 µs for each client and tick. The limit is 7.5 µs, or 1.6 CPUs: the sockets alone, in [the C probe](../experiments/socket-transports) with 2,000 clients on this machine.

## At the limits

| Load | Result |
| --- | --- |
| More avatars: the first 42 s at scale 0.2, with 6 nodes, 3 gateways and 20 server CPUs, at 2b7cc4c7 | One run, which passed with 14,005 avatars. The servers left 9 CPUs idle, but the bots on the other 12 read their frames 19 ms late on average. The surge itself was not run |
| More processes: 16 nodes with embedded gateways, at scale 0.1 | The logins [stall](bugs/split-starts-stall.md#the-third-attempt). Compilers take 5.4 to 6.2 of 16 CPUs, since every node compiles the same code |
| Too little CPU: 2,296 avatars on 3 server CPUs of a busy machine | Inputs waited up to 35 s, and the cluster had not recovered 27 s after the last login was due. The checker found unanswered inputs, resets and chat that was still missing at the end, but no lost or doubled item |

## What stands in the way

- **Latency is within twice its limit**, at 1.9 times for the p50 and 1.6 for the p99. Most of the excess is `build`, the time until a gateway's thread has encoded the view.
- **CPU time is five times its limit.** The gateways' threads take 5.9 of the 8.1 CPUs, two thirds of that in user mode. They are busy rather than waiting, so each view must cost less.
- **A burst of logins on cold nodes** is the hard case: compilation starves the leaders, false failovers move the crowd, and those moves take more CPU.
- **One machine cannot offer much more load**, since the bots need about as much CPU as the servers.

Nothing was made faster on the basis of this table.
