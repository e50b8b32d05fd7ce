# The bots' cold start

## Problem

At full size, the only violations were logins in the first 4 s, while a bot process was itself 0.9 to 1.6 s late. Warming up the connections did not end that.
With 1,200 UDP bots on two cores and logins over 12 s, the bots were up to 5.6 s late, and punctual only after 26 s. With 1,800 they were 13 s late.
All figures are from a shared machine with a load average of 30 to 40 on 32 CPUs.

C2 took 38% of the first 16 s, and the bots ran profiling code meanwhile. TLS, with its handshakes, was 14%. The compiler's log showed that the simulated warm-up
mostly compiles the servers and the simulator. It never runs the sockets, and its 60 avatars have no second tier.

## Options

| Option | Result |
| --- | --- |
| `-XX:MaxInlineLevel=5`, or `-XX:InlineSmallCode=800` | C2's time in the first 30 s fell by only 18% and 8% |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | About half of C2's time, but 2 to 3 µs more per bot-tick afterwards |
| Play against the cluster under test | Rejected: it would change the world and warm up the servers |
| Servers within the bot process | Not built: C2 would compile them too, with shared Netty profiles |
| 250 bots per process play for 20 s against a temporary cluster, which loses a node | Chosen, for processes with at least 700 bots and 250 per thread |

## Result

Each figure is one run.

| Load | Measure | Simulated warm-up | Temporary cluster |
| --- | --- | --- | --- |
| 919 bots on 3 cores, warm servers | Latency p99 per 2 s, in the first 12 s | 61 to 92 ms | 40 to 73 ms |
| The same | The worst 2 s of the first 20 | 287 ms | 129 ms |
| 1,200 bots on 2 cores | The bots' worst lag p99 | 5.6 s | 0.3 s; **4.6 s** in a second run, with a load average of 46 |

**Two busy cores are not enough:** the temporary nodes take the time that C2 needs, and both of those runs were void. A punctual start at full size is not confirmed.

The bots were ready after 53 s on three cores, and after 110 s on two. The temporary nodes skip their own simulation (`--skip-warm-up`). Only the second
run on two cores had that option, and it was ready after 110 s against 113, so the option's gain is not shown.

## The compilers had no CPU

The compiler threads ran at nice 19, on the same CPUs as the temporary nodes. During a warm-up on two CPUs they got 0.01 to 0.19 of one, and 250 bots took 0.7 in profiling code. C2 then took
1.0 and 0.6 CPUs in the scenario's first 10 s. With nice 5, and the nodes on any CPU, C2 took 9 CPU-seconds within the warm-up, and 0.3 and 0.2 CPUs in those 10 s. Each is one run of 3,200 bots.

## Inputs over 500 ms during a ramp

`short-steady-field.json` with 5,400 avatars and two gateways delayed inputs while the crowd logged in ([session-path.md](session-path.md)). Cut to 42 s, it ran alternately on an otherwise idle EPYC virtual machine,
with 10 CPUs for servers of capacity 8,000. Each figure is the highest second of the ramp.

| Commit | Steal | Splits | Input delay, ms | `build` p99 | `botLag` p99 | `botRead` p99 |
| --- | --- | --- | --- | --- | --- | --- |
| e5068432 | 37% | In 3 intervals of 3 s | 1,624 | 613 | 253 | 360 |
| 84eb9a1b | 29% | None | 507 | 214 | 45 | 0 |
| e5068432 | 24% | In 3 | 1,364 | 500 | 27 | 68 |
| 84eb9a1b | 10% | None | 107 | 23 | 3 | 0 |
| e5068432 | 0% | In 1 | 665 | 301 | 63 | 135 |
| 84eb9a1b | 0% | None | 99 | 18 | 17 | 0 |

In each run of the older commit, the worst delay came with a split of a node that was far below its capacity, and the gateways' `build` was the longest stage. The bots were a smaller part.
The newer commit has other changes of placement too, so what ended those splits was not isolated. In its second run, the bots stalled for 259 ms in the last second, after the ramp.

## 3,000 logins in 3 s

One run of c45c0176, with three new gateways and five nodes on eight CPUs, TLS, and bots on three, was void. All were admitted, but the login p99 was 1.6 s, 1,329 inputs took over 500 ms, and the bots' lag reached 280 ms.
The recovery p99 from a killed gateway was 713 ms. All bots audited their views, and took about 32 µs per tick, on a machine with a load average of about 50.
