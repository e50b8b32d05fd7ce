# Inputs behind a slow leader and a slow gateway

## Problem

`RECOVERY` seeds 34814, 35514, 36409 and 37014 missed P5 at 2cfeaee, with 513 to 563 ms, when `slowNetwork` hit two servers. With about 60 hit avatars,
the p99 is the maximum. An input that crosses a slow gateway and a slow leader is delayed four times by 80 ms: to the leader, in the commit, to the gateway
and to the client. That lasts until the leader is evacuated and the gateway sheds, both 1.0 to 1.5 s after the fault, so handoffs and migrations coincide with it.

The first guess was that a handoff's target discards early inputs. Traces refuted it: none of the four slowest inputs was in a handoff.
Three were in a migration to a gateway that lacked the frames, and the fourth fits a lost datagram. All started from about 400 ms, since a leader kept one entry in flight.

The campaign draws this fault once in four `RECOVERY` seeds, so the work used a denser load: `RECOVERY` seeds 1000 to 1059 with all six faults replaced by
`slowNetwork` on two servers for 5 to 6 s. `SlowServerTest` is one run of that kind.

## Steps

Each row adds to the previous one. The figures are the recovery p99 of about 359 faults, in ms. Other changes landed between the later rows.

| Step | Median | 90% | Maximum | Over 500 |
| --- | --- | --- | --- | --- |
| 05e19a2 | 437 | 537 | 641 | 75 |
| Entries without commands while a commit is overdue; a resume subscribes at once, and a keyframe has the last 10 frames | 426 | 494 | 769 | 26 |
| Clients migrate just after an acknowledgement; no handoff between two slow regions | 410 | 485 | 541 | 4 |
| A slow source forwards inputs at its next proposals | 410 | 478 | 524 | 5 |
| Instead, any source forwards the batches that left before its commit | 407 | 477 | 512 | 1 |
| The target keeps forwarded inputs for four entries; no handoff into a slow region | 405 | 432 | 528 | 5 |
| A datagram repeats the previous segment while the round trip has surged | 406 | 430 | 524 | 1 |
| The same for an input, from its first missing acknowledgement | 408 | 430 | 522 | 1 |
| The source answers a resume for 200 ms after a release; no migration to a gateway whose delay is rising (3669c43) | 406 | 430 | 453 | 0 |
| 3669c43 on seeds 91000 to 91059, which no step had used | 396 | 430 | 461 | 0 |

- The first step worsened the maximum. Those inputs were in a handoff from one slow node to the other, with a resume on top.
- Forwarding gained little until the target kept the inputs, so the first guess became true only once they arrived that early.
- The five misses of the sixth row were all on UDP, and each shows the delay of one repair: 50 ms until the next datagram reveals the gap, and a round trip of 80 ms.
  Parity on a surge was rejected without a run, since a late peer looks the same and would get twice the datagrams. A dense view's frames do not fit in pairs, and are not protected.
- Overlapping entries made leaders with fsyncs of 100 to 140 ms resign. An append suppresses the heartbeat, and was answered only after its fsync.
  `PartitioningTest.splitsDrainAlthoughCommitsTakeSeveralTicks` caught that. A follower whose disk is behind now answers appends like heartbeats.
- `PartitioningTest.wanderersInFullClusterSettle` had 181 moves, against a limit of 100, while batches without a send time were forwarded too. That should change only
  the timing of messages, so the test is probably sensitive to its seed. This was not examined.

Not built: relaying a resumed session's inputs before the owner has confirmed its `sessionId`, which would weaken that check; and more input batches per tick for
a late region, which would save 20 ms and add messages under overload.

## What remains

The floor is about 400 ms, and a migration adds 30. A migration to a slow gateway in the first 400 ms of the fault, a handoff into a slow region in its first ticks, or two
lost datagrams can still exceed 500 ms. The CPU cost of overlapping entries and of the keyframe's frames was not measured on real processes.

Long client links are in [bugs/migration-behind-slow-leader.md](bugs/migration-behind-slow-leader.md).

## Other faults

`RECOVERY` seeds 50000 to 50099, as the median and maximum of the faults' recovery p99, in ms. Stopping includes partitions.

| Fault | 05e19a2 | 3669c43 |
| --- | --- | --- |
| One or two nodes stop, with dedicated gateways | 207, 306 | 207, 274 |
| One or two dedicated gateways stop | 205, 308 | 206, 303 |
| Nodes with embedded gateways stop | 210, 309 | 211, 322 |
| `cutLink` | 203, 238 | 205, 228 |
| `slowCpu` | 110, 290 | 114, 183 |
| `slowNetwork` | 335, 650 | 270, 432 |

No change aimed at the first three rows, and their differences are probably noise. A silent gateway costs the client's 240 ms and the wait for a tick.
That timeout was left alone, because shorter ones caused [storms of resumes](mass-failover.md) on real processes, which the simulator cannot show.

## The regression of 0.4.0

`SlowServerTest`'s scenario exceeded 500 ms in 4 of seeds 1 to 36, with up to 542 ms, against 452 ms in 0.3.0. The suspect was the new timing of input batches, which was wrong. Traces showed two causes.

| Cause | Cost | Fix |
| --- | --- | --- |
| With cell subscriptions, a migration's target lacks the session's entities. One filter is in flight at a time, so a second resume waited for the first's, then for its own, and then fetched the older versions | Three round trips to the slow leader instead of one. It hit mostly the sixth fault, when the crowd had spread and views differed | The target mirrors the avatar's surroundings before it answers `Ready`, and then waits as long again, so that the client's cursor is within what it has |
| An avatar returned to a region within a second. The inputs that had arrived after its departure expired together with the first forwarded one, which left a gap | 90 ms until the gateway's resend | A forwarded input discards those of an earlier stay |

With both, seeds 1 to 72 took 406 to 455 ms, and on a later commit seeds 101 to 150 took 407 to 459 ms. The fixes were not measured apart. Several filters in flight would have saved one of the round trips, about 460 to 490 ms by calculation, and were not built.

## Roaming avatars

`ROAMING` adds handoffs to regions that a gateway's cells do not cover, distant members, and logouts. The dense load was its seeds from 1501000 that have embedded gateways, with every fault replaced by `slowNetwork` on two nodes.

| Step | Faults | Over 500 ms | Maximum |
| --- | --- | --- | --- |
| e85291da | 87 | 6 | 599 |
| The recent frames come with the entity | 831 | 8 | 549 |
| A logout's read starts early | 617 | 1 | 506 |
| The same, on seeds from 1513000, which no step had used | 1,940 | 9 | 581 |

- A gateway that lacked an entity asked for it, got its state, and then fetched the frames since the client's version: two round trips of 80 ms, and a third if another filter was in flight. Now the request says that a view has an earlier version,
  and the leader sends its last 10 frames first if it was not covering the entity. Such a request may be the second in flight, and leaves with the repeat after 40 ms, so it adds no message.
- A logout's last version waited for a read of the group's head, which cost 160 ms if the home shard's leader was the other slow node. The read now starts when the `Logout` reaches the gateway.
- Not built: timing the batches by the link's delay modulo a tick, which would lower the floor by about 30 ms, but only for a constant delay.

Other changes landed between the last three rows. Three of the nine were migrations that began just as their target and their leader turned slow, which these dense faults make frequent. Two were migrations behind a slow leader, one a
handoff whose identifier waited for two filters, one had no handoff or migration, and two were views of distant members that were not traced. A campaign of 1,000 seeds has about 40 such faults, so it would fail
for this reason about one time in six (extrapolated), and less often since its faults are further apart.
