# WebSockets in stages, and what remains of a session-tick

## Problem

Gateways needed 91% of 7b2b9d14's CPU time over WebSockets and 68% over UDP, where the aims were 65 and 50%. A session took 36 kB, where the aim was 32. **None of the three aims is reached.**

The profiles show no avoidable system call. A session-tick has one `recv` and one `send`, and waiting is 5% of the thread. But a thread ran the views' code, the TLS engine and the kernel's TCP path in turn for every frame,
and an input passed through five objects of Netty's pipeline.

## Method

Temporary switches chose the old or the new code at random every 200 ms, within each gateway, and the session threads' CPU time was regressed on them. The load was `short-steady-field.json` with 5,400 avatars, TLS,
and two gateways with three session threads each, on a 32-CPU EPYC virtual machine. Figures are µs per session-tick.

The first of three runs had no steal. The others had 18 to 30% and admitted only 62 to 86% of the avatars, so the column for all three understates the effects by up to a fifth.
A frame that straddles a switch lowers them too.

## Changes

No change alters a frame's bytes or the schedule of frames.

| Change | WebSocket: first run (± 0.11); all three (± 0.08) | UDP: first run (± 0.09); all three (± 0.06) |
| --- | --- | --- |
| Build up to 32 frames, then encrypt all, then send all (`WriteBatch`) | **−1.30; −1.26** | |
| Pass records to the engine without its own arrays | −0.29; −0.19 | |
| Pass input from the socket to the engine and the decoder without the pipeline | −0.21; −0.12 | |
| Make a socket edge-triggered once a read has emptied it | −0.20; −0.20 | |
| Read up to 32 sockets, then deliver all | −0.06; −0.13 | |
| Copy second-tier samples with a branch instead of masks | −0.30; −0.14 | +0.09; −0.03 |
| No separate pass that prefetches a first tier's heads | 0.00; −0.02 | −0.17; −0.14 |

**Stages.** The batch does the same work as before, in another order. The likely cause of its gain is the instruction cache and the branch predictor; the machine has no hardware counters to confirm that.
A frame waits for at most 31 others, as a datagram does. Writes outside a cycle, and a close frame, leave at once.

The same switch gained only 0.5 ± 0.26 in a test program without views, and nothing in its first run. There the staged reads gained 0.56 ± 0.26, which real gateways did not confirm.

**Edges.** Epoll polls a level-triggered socket again after each report, in vain. Netty's own reads need a level, so the socket returns to one before any event that Netty handles, and after a read that has filled the buffer.

**Samples.** The loop without branches was meant to overlap its cache misses, but speculation does that too. In `ViewBenchmark`, switched for each tick, the branch saved 0.08 ± 0.03 of 5.0 µs in a field of 5,400,
and 0.29 ± 0.08 of 6.5 with 970 views in a field of 60,000. It made no measurable difference to towns, walkers, late views or a split. The pass over the heads cost 0.18 ± 0.03 and 0.06 ± 0.08 there. Neither change was timed at full size.

**Memory.** These two bring a session from 36 to **33 kB** (calculated; a whole gateway was not measured again).

| Change | Before, bytes | After |
| --- | --- | --- |
| A view's lists grow by a sixteenth from 128 entries, instead of a quarter from 144. The view, after 34 s of walking | 15,800 | 14,692 |
| BoringSSL's buffer for control records has 256 bytes instead of 2,048. A connection's native memory | 6,101 | 4,307 |

The second tier's 1,075 entries alone take 8.6 kB. Entries of four bytes would reach the aim, but leave eight bits for the client's version, which a slow client can outrun. That was not built.

## What failed

| Attempt | Result |
| --- | --- |
| Loading BoringSSL's state for a batch, by one short native call for each connection | +0.45; +0.23. The calls' misses do not overlap |
| `-XX:+UseSystemMemoryBarrier`, which removes the fence from each native call | 25.6 against 26.2, and 24.7 against 24.5 in a second pair, in the test program |
| CUBIC instead of the machine's BBR | 13.1 and 13.2 against 13.0 and 13.0 in the C loop |
| A loop without calls for a first tier's plain steps ([patch](../experiments/socket-limit/README.md)) | −0.04 to −0.31 on the field. But a cheer's views took 20.9 and 24.4 against 18.7 and 20.5, side by side on one loaded CPU. A cheer is the peak, so it is left out |
| Reads every 12 ms instead of 6 | −0.13 to −0.25. Not worth later repairs |
| 32 views in a batch instead of 16 | +0.09; +0.04 |

## Result

`short-steady-field.json` with 5,400 avatars, TLS, five nodes and two gateways on seven CPUs. The commits ran alternately, with both transports at once, and at most 0.1% steal. Figures are µs per avatar-tick in seconds 48 to 62.
Each run was stopped there, **so none has a verdict**. All had admitted everybody, and had counted no violation so far.

| | 7b2b9d14 | 309f8fd8 | Ratio of the medians; of each round; aim |
| --- | --- | --- | --- |
| Gateways over WebSockets | 38.1; 36.4; 35.8 | 30.3; 32.2; 30.7 | **84%**; 79, 88, 86%; 65% |
| Gateways over UDP | 29.4; 28.5; 27.2 | 18.4; 20.2; 17.7 | **65%**; 63, 71, 65%; 50% |
| All servers, WebSockets | 46.1; 44.0; 43.1 | 37.0; 39.4; 37.6 | 85% |
| All servers, UDP | 37.8; 36.1; 34.4 | 24.9; 27.4; 24.1 | 69% |
| Highest p99 of a progress line, ms: WebSockets | 120; 102; 96 | 85; 87; 86 | |
| The same over UDP | 97; 119; 88 | 72; 73; 70 | |

Over UDP, the earlier 68% lies within the rounds' range, so this comparison shows no further gain there.

## Five server CPUs, and the peer

`steady-field.json` over UDP with TLS, five nodes of capacity 8,000 and **one gateway**, so without a reserve. The servers had five CPUs. The first row is of 351d03f9, on a machine that was otherwise lightly loaded.
The others lacked two of the changes above, and ran three clusters at once on another machine.

| Scale; avatars offered | Verdict | Worst-window p99, ms | Gateway; nodes, µs | Steal, % |
| --- | --- | --- | --- | --- |
| **0.075; 4,500** | **Pass** | 89 | 19.1; 8.5 | 0.1 |
| 0.075 | Void; fail. Both had late inputs and refusals | 222; 162 | 18.1; 7.3 and 19.6; 8.6 | 1.9; 5.8 |
| 0.055; 3,300 | Fail; pass | 161; 98 | 19.4; 9.7 and 19.9; 10.2 | 3.6; 6.5 |
| 0.095; 5,700 | None: these runs, and all of a third round, exceeded their limit of 240 s | | | |

So 900 avatars a core have passed once, where the aim is 2,400. That is a lower bound: no larger scale ran on a quiet machine.

Colyseus 0.18 with hand-packed messages ran beside these on one CPU, for 15 s each. It has neither TLS nor durability, and shows 100 neighbours instead of 1,000. Its p99 is the duration of a tick, and not comparable with Throng's.

| Avatars | Beside the first row: ticks a second; p99, ms; µs per avatar-tick | Beside the others: ticks a second; p99, ms |
| --- | --- | --- |
| 800 | 20.0; 30; 41 | 20.0, 19.9, 19.5; 50, 53, 67 |
| 1,200 | 20.0; 32; 35 | 19.9, 20.0, 18.4; 64, 47, 95 |
| 1,400 | 19.5; 38; 35 | |
| 1,600 | | 16.8, 17.7; 48, 46. The third run lost its clients |

**The peer carries 1,200 avatars a core, and Throng 900**, although Throng takes less CPU time: 27.6 µs against 35. The peer may fill 85% of its CPU, while Throng's servers used half of theirs, with 11 ms left to the latency goal.

## What remains

Shares of the session threads, from one profile each before these changes. The WebSocket's is of a run with 25% steal. The other is of a gateway on its own machine, with 2,900 field sessions and a mirror of 150,000.

| Part | WebSocket | UDP at full size |
| --- | --- | --- |
| Sending in the kernel | 36% | 30% |
| Receiving in the kernel, with its acknowledgements | 9% | 4% |
| Of those two, the receivers' work on loopback | 19% | 9% |
| Waiting and epoll | 4% | 3% |
| The TLS engine, or the cipher | 16% | 7% |
| Frames | 13% | 24% |
| Selection | 6% | 11% |
| Prefetching | 5% | 9% |
| Inputs, the protocol, Netty and the rest | 11% | 13% |

- **WebSockets.** Of a session thread's 30 µs, the kernel takes 15, the engine 5 and the views 5.5. That is 25.5 µs without any protocol, and 65% of 7b2b9d14 is about 24 for the whole process.
  The engine's time is mostly cache misses on opaque native state. Only [an own record layer](tls-path.md#why-it-was-removed) has avoided them. This kernel has no TLS offload.
- **UDP.** Half of 7b2b9d14 is about 15 µs. The kernel takes 7 to 9, the cipher 1.3, a field's views 4 to 6 and the other threads 1.8, which is 14 to 18 without any protocol.
- **15 µs for all servers.** Nodes take 5 µs at full size, which leaves the gateways 10, and their kernel time alone is 9. So that aim needs a path around the kernel's sockets, and views at a fraction of their cost.
  Outside the kernel, no method takes more than 5.5% of a session thread.
