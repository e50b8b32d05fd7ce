# Avatars per core

## Problem

The target is 2,400 dense avatars per server core: 20.8 µs per client-tick for everything. **It was missed by a factor of more than two.**
One gateway thread serves about 1,200 dense sessions within the latency goal, and a cluster needs about 50 µs per client-tick.

## Method

`steady-field.json`, shortened to 50 s with a 20 s join, on 5 nodes pinned to 5 CPUs and bots on 7 others. Times are per thread, from `schedstat`; shares are from
async-profiler with kernel stacks. The 32-core EPYC virtual machine had a load average of 25 to 40 from other builds, so repeats differ by about 10%. The figures are
single runs unless they say otherwise.

## Roofline

Per client-tick, with 2,400 avatars on 4 active gateways, at commit 3e77aeb:

| Part | µs | Floor |
| --- | --- | --- |
| Gateway, kernel: `send` 13, `recv` 3.5, epoll 2, wake-ups 2 | 20.5 | 14 to 16 in C; 12 to 13 with io_uring; 8 over UDP |
| Gateway, views and mirror | 12 | |
| Gateway, Netty and framing | 5.5 | about 1 without Netty (estimate) |
| Gateway, sessions | 3 | |
| World threads: applying on five replicas | 4.5 | |
| World threads: wake-ups, Raft, peer sockets | 9.5 | per node, so it shrinks on a fuller node |
| Write-ahead log | 4 | per node: about 400 µs of CPU per `fdatasync` |
| Collector | 2.5 | |
| Total | 62 | |

A gateway with 1,200 sessions batches better, and needs 27 µs instead of 41. The profile is flat: no function exceeds 3% except the kernel's wake-up of the receiver.
Everything is bound by memory latency. A client's socket, channel and view are touched once in 50 ms, 1,200 of them exceed the 1 MiB L2 cache many times, and a miss costs 200 ns.

On loopback the sender also runs the receiver's TCP input, about a third of `send`. Even so, TCP's floor plus the views is above 20.8 µs before any replication.
The target needs UDP, views at half their cost, and 2,400 sessions on a thread, whose frames would then take most of a tick to send.

## Changes

| Change | Own gain | Cost |
| --- | --- | --- |
| JVM options ([jvm-options.md](jvm-options.md)) | p99 from seconds to under 100 ms where nodes share CPUs | Young pauses of 5 to 13 ms |
| Voice waits for the listener's next frame | Voice delivery from 7% of the gateway thread to 1.5% | Voice p99 from 21 to 56–68 ms; the limit is 150 |
| Shared read and frame buffers, no unused handlers, plaintext written straight to the socket, 2 ms read batches (measured together) | Netty from 15% to 11% of the gateway thread; 46 to 43 µs | The direct write does not help TLS |
| Generated record codecs | Codecs from 16% to 5% of the world thread | About 100 lines of bytecode generation |
| Prefetching a region's entities | Entity and stream code from 1,730 to 1,210 samples | None found |
| The last eight steps of each entity in the slot table | A gateway that is three ticks behind sends in 7.2, 8.5 and 7.5 µs per client-tick instead of 9.9, 10.4 and 16.4 (`ViewBenchmark`, three pairs, on a busy machine) | None measurable when it keeps up |

The codecs and the prefetch together took the world threads from 810 to 670 ms/s. On the idle machine, 10 nodes with 6,000 avatars used 782 CPU seconds at 927837e and 583 at df1c67a, in three
alternating runs each. That range includes these changes and faster views.

Tried or examined without a change:

- **Zero-filled or `O_DIRECT` log segments.** In a probe with 8 writers, CPU time per `fdatasync` stayed at 230 to 270 µs.
- **Avoiding pure ACKs**, 4% of the gateway thread. The delayed-ACK timer is 40 ms and a tick is 50, so some inputs are always acknowledged alone.
- **Reading once per tick.** Inputs are flushed several times per tick so that late ones still make it, and pings and voice share the sockets.
- **Fewer standby keepalives**, about 1% of the gateway thread. A dead standby would be noticed later.

## TCP, io_uring and UDP

[experiments/socket-transports](../experiments/socket-transports): 2,000 clients, 1,250 byte frames (the field's mean), in-order delivery, three alternating runs of 4 s.
The kernel has no netem, so loss is a socket filter.

| Transport | Loss | Server µs per client-tick | p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| TCP, epoll | 0 | 14.4, 16.1, 13.8 | 71, 75, 71 | 75, 80, 76 |
| TCP, io_uring | 0 | 12.1, 13.0, 11.8 | 69, 69, 66 | 73, 72, 71 |
| UDP | 0 | 8.2, 7.5, 8.0 | 61, 59, 60 | 64, 62, 62 |
| TCP, epoll | 1% | 16.0, 18.4, 18.9 | 92, 95, 94 | 130, 149, 132 |
| TCP, io_uring | 1% | 15.4, 13.3, 13.7 | 92, 90, 89 | 127, 125, 123 |
| UDP | 1% | 9.7, 8.7, 8.7 | 69, 69, 69 | 105, 104, 104 |

io_uring saves 2.5 µs, 4% of the total, and container runtimes commonly block it. Netty's io_uring transport was not tried.

UDP saves 7 µs, 11% of the total, and 24 ms of p99 at 1% loss: the next input reveals a lost frame, whereas TCP waits for the next frame. That is the best remaining
gain, above all on lossy links. It stays an experiment because browsers reach UDP only through QUIC or WebRTC, whose encryption and congestion control the probe omits, and it would
not reach the target either.

## TLS

TLS 1.3 through BoringSSL, on client and peer connections, with all sessions on one gateway:

| Sessions | Transport | Gateway thread | Worst-window p99 | Resident |
| --- | --- | --- | --- | --- |
| 1,200 | Plaintext | 65% of a CPU | 82 ms | 400 MB |
| 1,200 | TLS | 98%, saturated | 344 ms | 437 MB |
| 750 | TLS, profiled, without uncommon traps | 75% | 163 ms; most seconds 87 to 110 | 477 MB |

Netty and BoringSSL together are 27% of the TLS profile, 13.6 µs, against 4.6 µs in plaintext. So **TLS costs about 9 µs per client-tick**, a third of a full gateway's time.
AES is under 1% of the thread; the rest is per-connection state that misses the cache. The 750 run also spent 20% on waking bot threads, which remote clients do not cost.

## Peers

Each peer's whole process ran on one of the same CPUs, at 0.67 avatars per m² and 20 Hz, for 15 s after a warm-up. A peer passes with a p99 tick under 50 ms at 19.8 ticks a second.

| System | Passed | Failed | CPU per client-tick | Includes |
| --- | --- | --- | --- | --- |
| Colyseus 0.18, `StateView` | 400 | 500 | 70 µs | Nearest 100; 21 kB/s per client |
| Colyseus, hand-packed bytes | 800; 1,000 in one of two runs | 1,200 | 39 µs | Nearest 100 with no state synchronization; 14 kB/s |
| Minestom, manual viewers | 300 | 400 | 123 µs | Nearest 100; 49 kB/s |
| Throng, one region of 1,200 | p99 82 and 91 ms | | 54 µs on all five nodes; about 32 on the owner | Nearest 1,000 in two tiers, crowd summary, chat, trades, voice, five replicas with fsync, standby connections; 25 kB/s |

The peers have no durability, no second server and no end-to-end check. Throng is cheaper than their own state synchronization, and dearer than hand-packed messages.
It does not reach twice the best peer.

## The target's run

`steady-field.json --nodes 10 --scale 0.4 --node-capacity 3000 --server-cpus 0-9 --bot-cpus 10-31` ran twice at 8d2e5c1. Both sides saturated during the logins, and the bots fell up to 49 s behind.
The second run was void. The first was a `fail`, so it broke a safety rule, but the report had kept only twelve messages per promise, and the histories were deleted. Reports now list safety violations first.

Only P2 had used all twelve, in the first 36 ms of the final audit. So the hidden message was a P2 finding of that audit or of the end of the check: item conservation, or the effect of a rejected push. Reading found three ways in which the
checker reports a conserved item as lost or doubled, each only when bots are seconds behind at the end:

| False report | Fix |
| --- | --- |
| `ClockAlignment` shifts the history of a lagging process earlier, so an acceptance precedes its offer. If the offer is unanswered at the end, the payment was not left out | Payments are kept whatever the order |
| A client learns of a trade from its login's state, and its acceptance is unanswered at the end. That run had 650 logins in its last 18 s | The state's trades count like those of a reset |
| The input that ends a session at 4,096 unacknowledged ones was sent but not recorded | It is not sent |

`DurabilityTest` reproduces the first two. **Which of them, if any, that run hit cannot be proven.** Five further overloaded runs with the old checker, two of them of this command, did not repeat it, with bots up to 57 s behind.

## Default capacity

The default was 3,000, so a region split at 2,100 sessions, which no gateway thread can serve. It is now **1,200**:

- Regions split at 840 avatars and aim at 600, and entries into a hotspot stop at 1,020. The 60,000 field then takes 72 to 100 nodes.
- A gateway meets the goal at the full 1,200 in plaintext, so the normal 600 to 840 leave 40 to 100% of slack. With TLS it would saturate near 1,150 (extrapolated), so the slack is much smaller, and slower machines need 1,000 or less.
- After two failures, the lost sessions spread over up to 16 neighbours.
- A node that inherits a whole region while its own is full holds 1,680 until it splits. It is then late but correct.
- A node was 400 MB resident with 1,200 sessions, and 437 MB with TLS.

A node at that load needs two cores: the gateway thread takes two thirds of one, and compilation and the world thread must not queue behind it.
