# From a node's tick to its last frame

## Problem

In the run with seed 32004, a commit took 9.9 ms (p99 31) and the stream 8.9 (p99 40), against budgets of 10 and 8 at the p99. A field's world thread was 38% busy,
and nodes took 7.4 µs per avatar-tick.

## Method

[`measure_nodes.sh`](../experiments/node-load/README.md) loads five real nodes with 4,200 avatars each, over TLS. A third of the avatars are covered by 144 synthetic gateways, so every node
is a field's leader. Its profile matched the one from the full size. The machine was shared (load average 25 to 45, 0.2 to 0.4 CPUs stolen), and identical
runs differ by about a tenth. `ApplyBenchmark` isolates the stages of one region with emptied caches.

The roofline of applying a tick is about 15 ns per avatar and replica, for reading 150 bytes in sequence. A burst of updates is bound by the packets: 144 sends took 5 ms here,
and take about 9 ms in a test machine's tunnel.

## One tick

Single runs. The CPU times are the world thread's, from profiles; the others are medians since the tick.

| ms | Before | Steps by row | And shared blocks, prefetching |
| --- | --- | --- | --- |
| Before the tick: receiving inputs, CPU | 1.5 | 1.4 | 1.0 |
| Building the entry, CPU | 2.5 | 0.5 | 0.5 |
| Applying it on the leader, without its frame, CPU | 1.0 | 0.5 | 0.5 |
| **Committed and applied** | 5.2 | 3.0 to 3.7 | 3.3 to 4.2 |
| Cutting 144 updates before the last can leave, CPU | 1.6 | 1.8 | 1.0 |
| **A town's gateway has its update** | 7.1 to 7.4 | 5.0 to 6.3 | 5.6 to 6.7 |
| **The median gateway has it** | 10.0 to 10.4 | 8.1 to 9.6 | 8.5 to 10.0 |
| World thread in all; `stream-io`, whose work did not change | 17.1; 9.3 | 13.0; 9.6 | 12.5; 10.2 |
| Updates of all five nodes, MB/s | 100 | 94 | 80 |

The last run shared its CPUs with a fault campaign.

## All changes together

5a0f9069 and 2c7aa294 ran in turn, three times each, on an otherwise idle machine of 32 CPUs whose host was busy. The later commit also has a cheaper measurement of the leaves, which had been 6% of the world thread.
Each cell lists the three runs, and the delays are those from 70 to 80 s. The script reports at most 100 ms until a commit is applied.

| | Before | After |
| --- | --- | --- |
| Stolen CPUs | 19.2, 3.3, 1.1 | 1.7, 0.7, 1.2 |
| World thread, ms per tick | 32.1, 22.8, 22.9 | 14.2, 14.7, 15.4 |
| All of a node's threads | 80.2, 47.8, 46.5 | 36.7, 36.1, 39.3 |
| Tick until applied, p50 in ms | 26.3, 8.4, 7.3 | 4.7, 4.6, 4.5 |
| p99 | 100 or more, 18.5, 14.4 | 9.0, 7.8, 8.5 |
| Tick until a gateway has its update, p50 | 63.4, 14.2, 12.3 | 10.2, 9.4, 9.6 |
| p99 | 251.7, 30.4, 21.5 | 20.2, 15.7, 17.2 |
| The same p99 from 10 to 20 s, with 840 logins a second | 217.1, 40.4, 27.7 | 67.6, 56.6, 25.6 |

The first run of the old commit shows only the steal. During logins, the p99 until a commit is applied was 20 and 17 ms before, and 35, 12 and 10 after; that of the updates did not improve.

## Each change

| Change | Its own gain |
| --- | --- |
| **Steps by row.** The leader matches a punctual input with its row on arrival. The entry names no avatar, session or sequence, so no replica looks it up | Proposal 160 to 20 ns per avatar, and applying 153 to about 105 ns per replica. An input takes 4.3 bytes instead of 4.8 |
| A batch's rows are loaded in one loop before they are matched, and a step's cost comes from a table | Arrival 280 to 140 ns; applying 125 to 105 ns, in two alternating pairs |
| Chat debt in the row | Measured with the first row. It had made each recent speaker's object load three times a tick |
| No branch on the action rate, and a flag for avatars without membership changes | 97 to 80 ns with warm caches; within the noise with cold ones |
| **Blocks of 64 slots are shared** by consecutive subscribers that cover the same slots | Cutting 4.5 to 3.4% of the thread. Most of the rest is the copy into each message |
| A usual step takes 3 bytes on the wire | 15 to 20% fewer bytes. A step over 15 cm on an axis, or of two inputs, takes 5 instead of 4 |
| An index from blocks of cells to subscribers; reviews after the sends | Matching 3.9 to 0.7% of the thread; another 2% left the path |
| One order of a crowd's gateways at all leaders, after the towns' gateways | Not measured, since it needs dozens of leaders. A gateway waits for all of the field's regions, so with unrelated orders each waits for the end of some burst |
| A keyframe without entities has no history | 180 kB for each such keyframe (calculated) |
| **A snapshot copies the details that the hash has encoded** | 6.0 to 3.4 ms for 4,800 avatars without groups. With groups a snapshot had taken 25 to 50 ms (estimated from a profile); that case was not measured again |
| Checkpoints at a random 80 to 100% of their limits | Not measured. Replicas count the same entries, so all five disks wrote in the same tick, and no quorum could avoid them |

A row names an avatar only in one state. With an earlier entry still in flight, the leader therefore writes identifiers as before, at the earlier cost.

## Home shards

In the next full-size runs, nodes with home replicas had the worst commits (p99 22 to 50 ms against 11), and lost about 100 elections during logins although their threads were only late.

| Cause | Change |
| --- | --- |
| The world thread handled all queued messages before its next poll, and only a poll shows the I/O thread progress. After 150 ms of logins, the node fell silent | Login requests are handled in steps between polls, after the regions' work. The cause was found by reading, and bursts of 50 ms were seen on one machine |
| A home shard committed every 10 ms, also during the regions' commits and frames | A busy one commits twice a tick, in the background window |
| Its followers reached the limit of 16 postponed entries, and then applied them at any phase | They apply from 4 entries on |
| A login read its account's bucket from the spill file about six times: 11% of the world threads in a login storm | The last bucket is kept, and an empty one is not stored |
| A tree of chats' expiry times took 13% of one such world thread | Chats expire in the order of arrival |

These shares are from before the changes, whose gains were not measured separately.

### The first version collapsed at full size

It queued every home message, and handled 24 in a poll. At e1887485, 15,000 logins a second stalled at 56,000 avatars. A home leader passes over all pending logins after a poll that had a reservation's
answer. That had been once for a whole backlog of messages, and was now once for 24, so the passes took 85% of the thread. Answers expired in the queue, and the repeats kept it full.
It had been tested only without a backlog, and the simulator has no CPU cost.

Now only login requests wait, and a poll takes half of them, up to 1,024. A list of over 512 logins and decisions is passed over at most twice a tick, and a long one repeats its admission requests less often.

The test was `NodeLoad` with 20,000 logins within 3 s at one home shard, each repeated every 200 ms. The figures are the avatars that sent inputs, in single runs on a machine with a load average of 50 to 200.

| Version | 11 CPUs, 36 gateways: 6 to 9 s; 18 to 21 s | Fallbacks | 6 CPUs, 100 gateways: 15 to 18 s | Fallbacks; elections |
| --- | --- | --- | --- | --- |
| No queue | 18,100; 20,000 | 562 | 600, after one synthetic gateway had failed | 5,237; 56 |
| 24 messages a poll | 3,500; 6,000, beside a test suite | 22,569 | | |
| Growing steps and fewer passes | 6,500; 19,900, beside a test suite | 4,335 | 3,800 | 16,551; 9 |
| **And only login requests wait** | 19,200; 20,000, on 9 CPUs | 0 | 10,100 | 811; 17 |

In three alternating pairs on an idle machine, the second row had all avatars online after 10, 10 and over 20 s, and the third after 8 s each time. The last version has not run at full size.
A pass still costs in proportion to the backlog; [a later change](login-events.md) removed the passes.

## Not built

| Idea | Why |
| --- | --- |
| Applying an entry while its commit is in flight | It would hide 0.5 ms, and needs a rollback of the whole state |
| A keyframe's history for its covered slots only | Built. A resume then needed five fetches, so it was removed |
| Answering a renewal with the next tick's update | It saves 18 of 162 sends, but the burst's delay would bias the clock offset |
| Hashing a sixteenth of the avatars' details each second | About 0.6 ms per tick, but a divergence would show later, or never if the avatar leaves |
| The JVM's default inlining | No gain in `ApplyBenchmark` |
| Work on the fsync | Its p99 was 3.6 ms on the median node at full size, and a commit needs only three disks |

Sharing the cut was expected to be the largest gain. It was small, because the world thread already cut faster than `stream-io` sends.

## Review of the replication's I/O thread

`RaftIo` and `HostLock` were read for races at each point where the world thread releases the lock. None was found. The campaign polled the I/O thread there, but always with an empty inbox, so it now also
delivers messages while a state machine works. Seeds 700,000 to 702,999 pass in all three variants, at 3e6615e4. Seed 700,029 first failed by a mistake of the checker, which did not count a snapshot
as a copy after its node had moved to another failure domain. With that corrected, it still finds a leader that waits for only two domains.

## What stands in the way of 3 µs

At e4a451ee, with the first changes, nodes took 5.5 µs at full size, and the median commit 6.1 ms (p99 12). The median node's `stream-io`, `node-io` and log threads alone take 18% of a CPU, or 2.2 µs, which is
nearly all a cost per packet. Applying still takes 80 ns per replica with warm caches, in five passes over the rows, of which the frame's encoding is a third. The remaining large
reduction of bytes is to send a field's second tiers at 2 Hz, which needs filters by tier.

## What an entry holds in 0.4.0

The leader logs only the inputs that the entry will apply, and matches them with their avatars on arrival. Repeats are dropped, and inputs after a gap or above the speed limit wait in its memory. A backlog fills an entry up to 256 KiB,
one input per session at a time and at least two each, so it delays no other session.

While a commit is overdue, the next two ticks propose entries without commands, so an input waits for no other entry.

## The profile at full size

Two field nodes at 7a43578f had 8,154 samples of the world thread, which was about half of their CPU time. Applying entries took 54% of it, of which frames' encoding was 10 points, state hashes 7, steps 6 and timers 6.
Cutting frames took 7 more of those points, and outside them receiving inputs took 7% and planners 6%. No part exceeds a twentieth of a node, so no single change comes near the 40% that 3 µs needs. None was made.
