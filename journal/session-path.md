# The transport half of the session path

## Problem

A gateway took about 32 µs per session-tick, where its sockets need 6 to 11. Half of the rest lay between the socket and the view: Netty, the datagram protocol, AES-GCM, inputs,
timeouts and voice. That part allocated 4 kB per session-tick. The aim was half of 7b2b9d14's CPU time over UDP, and 65% over WebSockets. **Neither is reached**: over UDP the session threads need about 80%.

## Method

A real gateway with TLS, five nodes and the dancers of `short-steady-field.json`, on a Xeon virtual machine that other builds and tests shared. Figures are µs per session-tick over 14 s.
Totals are thread CPU time. Parts come from async-profiler's samples, which add up to 4 to 7% less.

The machine's speed drifted by more than most steps gain, so a step's gain is that of its own parts, and the kernel and the views serve as controls. Each figure is one run.
Most runs missed deadlines while the crowd logged in, on both versions, so they measure only CPU time. Runs whose bots did not keep up in the measured 14 s were discarded.

## Steps

1,500 sessions on two or three threads.

| Step | Parts | Before | After |
| --- | --- | --- | --- |
| One OpenSSL context per thread, which takes the key with each packet | Cipher | 2.6, 3.0 | 1.8 to 2.1 |
| The same, since a connection has no cipher objects | Prefetching connections | 1.6, 2.1 | 0.9 to 1.1 |
| Segments from a pool | Protocol, sending | 0.65, 0.64 | 0.9 to 1.1: **a loss** |
| `recvmmsg` and `sendmmsg` through the FFM API | Netty, and its JNI code | 2.0 + 0.9 | 0.5 to 0.7 |
| Check times in an array | Timeout sweep | 0.4 to 0.75 | 0.07 |
| Listeners read a log at frame time | Voice, with 3% speaking | 0.43 to 0.56 | 0.23, 0.36 |
| Fewer clock readings | Inputs | 1.0 to 1.3 | 0.83, 0.87 |
| `UDP_SEGMENT` for a client's consecutive datagrams | | Not measured by itself | |
| All | Session threads | 26.0, 28.6 | 21.0, 21.7 |
| All | Bytes allocated | 4,250 | 200 |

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

Over WebSockets, 1,500 sessions took 30 µs: the kernel 10.5, the TLS engine 5.3, views 7.8, and Netty's pipeline and the frame codec 3.4. That was before a WebSocket's writer and engine were prefetched.

## What failed, and what was not built

| Attempt | Result |
| --- | --- |
| Dense columns for the mirror's heads and samples, and view loops without calls ([experiment](../experiments/dense-columns/README.md)) | `ViewBenchmark` with 1,500 views of 60,000 avatars, side by side: views 9.4 → 9.2, applying frames 5.7 → 6.3. The prototype had gained 1.3 |
| G1 with huge pages | 21.4 against 22.0, which is within the noise. It had gained 2 to 3 while the threads allocated |
| All of a connection's state in one `long[]` | Not built. Its objects are allocated together and prefetched by batch, so it could save only part of the 1.0 for prefetching |
| Reading no input while a tick's frames leave | Not built. It would shorten the burst by about a tenth, but only while the burst ends before the next input batch |
| A TLS 1.3 record layer over the thread's OpenSSL context | Not built. It would save an estimated 4 µs over WebSockets, but needs the engine's traffic secrets, key updates and alerts in our own code |

A late thread already sends the versions of several ticks in one frame. On the field that frame needs several datagrams, which `UDP_SEGMENT` now passes through the kernel together.
