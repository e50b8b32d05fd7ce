# A node's threads and sockets

## Problem

The world and the gateway are components that do no I/O. Something must read sockets, run timers and flush for them.

At first each component owned its sockets, on one-way connections. That saved four wake-ups per commit and a tie-break between simultaneous opens,
and no alternative was built. The run with 460,000 avatars showed what it cost:

| Observation | Cause |
| --- | --- |
| World threads were 68% busy, where simulating should take 19% | Each encrypted and sent 60 MB/s, in 13,000 packets |
| 86% of inputs missed their tick | The gateway's thread that sent them also applied every frame |
| 717 elections, and up to 26,000 forwarded probes a second, without a fault | Heartbeats and link acknowledgements waited for the tick |
| Commits had a p99 of 22 to 26 ms with fsyncs of 11 to 14, on nodes that were 30% busy | Two fsyncs in sequence, and answers that waited for the follower's own tick |

## I/O threads

Two threads own a node's peer sockets: `node-io` those between worlds, and `stream-io` those with a gateway at either end. A field's leader encrypts
frames for a hundred gateways just when other leaders wait for its acknowledgements, so one thread would put the first in front of the second.

| Option | Assessment |
| --- | --- |
| **One router per component under a lock, and a port per thread** | Chosen. The lock covers a sequence number and a queued reference. The port tells which thread accepts, so no socket changes threads |
| A router per I/O thread | A relayed packet arrives on one thread for a link of the other, and the choice of relays needs all links |
| The router on one I/O thread, which passes packets to the other | A further wake-up for every frame and input |
| Any number of threads, by peer | An accepted socket would move in the middle of a TLS stream. Two threads carry more than one world thread produces |

Only the first was built.

**Connections carry both directions.** Packets wait for the accepting side's handshake, so the loser of a simultaneous open has carried none, and
nothing is resent. That costs a round trip per connection. Sending at once and resending after the tie-break was rejected, since a relay keeps nothing to resend.

## Input batches

The batcher runs on the gateway's I/O thread, from a copy of the regions' clocks that stays valid while the mirror is late.

The fixed leads of 18 and 3 ms sent two batches per region and tick, and the second missed whenever the transit varied by 3 ms. The leads now come from measured delays.

| Option | Assessment |
| --- | --- |
| **A send time and a jitter report in each link header** | Chosen: 6 bytes per message, measured on the I/O threads |
| The leader answers each batch with its arrival time | A message per batch, timed on the world thread, whose own tick inflates the delay of exactly the late batches |
| Always one batch | On a link with rare long delays, every input would pay the longest one |

A first draft recomputed each region's time at every wake-up. With one batch per tick, a clock correction just before that time would have skipped the batch, so the time is now fixed a tick ahead.

The first version also sent a single batch where the delay was out of range. It then arrives at any phase, and the simulated recovery from two slow servers rose from a mean of 409 to 430 ms.
With two batches there it is 415, and 411 with the old leads. One seed in twelve now reaches 500 ms, in the second in which sessions leave the slow gateway; the last release had none in 30.
With the old leads such a seed appears only with later changes, such as cell subscriptions. Its cause was not found.

## Replication and liveness

Raft stays on the world thread, and the I/O thread does its steady state whenever the host's lock is free.

| Option | Assessment |
| --- | --- |
| **The I/O thread handles appends, acknowledgements and late heartbeats under a shared lock** | Chosen. One mechanism serves the commit's tail and liveness, and the heartbeats take the path of the entries, so a broken link is detected as before |
| Datagrams from a liveness thread, which extend the timeout to 1 s | A prototype had no false election, but took over 1 s for a hung world thread or a broken TCP link |
| All of Raft on its own thread | Proposals, leadership and the directory would become asynchronous for every state machine |

The I/O thread stops 150 ms after the world thread's last progress. Real clients resume about 100 ms after an election, so much more would miss 500 ms for a hung thread.

Two mistakes:

- Handling messages at the world thread's last reading of the time would have dated a leader's contact up to 50 ms early. The I/O thread now previews the time without ending the stall.
- A late heartbeat suppressed the world thread's next one, as an append does. Three of a hundred simulated stalls of 200 ms then caused an election.

**One fsync per commit.** A node's own entry starts a write, and the other leaders' entries arrive a millisecond later, so they waited for two. With fast disks, waiting for them
gains nothing ([node-profile.md](node-profile.md)). The log now waits 2.5 ms, but only after an fsync of 4 ms or more. Simulated, with four regions on five nodes:

| Every fsync | Commit p50 and p99 before | After |
| --- | --- | --- |
| 5 ms | 10.4, 11.0 ms | 7.8, 8.0 ms |
| 12 ms | 24.9, 26.0 ms | 14.5, 15.0 ms |

The second row matches the full-size run's figures. It gains nothing where single fsyncs stall, and costs a lone entry 2.5 ms on a slow disk.

**Smaller entries.** An input took 11 bytes, so a region of 4,200 avatars sent 47 kB four times before it could commit. In the order of avatars, with differences, it takes 4.8.
Leaving out the sequence, or naming a slot, would save one more byte, but an entry's own commands and those still in flight can change what either means. Packing is about 3% of the world thread in the simulator.
Its gain in latency was not isolated.

**A returning node** was eligible for leadership once it had stored a shard's log, although its world thread could have seconds of other shards' entries to apply. It now reports
itself as slow meanwhile. This was found by reading the code. The reported delay of bystanders' inputs by 500 ms was not reproduced, so it may have another cause.

## Measurements

Five nodes and two gateways shared three CPUs, with TLS, C1 and 360 avatars, so this shows the fixed cost. The builds ran in turn, on a machine with a load average
up to 85 and 0 to 13% steal. Its latencies are left out, since the bots often fell behind. After 12 s of measurement, 90 busy loops ran on the servers' CPUs for 10 s.
Each cell lists every run. The last two columns include unrelated changes, the last one cell subscriptions.

| | Before | I/O threads | And the batcher | And replication's I/O, with shorter leads |
| --- | --- | --- | --- | --- |
| A node's world thread, ms per tick | 4.6, 5.0, 4.4 | 3.1, 3.0 | 2.6, 3.0 | 2.3, 2.3 |
| With its I/O threads | the same | 5.7, 5.6 | 5.0, 5.6 | 5.3, 5.2 |
| A gateway's cluster thread | 1.9, 2.0, 1.8 | 1.1, 1.1 | 0.8, 0.8 | 0.9, 0.9 |
| With its I/O thread | the same | 2.2, 2.3 | 2.1, 2.3 | 2.4, 2.4 |
| TCP segments between servers per tick | 203, 204, 200 | 135, 126 | 119, 122 | 131, 132 |
| Input batches per gateway, region and tick | 2.0, 1.9, 2.0 | 1.9, 1.8 | 1.4, 1.1 | 1.7, 1.6 |
| Under the busy loops: forwarded probes | 1,636, 2,212, 478 | 190, 46 | 350, 172 | 94, 178 |
| Elections | 2, 1, 0 | 0, 0 | 0, 0 | 0, 0 |

The threads take a third to a half off the world thread and a third of the packets, and cost a node about 0.7 ms per tick more in all. This test has too few elections to show the late heartbeats'
own gain. In the simulator, stalls of 200 ms cause none, and a hung leader is replaced in 247 ms (at most 270) against 132 for a killed one.

On separate machines, with all of these changes, the median node had these figures in the surge. Inputs were packed only in the last run.

| | Before, 460,000 avatars | 115,000 | 460,000 |
| --- | --- | --- | --- |
| World thread busy; `node-io`; `stream-io` | 68% | 30%; 4%; 3% | 38%; 6%; 12% |
| Forwarded probes a second | 3,600 | 19 | 181 |
| Inputs that missed their tick, whole run | 86% | 0.6% | 1.7% |
| Replication's bytes, kB/s for 4,250 avatars | | 3,773 | 1,619 |
| Transit; commit, p99 in ms | | 9; 14 | 24; 21 |

The aims of 6 and 10 ms are missed. A commit now includes 3.1 ms of applying and cutting frames, and its fsync takes 0.7. At full size a node's tunnel and other processes use about half a CPU for 5,600 packets a second each way, which
is the likely queue. The next step is fewer packets: a field's node still gets up to two input batches per tick from every gateway.

A profile of a field's world thread at full size has 1,198 samples:

| Work | Share |
| --- | --- |
| Followers' entries: inputs 21%, frames 7%, timers 7%, state hashes 6% | 46% |
| The leader's input backlog, whose objects per session and record miss the cache; half of it delays the proposal | 20% |
| The leader's entry, with cutting frames | 16% |
| Planners | 6% |

## Client sockets

**A component that is due again at once is polled by a timer, not a task.** Netty reads sockets before timers but not between tasks, so a
task that requeues itself would starve the sockets. A cycle that another thread requests during a cycle sets a timer too.

**WebSocket framing and the handshake are our own.** Netty's codec creates a frame object per message in each direction.

**After a cycle that read a client, the thread sleeps for the rest of 2 ms.** Inputs arrive at random phases, so each one otherwise
costs its own `epoll_wait` and poll. The sleep ends at the component's deadline or on a message.

It was measured at 1 ms, on `WebSocketServer` with a component that sends 600 bytes to every client each 50 ms; a C client on loopback sends 12 bytes per client at
20 Hz, evenly spread. CPU time of the gateway thread per client-tick, three alternating runs of 4 s, on a 32-core virtual machine that other
builds were using.

| Clients | No sleep | 1 ms sleep |
| --- | --- | --- |
| 500 | 39.2, 35.4, 42.1 µs | 25.8, 23.4, 26.9 µs |
| 2,000 | 22.5, 22.5, 22.1 µs | 21.3, 22.3, 22.3 µs |

The sleep saves a third on a lightly loaded node. The guess that it would help at full load too was wrong: a busy thread batches by itself.

The thread allocated under 1 byte per client-tick. `strace` showed only `sendto`, `recvfrom` and `epoll_wait`. In a `perf` profile at 2,000 clients,
77% of the samples were in the kernel and 19% in compiled Java, mostly Netty's pipeline. So the kernel cost 15 to 17 µs here, more than in the
C probe; the reason was not found. Bypassing Netty could gain at most about 4 µs. [throughput.md](throughput.md) has the later gains, and
[jvm-options.md](jvm-options.md) the compiler, the collector and the heap.

After a flush of inputs the gateway once reported no deadline, so it could sleep through the tick's last flush, and those inputs missed the tick.

## The safe batch's margin

With a margin of 0.5 ms, an input missed its tick in three of ten simulated runs of 160 s on a link with 0.1 ms of mean jitter (`AbusiveClientTest`). With 1 ms, none did in twelve.

## A gateway's threads and batches in 0.4.0

| Thread | Count | Does |
| --- | --- | --- |
| `stream-io` | 1 | Owns the [connections to other servers](../docs/network.md#links), and sends the input batches |
| `gateway` | 1 | Handles the messages of other servers, and writes the mirror |
| `session-N` | `session-threads` | Reads its clients every 6 ms and just before each input batch, and builds and sends frames |
| `handshake` | 1 per 4 session threads | Accepts sockets, completes TLS, and passes each to the least loaded session thread |
| `token` | 1 | Verifies login tokens |

Each region gets the inputs of all session threads together, timed by its clock to arrive just before its tick. The last possible
moment is the tick less the link's least delay. A batch leaves earlier by a [lead](input-batches.md#the-exact-rules-in-040), which follows the link's recent delays.
An unsteady link gets two batches a tick, and a region with many inputs up to four. Inputs that miss the tick wait no longer than they would have for the next batch.
