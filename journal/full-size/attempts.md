# Runs of the main job on separate machines

Every attempt since the [baseline](baseline.md), with the question that it was to answer.

| Question | Cluster |
| --- | --- |
| Does the coordinator work between machines, and how many sessions can a machine of 8 CPUs carry within 90 ms? | 5 nodes, 3 gateways |
| With cell subscriptions and I/O threads, what is the bottleneck at a quarter of the size? | 28 nodes, 30 gateways |
| What limits the redesign at full size? Do gateway machines gain from a CPU offline, or from a fourth session thread? | 110 nodes, 144 gateways |

## Rehearsals with three gateways

Nodes had 3 CPUs, and each gateway shared a machine of 8 with its bots. All bots audited their views, since there were under 20,000. Neither run had cell subscriptions or group streams.

| Run | Sessions a gateway | Result |
| --- | --- | --- |
| `headliner-ramp.json` at 0.025, seed 32001 | 1,778. The rest were refused, because admission keeps two gateways in reserve | p50 48 ms, p99 79 ms, worst window 98 ms. Nodes took 7 µs per avatar-tick and gateways 21 |
| The same in 130 s, seed 32002, with `session-capacity` 16,000 | 3,835 | Void: the bots took 34 µs a tick and fell up to 713 ms behind. While they kept up, p50 was 59 ms and the best machine's p99 88 ms. Nodes took 6 µs and gateways 22, of which 9 was the kernel |

## A quarter of the size, at 0d1b037d

`headliner-ramp.json` at scale 0.25, seed 32003: 115,005 avatars on 28 nodes, and 36 machines with a gateway and about 3,200 bots each, divided by area. TLS, UDP, default JVM options, no machine selected.
The build had cell subscriptions, group streams, I/O threads and the batched datagram path.

**It was void**, because the host took up to four of one machine's eight CPUs for 40 s, and its bots fell 9 s behind. The p50 was 57 ms and the p99 136 ms. Nothing collapsed: that machine recovered
within 5 s each time, no other was affected, and the sampled counters show no election. P1 and P2 held. Nine pinned avatars entered their first tier late, on healthy machines.

| | Logins, 0 to 140 s | Surge, 140 to 330 s |
| --- | --- | --- |
| Half, 90% and all of the machines finished | 120; 121; 121 s (bots online) | 225; 285; 315 s (nodes' loads settled) |
| A node's CPUs: computing; kernel; JIT and GC; disk; tunnel; stolen | 0.26; 0.03; 0.06; 0.03; 0.20; 0.09 | 0.36; 0.03; 0.03; 0.02; 0.23; 0.10 |
| A gateway machine's: computing; kernel; JIT and GC; bots; tunnel; stolen | 0.48; 0.34; 0.06; 1.15; 0.25; 0.25 | 0.71; 0.55; 0.03; 1.60; 0.27; 0.26 |
| The bots' p99: best, median, 90th-percentile and worst machine | 82; 92; 112; 406 ms | 87; 96; 117; 7,099 ms |
| Server CPU per avatar-tick: nodes; gateways | 7.9; 24.2 µs | 5.3; 20.1 µs |

| ms | Input | Transit | Tick wait | Commit | Stream | Build |
| --- | --- | --- | --- | --- | --- | --- |
| Mean | 23.1 | 1.8 | 11.4 | 8.3 | 4.0 | 6.7 |
| p99 | 50.7 | 11.6 | 26.0 | 18.3 | 15.4 | 27.0 |

- The largest mirror held 22,300 avatars at the end of the surge, and the median world thread was 31% busy with 4,200.
- **The last machines were last because of steal, which the speed test did not predict.** The two worst had 0.9 and 1.3 CPUs stolen on average, and speeds of 0.93 and 1.00 times the median.
- Half of the nodes had their fourth CPU offline. Their median steal was 1.5% of a CPU, against 15% for those that polled on all four. Their commits' p99 was the same, 14 ms.
