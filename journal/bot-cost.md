# What a bot costs

## Problem

The first real runs were void: 3,600 dancing bots saturated 4 cores and fell seconds behind, and never recovered. The goal
was 25 µs per bot-tick, so that 24,000 bots fit 22 cores.

All figures are from a 32-core AMD EPYC virtual machine that other work kept busy. A dependent load from DRAM took 190 to
330 ns there. The workload is `steady-field.json` at 1,200 to 1,500 bots in one process, against 7 real nodes on other cores.
CPU time is that of the whole bot process over 8 s of dancing.

## Roofline

A bot is touched three times per tick: for its input, its frame and its timer. A thread's bots hold hundreds of megabytes,
so each touch starts with cold caches, and the cost is the number of misses, not of instructions.

| Part | Share of the profile | Why |
| --- | --- | --- |
| Kernel | 26 to 33%, about 20 µs | On loopback the sender also runs the gateway's receive path and wakes it. A send alone is 12 to 13 µs |
| 190 entity updates, decoder and recorder | 30 to 40% | About 40 ns per cache line even when the misses overlap |
| Everything else | 30 to 35% | A flat profile: about a hundred first loads from Netty's, the client's and the recorder's objects |

The kernel alone nearly uses up the goal. **The goal is missed: a bot costs about 70 µs**, or 700 bots per saturated core. Plan
300 to 400, and read `worstWindowBotLagP99` in the report.

## Changes

Three alternating runs of three successive commits, in µs per bot-tick. The machine's load moved all three by more than
the changes did, so compare within a column.

| Commit | Change | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| e95e620 | Before | 89.4 | 96.4 | 87.4 |
| b1d00c8 | Direct writes to plain sockets; timers shared per millisecond, which halved the wake-ups (0.11 to 0.17 per bot-tick, then 0.08) | 81.7 | 90.7 | 86.4 |
| c5a1550 | The recorder's hot fields in one array; records encoded on the writer's thread | 74.6 | 90.6 | 84.9 |

The flat view decoder ([views.md](views.md)) and prefetching the compared versions followed. They were not timed
separately; single runs of both together gave 70.3, 70.4 and 72.6.

## Overload fed itself

A thread that fell behind did more work, so it stayed behind. Each cause was the top entry of a profile in turn.

- A client whose frame lay unread for 100 ms pinged three gateways, and then failed over. Pings were 11% of the profile.
  A client now subtracts its loop's read backlog from the silence.
- The recorder checked each silent or marked entity against its owner's session, four dependent misses each, 13% of the
  profile. The bot's own stall seemed to excuse those findings, so the check started from the excused time. That missed
  versions that arrive outdated, and was [reverted](check-review.md).
- A late swarm sent all missed inputs before it read any socket, and a loop read all sockets before it sent any input. They
  now alternate, 32 inputs and 24 sockets at a time. One wheel slot per turn was tried first and starved the inputs: with few
  bots per thread a slot holds only three, and the lag grew to 20 s.
- Late bots had to play every tick before they ended, so a void run gave a timeout and no report. They end by the clock.
- 500 bots per thread was too many for crowds that move. It is 150, up to the core count.

## Collectors

The wrong guess was that huge pages and compressed pointers would matter, which ZGC's heap does not get here.

| Collector, one run each | µs per bot-tick | Note |
| --- | --- | --- |
| ZGC | 81.6, later 70.4 | Kept. With spare cores the bots' lag had a p99 of 4 ms through its cycles |
| Generational Shenandoah with huge pages | 78.3, later 78.8 and 79.5 | The same lag of 4 ms, and 50% more memory |
| G1 with huge pages | 80.3 | Pauses of 25 to 90 ms |
| Parallel with huge pages | saturated | Pauses of 55 to 95 ms |

With no spare core, a ZGC cycle coincided with 100 to 180 ms of lag. That looked like the collector's fault until the run
was repeated without a build on the same cores.

At 3,500 bots per process on an otherwise idle machine, the bots stalled once in each of six runs, when the first minor cycle
began with 4.2 of 4.5 GB used. More threads absorbed the cycle, but one run still had three allocation stalls. A soft limit
of 60% of the heap now starts it sooner; that change has not been measured at this size.

Bots then used generational Shenandoah with huge pages and a heap that is touched at start. In a failover on a quiet machine it ended the void verdicts: 0.1% and 0.5% of the inputs were late,
against 1.4% and 1.0% with ZGC (one run of each with two commits; [mass-failover.md](mass-failover.md)). With a full field, ZGC's cycles came every 8 s and lasted 1 to 6 s.

That mode collapsed in every long run of a moving crowd. Its log showed why: the heap after a young cycle grew from 1.8 to 3.9 of 4 GB in 220 s, then came degenerated cycles of 0.6 to 0.8 s, and a full
collection that left 0.9 GB. So nothing leaked; view entries live for some seconds, are promoted, and old cycles did not keep up. The earlier guess, that the bots' threads were simply saturated, was wrong.
Bots now use Shenandoah's default mode. In `market-faults.json`, one run each, the collector's threads then took at most 0.4 cores instead of 1.6, and the bots' worst lag was 70 ms instead of 6.8 s.

Three smaller changes went in at the same time, and were not timed by themselves. Their shares of the profile before were:

| Change | Share |
| --- | --- |
| Targets are chosen by a scan of the view's rows, not of its objects | 3.7% of the time |
| A tier change moves a row once, not through a temporary block | 12% of the allocation |
| A speaker's chats are read only if it has spoken since the last comparison | 1.6% of the time |

## Warm-up

The compilers use a whole core for the first 15 to 20 s of a bot process. The heap is touched, the descriptor table grown
and the project's classes initialized before the start; these three were not timed separately.

With 5 cores for 1,685 bots of a compressed `field.json`, the bots' lag then had a p99 of at most 9 ms in every second, the
logins included. Disabling uncommon traps (`-XX:PerMethodTrapLimit=0`), against deoptimization when the crowd changes its
behaviour, gave the same lag and cost 72 µs against 63, in one run each. It was adopted later, for failovers.

The heap was at first touched only up to its initial size, which was not enough ([soak-lag.md](soak-lag.md)).

## Over TLS, with dedicated gateways

The goal was 40 µs. With 1,400 dancers on three threads, a bot cost 65 µs on a shared Xeon virtual machine, whose load average
was 30 to 90 in all runs below. Decoding and auditing views was 55% of the profile, and the kernel 14%.

Successive runs differed by more than any change, so the variants ran at the same time. "Real" is one process of about 350 bots per variant
against one cluster. "Replay" decodes and audits recorded frames of 700 bots, with all variants time-sliced on one core.

| Change | Method | µs per bot-tick before | After |
| --- | --- | --- | --- |
| [Direct TLS path](tls-path.md) | two clusters | 77.6, 75.0, 78.6 | 75.7, 68.9, 75.1 |
| `onUpdates`: one listener call per block, and a scan for silent avatars only when one can be overdue | real, still compiling | 77.3 | 66.4 |
| `onUpdates` alone | replay, heap not touched | 27.9, 28.2 | 23.6 to 24.8 |
| A reused fragment buffer and no list per latency probe, which were 44% of the allocation; no virtual field access | real | 61.5 | 60.4 |
| Uncommon traps allowed again | real | 66.4, 60.4, 57.7, 55.4 | 57.8, 53.0, 51.5, 51.7 |
| The same | replay | 27.7, 28.0 | 22.2, 22.6 |
| Unsampled second-tier entities skipped by a mask | replay | 22.2, 22.6 | 21.2, 21.6 |

**The goal of 40 µs was not reached on that machine.** With all changes, and with packed frames, the 1,400 dancers cost 47 µs against the first 65.
Each is one run, in which the bots fell behind because other work used their cores.

- Traps had been disabled for failovers, before the bots had a warm-up. After two of five nodes were killed, the next second cost 59 and 64 µs
  with traps, and 64 and 65 without (per 350 bots). The loss of a gateway was not tried.
- Without `AlwaysPreTouch`, equal replays gave 17 or 25 µs. The first guess was the compiler's inlining; with it, equal replays agreed within 2%.
- The serial collector, which has no read barrier, saved 4 to 9 µs without traps, but paused for 59 to 265 ms.

## A batch without a copy of its row

`UpdateBatch` copied each row into five fields, to save its getters a reference load and a bounds check. That was the wrong guess: the copy, with a
type test in every getter, took 40% of the decoder's time. The getters now read the row.

The variants of `ViewBenchmark` ran at the same time on the shared Xeon machine, with 1,200 dancing views and Shenandoah. Each range covers four rounds of one run.

| Variant | Decoder and listener, µs per client-tick |
| --- | --- |
| With the copy | 18.9 to 19.8 |
| With the copy, and a prefetch of the first tier's previous steps; not kept | 19.0 to 20.1 |
| With that prefetch, and without the copy | 11.0 to 11.7 |

## Heap size

In one run of 1,500 dancers, about 0.35 GB was live, the bots allocated about 25 MB/s, and a collection took 0.5 to 1.6 s. A collection's work depends on the live data,
so the heap now grows to 2 MB per bot where memory allows. For 3,500 bots that should nearly halve the number of collections. This is calculated, not measured.

## Profile over UDP

One run of f72f5d5 on the shared Xeon machine cost 46 µs per bot-tick, with the profiler sampling every millisecond. It had 1,800 dancers of a shortened
`steady-field.json` on three reserved cores, five nodes, one gateway and TLS. The profile covers 10 s. No change followed from it yet.

| Part | Share | µs per bot-tick |
| --- | --- | --- |
| Audit of the view and of acknowledgements | 25% | 11.6 |
| View decoder | 20% | 9.2 |
| System calls: `write` 12.6%, `recv` 3.4%, `epoll` 3.6% | 20% | 9.0 |
| Audit of each input, with latency and view sampling | 5% | 2.5 |
| AES-GCM in both directions, with its setup | 5% | 2.3 |
| Compilers 2.9%, history writer 1.3%, collector 0.7% | 5% | 2.3 |
| The client's timers | 3% | 1.3 |
| The rest: datagram protocol, Netty, voice and steering | 17% | 7.8 |

System calls and encryption take 11 µs, which is the floor with one socket per bot and these calls. A cost of 28 µs therefore needs the other 35 µs halved.
No method has more than 4% of the samples by itself. The two loops that prefetch rows and observations take only 5.6%, so smaller rows alone would gain little.

## Sockets, timers and the second tier

Two variants ran at the same time against one cluster, each with one thread and about 700 dancers, TLS, and the sampling of 24,000 avatars. The machine was
a shared EPYC with a load average of 30 to 45 on 32 CPUs. Figures are the bot thread's µs per bot-tick, in three 8 s windows of one run.
Other threads add 2 to 10. **The goals of 28 µs over UDP and 40 over WebSocket were not reached there.**

| Change | Before | After |
| --- | --- | --- |
| The UDP socket is registered with epoll, without a channel | 46.7, 44.8, 46.9 | 43.0, 42.9, 43.4 |
| A thread sleeps until a timer that is due within 1 ms, instead of waiting in epoll | 40.3, 37.6, 38.2 | 40.0, 37.4, 39.0 |
| The same with three threads; wake-ups per bot-tick fell from 0.27 to 0.16 | 45.3, 42.6, 45.3 | 43.4, 42.1, 43.5 |
| Together: polls at deadlines, second-tier updates audited in the batch, voice without boxing | 39.9, 37.9, 39.8 | 37.7, 36.8, 37.0 |
| 3dac82e against 4cc722b, which has all of these, over UDP | 50.4, 49.6, 49.8 | 44.2, 44.4, 44.6 |
| The same over WebSocket | 56.1, 56.5, 56.2 | 53.9, 53.8, 52.9 |
| Not kept: one loop touches a bot's 113 objects before each input and frame | 42.4, 41.0, 42.3 | 41.8, 40.4, 42.5 |

The sleep delays a frame by up to 1 ms. Prefetching the objects was the wrong guess: that loop took about 8% of the profile, and saved as much.

## Not tried

- Storing the versions around a change of owner by column. Every process that sees a handoff records them.
- Prefetching across the bots of a wheel slot.
- Auditing a batch by column. `ViewAudit.onUpdates` takes 15.8%, more than the 11.3% of decoding the same updates. It reads each field through the cursor.
- A count of the local first-tier avatars instead of a scan per latency probe (1.7%).

## A tenth of the views

At full size the bots were a third of the load, at 39 µs a tick, and the goal became 15. **It is missed: a bot costs 22 to 24 µs in a town and about 28 on the field.**

The figures are µs per bot-tick on a shared Xeon virtual machine, for one thread with 1,000 bots of a large scenario's shard, with TLS and UDP. Five nodes and a
gateway ran on other CPUs. Each figure is an 8 s window after the logins.

| Change | Load | Before | After | Note |
| --- | --- | --- | --- | --- |
| Nine groups in ten audit only their own avatar | Field; the bots' thread | 34.3 | 27.2, 26.5, 28.5, 28.4 | One run each. Only one window of the first was punctual |
| The same, on separate EPYC machines | The headliner; the process | 34 | 24 | Two runs of different commits and sizes, with the native cipher in the second at least |
| The decoder's fast loop runs to the end of a frame; bots without a view audit poll every eighth tick; the timer table mixes its keys | Town; the thread | 24.9, 23.6, 21.7, 19.7 | 24.5, 22.3, 19.6, 18.7 | Side by side; steal 0 to 7%. The three were not measured apart |
| The same, with the shards exchanged | | 25.1, 23.1, 22.1, 21.7 | 22.9, 22.1, 21.1, 20.8 | Steal 1 to 12% |
| Not kept: G1 with a pause goal of 5 ms | Town; the thread | 23.5, 23.4, 22.9, 20.5 | 20.7, 20.6, 20.9, 21.2 | Pauses of 15 to 54 ms every 11 s, which count as latency |
| Not kept: the parallel collector with a 32 MB young generation | Town; the thread | 24.0, 23.5, 21.5, 19.2 | 22.8, 21.5, 21.9, 20.8 | Pauses of 11 to 26 ms every 3 s |

The prototype's 11 µs was the wrong guide: it had no client library. What stands in the way is a flat profile of first loads. Of a town bot's thread:

| Part | Share |
| --- | --- |
| Kernel: sending 23%, receiving 5%, epoll and sleeping 5% | 33% |
| View decoder | 14% |
| Recorder and audits | 11% |
| AES-GCM | 7% |
| Datagram protocol, session, steering, Netty and timers; no class has over 3% | 35% |

A thread that was seconds behind, and so handled several frames per visit to a bot, took 18 µs on the field instead of 27. A login took about 2 ms of the thread with one gateway;
each standby connection adds a TLS handshake.

One large lever remains, and was not built: reading a socket only just before the bot's next input, with the kernel's timestamps. That touches a bot once a tick instead of twice and needs no epoll,
for an estimated 4 µs. But the library's stale timer would see frames up to 50 ms late, latency would end at a time at which the client did not yet have the effect, and gateways could tell such bots from the auditing ones.

## Latency samples when processes are divided by area

Only pairs within one process share a clock. Each stranger used to stand for one per process, which holds only if groups are dealt out at random. By area it would overweight the towns by the process count.

| Option | Outcome |
| --- | --- |
| An observer's own ratio of strangers to local strangers | Rejected: on the field most observers have no local stranger. Their pairs would be lost, or represented by group members, which share the observer's owner |
| Only auditing bots sample | Rejected: a machine has about six auditing groups on the field |
| Every bot samples from its client's view, and the observers of a 328 m cell pool the ratio | Chosen |

## One visit per tick, and no collection

At full size the bots' read backlog had a mean of 8 ms and a p99 of 138 ms, all of it counted as the cluster's latency. On machines with three CPUs for bots, each Shenandoah cycle raised the p99 to 400 to 700 ms.
The goal was 12 to 15 µs per bot-tick. **It is missed: the changes below save 10 to 15%.** They remove the stalls instead.

Figures are the thread's µs per bot-tick for 1,200 bots on one CPU of a shared EPYC virtual machine, with TLS, UDP and the sampling of 460,000 avatars. Each is two 5 s windows of one run,
at a load average of 16 to 60. Equal runs differed by about 2 µs.

| Change | Field | Town |
| --- | --- | --- |
| Before | 32.2, 30.9 | 25.6, 24.8 |
| A slot's bots run in stages: read all sockets, decode, create inputs, send. No epoll, and timers only for deadlines before the next visit | 28.7, 29.6; 26.5, 27.5 in a second run | |
| Also prefetching across a slot's bots | 27.2, 26.5 | 22.7, 22.5, with 14% steal |
| Not kept: 10 slots instead of 50, to reuse cached code | 32.3, 33.7 | |

| Part of the field's profile, which adds about 15% | µs |
| --- | --- |
| Kernel: `send`, which runs the gateway's receive path too; `recvmmsg` | 5.4; 4.0 |
| AES-GCM | 1.3 |
| Loading a view's rows; applying steps and samples | 2.2; 2.8 |
| Prefetching the other objects | 2.3 |
| Own avatar, events, audits, voice, inputs, timers and the datagram protocol; no method has over 0.5 | About 12 |

**Prefetching was again the wrong guide.** It costs about what it saves. On that machine a dependent load takes 270 ns, an independent one still 22 ns, and a line of a sequential 4 kB 7 ns. So a bot's 80 objects
and 144 lines of rows need 2.8 µs however they are loaded. With the kernel and the cipher, the floor of a bot that decodes a full view is about 16 µs there.

| Not built | Reason |
| --- | --- |
| Skipping the second tier's poses in bots without a view audit | An estimated 2 µs on the field, but those bots would no longer decode every frame |
| A second, flat client for bots | An estimated 5 µs, but it copies the session's, the datagram protocol's and the decoder's rules |

### Arrival times

A frame counts from its `SO_TIMESTAMPNS`, plus 0.2 ms and the measured time from its delivery to the end of its decoding. The client's timers read the socket before they judge a silence or mark a view.
All bots do this, so a gateway cannot tell the auditing ones apart. A late thread replays frames at their arrival times, so it no longer marks and unmarks every first tier, and it sends up to ten overdue inputs in one datagram.

In the simulator, 18 seeds of `RECOVERY` ran with and without polling, and all passed. The polled p50 was 0.3 ms higher on average, and the p99 0.1 ms. The recovery p99 was 23 ms higher on average and 55 ms at most,
probably because a gateway's reports wait for the next read. Runs with a round trip, or with up to 1,000 avatars, therefore keep epoll.

### Heap

| Change | Bytes per bot-tick |
| --- | --- |
| Before | 496 |
| The crowd summary's array is reused | −105 |
| A message is decoded without a copy; a voice frame is read without a buffer; a single event needs no growable list | −37; −24; −25 |
| After | 303 |

That is 8 GB for 3,200 bots and 420 s, so `HeapPlan` sizes the young generation of the parallel collector to hold a whole run. Touching it takes about 3 CPU-seconds per GB, while the warm-up's cluster starts.
The absence of read barriers gave no measurable gain. If the estimate is too low, one collection stops the bots, and `usage.gcPause` shows it.

The first estimate counted only the bots, and a run of 900 filled its heap in 40 s. Starting a latency probe allocated 4.8 kB of boxed identifiers and lists, 5,000 times a second in a run of any size.
It now tests a bit per avatar, and the estimate includes the samples.

### Late threads

At full size a bot took 22 µs per tick, and no collection ran. On machines that lost a CPU or more to their host, the threads' user time rose from 0.9 CPUs to as much as 1.46, and C2 took 0.1 to 0.35.
Probably, the late frames ran code that the warm-up had never reached, and their several versions and stale marks cost a listener call per entity.

Bots without a view audit now get no such call (`observesOtherEntities`), and the warm-up stalls the bots and pauses every node. **The gain of these two changes is not measured.**

Sending all overdue inputs before reading any socket was not built. After a stall of 200 ms it would save a calculated 20 ms, but those inputs would acknowledge no frame, and the audits would run on an unread view.

With polled sockets in the simulator, all eight planted bugs that were tried ended their runs, five of them in the bots' own code.

## The bots' resources in 0.4.0

| | |
| --- | --- |
| Processes | At most 4,000 bots each, and fewer under a low `ulimit -n`. `THRONG_BOT_JAVA_OPTIONS` adds JVM options |
| CPUs | One per 1,000 bots. The summary shows the bots' own lag |
| Memory | From 700 bots on, a process avoids all garbage collection if that takes under 60% of the memory: 4.6 MB per bot for `headliner.json`. Otherwise 1 to 2 MB per bot, and collections can delay inputs |

Bots warm up for 10 to 20 s. From 700 per process on, they take 40 to 70 s, against a temporary cluster that needs 2.5 GB and may use any CPU.
The cluster under test gets only up to 400 connections per process, with an expired token.

With `--shard-weights`, a bot in a crowd counts up to 1.4 times.

### A stall left slots late for minutes

In `drift.json` at scale 1, single machines had a p99 of 113 to 121 ms for up to two minutes, without steal and with every server stage normal. Their histograms had a band of phases that was exactly one tick late,
and the bots' lag had a p99 of 49 ms. The first guesses were a standing queue behind the movement budget, and a collapsed congestion window.

The cause was the timing wheel. A late slot plays all its overdue ticks, so after a stall of 75 ms some slots were one tick ahead of those that follow them. The wheel visited the slots in a circle and waited for each,
so the following slots stayed up to 49 ms late until another stall. That is below the 50 ms that make a run void, and it counted as the cluster's latency. The wheel now takes the slot that is due first.
Every run with polled bots had this fault, so their shares of samples over 100 ms are too high by an unknown amount.
