# A session thread's wake-ups, pages and cheers

## Problem

Gateways needed 72% of 7b2b9d14's CPU time over UDP and 89% over WebSockets, where the aims were 50 and 65%. A cheer cost 1.8 to 1.9 times the plain crowd.
The plan was one flat record for each session. The measurements below show that it could not have reached the aims, and found four other costs.

## Method

Two real gateways with one session thread and 700 dancers each ran side by side in one field, and swapped their CPUs every second. The clients were a minimal program on the Java client's transport.
The EPYC virtual machine had a load average of 60 to 105 on 32 CPUs, and up to 3% steal. Figures are µs of thread CPU time per session-tick. Two equal builds' kernel times differ by up to 0.5.

## The limit

[A C loop](../experiments/socket-limit/README.md) that only moves the bytes of 700 sessions, on the same CPUs, three runs each:

| Sockets | µs per session-tick | The gateway's session thread |
| --- | --- | --- |
| UDP, a read every 2 ms | 6.9; 6.5; 7.6 | 16.3 to 17.7 before |
| UDP, every 6 ms | 6.4; 5.6; 6.9 | 15.5 to 16.1 after, which is **2.5 times the limit** |
| The same on an IPv4 socket instead of a dual-stack one | 6.4; 6.3; 6.8 | Not built: no gain |
| And without IP identifiers (`IP_PMTUDISC_PROBE`) | 6.5; 6.2; 6.8 | Not built: no gain |
| TCP with level-triggered epoll | 11.8; 12.6; 12.7 | 25.7 before, with 600 sessions and smaller frames: 2.1 times |
| Edge-triggered | 10.7; 11.6; 12.2 | Not built: Netty's reads assume a level |
| io_uring, without Netty | 11.1; 10.8; 11.7 | Not built: 1.2 µs is under 5% of the thread, for a second socket path |

The packets are already minimal. At full size a session-tick has 1.0 datagrams in, 1.03 frames and 1.08 datagrams out. Over TCP the kernel adds a separate acknowledgement for some inputs, which takes 4.8% of the thread.
Its delayed acknowledgement waits 40 ms, and a tick lasts 50.

## Changes

| Change | Its own effect |
| --- | --- |
| The heap on huge pages | 16.6 → 16.1, and 18.7 → 17.5 while profiled. The kernel's share was equal, and the rest fell by 10% |
| Reads every 6 ms, and 2.5 and 0.5 ms before an input batch, instead of every 2 ms | Waiting: 1.06 → 0.79 |
| That and the encoder's loop below | 18.35 → 17.69, the medians of seven rounds of 4 s |
| All three | 17.68 → 16.12 in the same way |

**Huge pages.** ZGC's heap is shared memory. It gets huge pages only if both the system and a JVM option allow them, and the full-size runs had set only the first. A server now asks with `MADV_COLLAPSE` during its warm-up,
which needs neither. That takes 1.5 to 2.4 s of CPU time for 768 MiB. A heap that grows later keeps small pages for the addition.

**Reads.** A wake-up takes about 25 µs here. An input is not needed before its batch leaves, so `ReadSchedule` takes that time from the batcher. The last read used to precede the batch by 0 to 2 ms, and now does by 0.5.
Other messages wait up to 6 ms instead of 2. A longer interval would save 0.3 µs more (estimated), but delay repairs, and could raise a local client's measured round trip to the 10 ms from which it gets parity.
While frames are due, the thread also no longer returns to epoll after each slice. A wake-up that arrived during a cycle used to be lost until the following sleep had ended.

## A cheer

Views had explained only 4.5 of a cheer's extra 17 µs. Without group chat, the cheer cost 21.4 against about 16 here.

| Cause | Change |
| --- | --- |
| Each group chat was a datagram of its own to every member: two chats a second from each speaker | A thread sends up to 1,000 a second that way. The others wait for their client's next frame |
| Each entry with an event left the encoder's loop and flushed its bits: 55 ns for each of 60 entries | The mirror stores events as bit fields, and the loop computes their padding |
| An own action took the view off the fast path, for half of all frames | The fast path writes an own version whose private events are only results |

Sending every group chat with the next frame failed `GroupStreamTest`: a chat commits just after a tick's frames have left, so it took up to 104 ms instead of under 100.

## Why there is no flat record

An input touches about 31 cache lines on 7 pages, and a frame about as many. A [model](../experiments/socket-limit/README.md) of such visits, in two runs:

| Layout | ns per visit |
| --- | --- |
| 8 groups of 3 lines, small pages | 542; 726 |
| The same on huge pages | 422; 510 |
| 4 groups of 3 lines, as with one object for each layer | 223; 279 |
| A dense table with 7 lines for each session | 71; 80 |

The gateway's prefetch loops take 0.85 µs for an input, and 0.45 for a frame's session and connection. Scaled by the model, merged objects would save 0.6 µs and a dense table 1.1, which is 7% of the thread (extrapolated).
The aim needed about 4 more. The table would replace the fields of 14 classes by offsets, and a stale index into it could reuse another connection's nonce. It was not built.

## What failed

| Attempt | Result |
| --- | --- |
| Prefetching one level of references at a time, in 4 and 5 short loops ([patch](../experiments/socket-limit/README.md)) | 15.47 against 15.38, and both prefetch parts equal. The number of misses is the limit, not their order |
| C2's default inlining limits | 16.6 against 16.2, for 3.5 times the compiler's time in that minute |
| Huge pages for BoringSSL's state (`glibc.malloc.hugetlb=1`) | TLS 6.9 against 6.6, on saturated CPUs |
| Netty's caching key manager | A handshake took 1.3 ms with and without it, and a connection 0.7 kB less, which is within the noise |

## Whole clusters

On a 32-CPU EPYC virtual machine whose host was shared. [The comparison with 7b2b9d14](benchmark-history.md#a-steady-field-during-the-work-on-040) at 431ee610 gave 68% over UDP and 91% over WebSockets in its one round without steal.
At 4e90122d, with ten server CPUs instead of seven and one transport at a time, it had given 72 and 89%. **So neither aim is reached, and WebSockets show no gain.** These changes were not timed side by side over WebSockets.

`benchmarks/session-costs.json` with six server CPUs, in three runs that were void:

| Session threads | Plain crowd | Cheer | Objects | Towns |
| --- | --- | --- | --- | --- |
| µs per session-tick | 23.0; 18.5; 22.0 | 30.0; 27.1; 30.1 | 27.9; 25.7; 26.6 | 14.5; 12.0; 12.4 |
| Ratio | | 1.31; 1.47; 1.37 | 1.21; 1.39; 1.21 | 0.63; 0.65; 0.56 |

The nodes' cost in the cheer was 35 to 41 µs against 19 to 25, of which C2 took 10. Each run's worst window had a p99 of over a second.

`steady-field.json` with 15,000 avatars and two gateways on ten CPUs. The runs of 7a43578f were cut to 80 s. CPU time and steal are of seconds 62 to 78.

| Commit | Verdict | Avatars admitted | Worst-window p99, ms | Gateways, µs | Steal, % |
| --- | --- | --- | --- | --- | --- |
| 7a43578f | Void | 3,388 | 327 | 40.9 | 48 |
| aa2e1922 | Void | 7,198 | 82 | 25.4 | 7; about 45 during the logins |
| 7a43578f | Fail | 14,132 | 171 | 20.2 | 0.1 |
| aa2e1922 | Fail | 13,152 | 118 | 21.3 | 0.6 |
| 7a43578f | Fail | 15,000 | 194 | 21.3 | 2.0 |
| aa2e1922 | Fail | 15,000 | 182 | 21.9 | 3.3 |

These show no gain in CPU time either; a late thread sends fewer frames, which hides its cost. With 1,875 sessions a thread is about 80% busy, and `build` has a p99 of 35 to 40 ms at best, for a total of 86 to 89 ms.
With 3% steal the total is 160 to 190 ms. Every run also misses the input deadline in seconds 10 to 30, when handshakes, compilers and the first split fill the ten CPUs. The earlier collapse to 3 s in the steady phase did not recur, and its cause remains unknown.

Loading a batch's heads in a loop without branches is in these builds, but **its gain is not measured**. At full size the first tier's loop took about 30 ns an entry (estimated from a profile), against about 5 in a small field.

## What remains

One profile of each transport. The profiler adds about a tenth.

| Part | UDP, after | WebSocket, before |
| --- | --- | --- |
| Sending in the kernel; a third to a half of it is the receiver's on loopback | 43% | 33% |
| Receiving in the kernel | 9% | 10% |
| Waiting and epoll | 4% | 9% |
| Cipher, or the TLS engine | 7% | 17% |
| Selection | 8% | 4% |
| Frames | 8% | 8% |
| Prefetching | 9% | 7% |
| Inputs, the protocol and Netty | 12% | 12% |

At half of 7b2b9d14's cost, the kernel and the cipher would leave about 3 µs for everything else, which a field's views alone take. So the aim over UDP needs a cheaper kernel path, such as AF_XDP, which needs privileges.

**Memory.** Two gateways mirrored one field, with 1,200 and 200 of its sessions. They differed by 25.6 kB of heap and 10.5 kB of native memory for each session, so **36 kB against the aim of 32**.
The view's lists take 14 kB, and unacknowledged and pooled segments 3. The native part is presumably the WebSocket's TLS state. A view in a town is about 8 kB smaller. The kernel's sockets are not included.
