# The transport half of the session path

## Problem

A gateway took about 32 µs per session-tick, where its sockets need 6 to 11. Half of the rest lay between the socket and the view: Netty, the datagram protocol, AES-GCM, inputs,
timeouts and voice. That part allocated 4 kB per session-tick. The aim was half of 7b2b9d14's CPU time over UDP, and 65% over WebSockets. **Neither is reached**: over UDP a gateway needs about 80%, and over WebSockets as much as before.

## Result

`short-steady-field.json`, cut to 76 s, with 5,400 avatars, five nodes, two gateways, TLS and UDP. The servers had 10 CPUs of an otherwise idle EPYC virtual machine, whose host was shared.
The commits ran alternately. Figures are µs of CPU time per avatar-tick in seconds 56 to 72. cebebc92 also has the group streams, the cell subscriptions and the I/O threads.

| Commit | Gateways | Session threads | Their kernel time | Nodes | Worst-window p99, ms | Verdict | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7b2b9d14 | 46.5 | 32.4 | 11.2 | 17.3 | 3,729 | Void | 1,574 |
| cebebc92 | 25.2 | 22.7 | 9.5 | 10.6 | 83 | Void | 264 |
| 7b2b9d14 | 29.4 | 26.7 | 9.1 | 8.0 | 78 | Pass | 48 |
| cebebc92 | 23.8 | 21.4 | 8.9 | 9.2 | 73 | Void | 43 |
| 7b2b9d14 | 27.4 | 24.8 | 8.5 | 7.5 | 75 | Pass | 8 |
| cebebc92 | 27.3 | 24.3 | 10.4 | 11.5 | 103 | Fail | 164 |

Only the middle pair had equal conditions. In all three runs of cebebc92, some inputs took over 500 ms while the crowd logged in: 7,688, 65 and 435. The cause is not known.

Other loads, with both versions side by side on four CPUs of the Xeon below, 400 sessions on one thread each. The figures are the session thread's, from one run:

| Load | 7b2b9d14 | 3693cd68 | Ratio |
| --- | --- | --- | --- |
| Field, UDP | 26.8 | 19.6 | 0.73 |
| Towns, UDP | 24.6 | 17.7 | 0.72 |
| Field, WebSocket | 33.0 | 32.7 | 0.99 |
| Half of each group of 50 speaking, UDP; the CPUs were saturated, and p99 was 7 s | 47.8 | 34.3 | 0.72 |

So voice cost 1.75 times the plain field in that overloaded run. Before `UDP_SEGMENT`, 1,000 sessions that kept up took 31.5, which is 1.5 times the 21.0 of 1,500 without that voice.

## Method

A real gateway with TLS, five nodes and the dancers of `short-steady-field.json`, on a Xeon virtual machine that other builds and tests shared. Figures are µs per session-tick over 14 s.
Totals are thread CPU time. Parts come from async-profiler's samples, which add up to 4 to 7% less.

The machine's speed drifted by more than most steps gain, so a step's gain is that of its own parts, and the kernel and the views serve as controls. Each figure is one run.
Most runs missed deadlines while the crowd logged in, on both versions, so they measure only CPU time.

## Steps

1,500 sessions on two or three threads.

| Step | Parts | Before | After |
| --- | --- | --- | --- |
| One OpenSSL context per thread, which takes the key with each packet | Cipher | 2.6, 3.0 | 1.8 to 2.1 |
| The same, since a connection has no cipher objects | Prefetching connections | 1.6, 2.1 | 0.9 to 1.1 |
| Segments from a pool | Protocol, sending | 0.65, 0.64 | 0.9 to 1.1: **a loss** |
| `recvmmsg` and `sendmmsg` through the FFM API | Socket code outside the kernel | 2.0 | 0.5 to 0.7 |
| Check times in an array | Timeout sweep | 0.4 to 0.75 | 0.07 |
| Listeners read a log at frame time | Voice, with 3% speaking | 0.43 to 0.56 | 0.23, 0.36 |
| Fewer clock readings | Inputs | 1.0 to 1.3 | 0.83, 0.87 |
| `UDP_SEGMENT` for a client's consecutive datagrams | Kernel, sending, with heavy voice; not measured apart from `sendmmsg` | 11.8 | 8.2 |
| All | Session threads | 26.0, 28.6 | 21.0, 21.7 |
| All | Bytes allocated; the first figure is from an earlier profile on the EPYC | 4,250 | 200 |

The pool is slower than allocation, because a new object's memory is sequential and prefetched, while a pooled buffer is cold. It stays because it saves the collector 900 bytes per frame.
The remaining allocation is 75 bytes for an input's reader and records, 80 for selection, and voice.

**The cipher.** A packet of 20 bytes and one of 850, in a hot loop in C, with OpenSSL 3.0:

| Interface | Same key, ns | New key, ns |
| --- | --- | --- |
| EVP | 332 + 709 | 549 + 900 |
| The provider's functions (chosen, with a new key) | 212 + 495 | 372 + 643 |

A context per connection would save the 0.3 µs of the new key, but needs about 1 kB of cold memory per direction. In the gateway the cipher takes twice as long as in that loop, for a reason that was not found.

**CPU affinity.** 2,000 sessions on three threads and four CPUs. The affinity changed every 4 s within one run. The figures are the medians of 12 to 15 seconds each.

| Affinity | `build` p50, ms | `build` p99, ms | Thread CPU time |
| --- | --- | --- | --- |
| None | 5.5 | 19.1 | 17.5 to 18.5 |
| One CPU per session thread | 4.8 | 11.7 | 17.7 to 18.8 |
| The same, and all other threads on the fourth | 4.7 | 11.7 | 17.5 to 18.4 |

The end-to-end p99 did not improve (83 against 86 ms); the nodes and the bots shared four busy CPUs. The product gives each thread a share of all allowed CPUs instead of one CPU, so that
two gateways on a large machine do not choose the same few.

## Remaining cost

800 sessions on one thread, one run of each version in turn. The towns had 1,500 sessions on two threads, at 12 kbit/s.

| Part | 7b2b9d14 | Field | Towns |
| --- | --- | --- | --- |
| Kernel: sending, of which about 2 is the receiver's on loopback | 4.6 | 4.7 | 4.6 |
| Kernel: receiving, epoll and timers | 2.0 | 1.4 | 1.4 |
| Cipher | 2.5 | 1.9 | 1.4 |
| Socket code and event loop | 2.3 | 0.9 | 0.8 |
| Datagram protocol | 1.0 | 1.5 | 0.9 |
| Prefetching connections | 1.6 | 1.0 | 0.7 |
| Inputs, timeouts, voice and group chat | 1.9 | 1.3 | 1.2 |
| Views | 7.2 | 6.6 | 2.5 |
| Session thread, by its CPU time | 24.2 | 20.4 | 14.9 |
| Process | 27.1 | 22.6 | 17.4 |

Half of 24.2 would leave 4 µs beside the kernel and the cipher, and the field's views alone take 6.6. No method of the rest takes more than 0.3 µs.

Over WebSockets, 1,500 sessions took 30 µs: the kernel 10.5, the TLS engine 5.3, views 7.8, and Netty's pipeline and the frame codec 3.4. Prefetching a WebSocket's writer and engine then gained nothing measurable.

## What failed, and what was not built

| Attempt | Result |
| --- | --- |
| Dense columns for the mirror's heads and samples, and view loops without calls ([experiment](../experiments/dense-columns/README.md)) | `ViewBenchmark` with 1,500 views of 60,000 avatars, side by side: views 9.4 → 9.2, applying frames 5.7 → 6.3. The prototype had gained 1.3 |
| G1 with huge pages | 21.4 against 22.0, which is within the noise. It had gained 2 to 3 while the threads allocated |
| All of a connection's state in one `long[]` | Not built. Its objects are allocated together and prefetched by batch, so it could save only part of the 1.0 for prefetching |
| Reading no input while a tick's frames leave | Not built. It would shorten the burst by about a tenth, but only while the burst ends before the next input batch |
| `UDP_SEGMENT` on single datagrams too, so that the kernel copies them into pages instead of a zeroed 2 kB buffer | Toggled every 0.5 s with 1,500 sessions and no views: 11.8 against 11.7 µs at 850 bytes, and 11.0 against 10.8 at 200. Within the noise |
| Fewer wake-ups for inputs | Not built. In a gateway with 3,800 sessions, waiting and timers were under 3% of the session threads |

At 7df429f2, 600 sessions in groups of 50 took 19.8 µs on the session threads, and 27.9 with half of them speaking: 1.41 times as much. That is one void run each, on three busy CPUs.

A record layer of our own for WebSockets was [built and removed](tls-path.md#why-it-was-removed).

**What stands in the way over UDP.** In a profile of a gateway with 3,800 sessions on a machine of its own, at about 17 µs, the kernel took 46% of the session threads: `sendmmsg` 39%, of which 13 are the receiving bots' on loopback
and 4 the route lookup. The transport outside the kernel took about 22%: the cipher 6, cache misses on a connection's objects 7, and no other method over 1. One record per connection could save perhaps half of those misses (estimated), and was not built.

A late thread already sends the versions of several ticks in one frame. On the field that frame needs several datagrams, which `UDP_SEGMENT` now passes through the kernel together.

## Faults

300 avatars on three gateways, of which one at a time was partitioned, partitioned one way, delayed, paused and killed: no violation on either transport. The WebSocket run passed; the UDP run was void, since its bots fell behind.
One run of `flash-mob.json` over the lossy link (75 ms, 1%), with 8% steal, failed narrowly: its worst-window p99 was 175.1 ms against 175, and in the first 16 s one input took 583 ms and one login 1,135. It was not repeated, nor run on 7b2b9d14.

## A datagram's path through a gateway

| Step | Class | Does |
| --- | --- | --- |
| Read | `UdpSocket`, `MessageVector` | One `recvmmsg` for up to 32 datagrams |
| Route | `ReceiveBatch`, `DatagramServer` | Finds and prefetches the connections of the whole batch |
| Open | `DatagramEndpoint`, `PacketCipher` | Decrypts, applies the acknowledgement, and passes whole messages to `ClientChannel` |
| Reply | `DatagramEndpoint`, `SendWindow` | Cuts a frame into segments, which stay in buffers of the thread's pool until they are acknowledged |
| Write | `UdpSocket`, `MessageVector` | One `sendmmsg` for up to 32 datagrams. A client's consecutive datagrams pass through the kernel as one message (`UDP_SEGMENT`) |

The state for repair and path checks is created at its first use. Netty reads and writes instead on systems other than Linux, during an injected fault, and while the socket's send buffer is full.

## After the flat view path

[The same comparison](benchmark-history.md#a-steady-field-during-the-work-on-040) at 4e90122d gave 72% over UDP and 89% over WebSockets, and six passes of six. The late inputs during the logins had come with needless splits ([bots](bot-cold-start.md)).
