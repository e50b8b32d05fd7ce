# A gateway's CPU beside its views

## Problem

A session thread took 24 to 28 µs per session-tick over UDP and 38 over TLS, and could not carry 2,100 UDP sessions at all. One profile of each transport:

| Part | UDP, 1,200 sessions | WebSocket, 600 |
| --- | --- | --- |
| Sending in the kernel; on loopback half of it is the receiver's input | 36% | 27% |
| Receiving in the kernel | 3% | 14% |
| Ciphers | 8% | 14% |
| Views | 22% | 19% |
| The rest: Netty, the protocol, inputs, voice and timeouts | 31% | 26% |

The rest has no hot spot. It is mostly the first read of each of about 30 objects per session, which leave the cache between ticks.

## Method

All figures are from a real gateway with one session thread, TLS and the dancers of `steady-field.json`, on five CPUs of a shared EPYC virtual machine. Successive runs differed by more
than most changes gain. So temporary switches chose the old or the new code at random, within one process: for each 100 or 200 ms, with the thread's CPU time regressed on them (standard error 0.13 to 0.18 µs), or for each batch, which was then timed.
The first method understates a gain when a tick's frames straddle a switch. One of its runs, on a late thread, showed under 0.2 µs for each UDP change.

## Two bugs

- Netty's `maxMessagesPerRead` counts datagrams, not calls of `recvmmsg`, so a cycle read 128 instead of 4,800. With 2,100 sessions the socket dropped 150,000 datagrams in a minute, and nearly all clients fell back
  to the WebSocket. After the fix, a saturated thread with 2,221 sessions dropped none, and 2,219 stayed on UDP.
- A local cluster rounded its session threads down, so five gateways on ten CPUs had five.

## Overload that fed itself

A gateway with 1,320 UDP sessions was confined to one CPU, which a busy loop shared for a while. The thread stayed seconds late after the loop had ended. Without frames it acknowledged inputs every 200 ms, but a
client checks its path after 170 ms, so every client pinged six times a second: 33% of the thread while the loop ran. Acknowledgements now follow each other by at most 160 ms, and count as progress, as the pongs did.

In one further run, with a shorter busy loop, WebSocket reads took under 2% of the late thread. It caught up 8 s after the loop, and then fell behind again: a late frame's views cost about three times as much per tick, and the acknowledgements take 14%.

## Changes

| Change | Gain in µs per session-tick | Cost |
| --- | --- | --- |
| Prefetch the connections of 32 datagrams before delivering them | 0.55, 0.56, 0.40, −0.07 (per batch) | A method in each class on the path |
| Prefetch the connections of 16 views before their frames | 0.17, 0.06, 0.36, 0.19 (per batch) | The same |
| Remember that a UDP session's WebSocket is writable | 0.18, 0.13, 0.15, 0.20 (per batch) | |
| Check for a planned redirect before reading the connection | 0.3 | |
| Read WebSockets past Netty's read loop, in prefetched batches | 1.9 of 32, of which prefetching is 1.4 | A wrapper around Netty's epoll handler |
| A node's three inlining limits | None; C2 took 7.2 s instead of 13.2 up to the first minute under load | Two gateways side by side: 0.2 µs over TLS and 0.8 over UDP, which C2's own time offset in those minutes |

## What failed

| Attempt | Result |
| --- | --- |
| A flat list of each connection's objects, so that all prefetches are independent | Prefetching fell from 5.7% to 3.4% of the thread, and delivery rose by as much. The list reaches only each object's first cache line |
| One `Cipher` per thread instead of two per connection | 0.2 µs faster in each direction, against the prototype's result. Rejected: the JDK expands a key with table lookups that depend on it, and any sender could repeat those at will |
| `sendmmsg` and `recvmmsg` through the FFM API | 0.54 and 0.27 µs. Not worth a second path beside Netty's, which faults and other platforms need. [session-path.md](session-path.md) reversed that |
| 8 or 128 datagrams per `sendmmsg`, instead of 32 | 0.2 µs slower, and no change |
| 4 ms between reads instead of 2 | 0.15 µs over UDP and 0.6 over TLS, for up to 2 ms of latency |

Reading no input until a tick's frames have left was only calculated. The inputs must still be read before the next batch, so it gains nothing at the load where p99 reaches its limit.

## Collector

Four gateways took 1,500 UDP sessions from each other in turn, for 6 s each after a warm-up round. All but ZGC had huge pages.

| Collector | Session thread, µs | Process, µs | Pauses, ms |
| --- | --- | --- | --- |
| ZGC (kept) | 25.4, 25.3, 25.9 | 27.5, 27.7, 27.8 | |
| Shenandoah | 24.2, 25.4; the bots were late in a third turn | 27.2, 28.6 | under 0.4 |
| Generational Shenandoah | 29.4, 26.6, 23.5 | 32.7, 29.9, 26.4 | under 0.4 |
| G1 | 22.0, 23.1, 24.3 | 23.7, 24.7, 26.5 | 24 to 88; with a young generation of 128 MB, 7 to 21 each second |

ZGC on a `tmpfs` with huge pages showed no gain (31.4, 32.1, 32.6 against 30.9, 32.9, 29.3), but the machine was overloaded then.

The thread allocates 3.6 kB per session-tick, over half of it inside the JDK's GCM. ZGC's threads take about 1 µs per session-tick for that.

## Roofline

Over UDP, the kernel and the ciphers take 11 of 24 µs, as in the prototype (9 to 12). Over TLS they take 21 of 38, and the prototype's bare loop 17 to 21.
