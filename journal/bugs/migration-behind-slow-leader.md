# A migration behind a slow leader made inputs late

**Found by** the simulator. With two slow servers, a round trip of 75 ms and 1% loss, seeds 1 to 3 recovered in 688, 811 and 689 ms, against 575. All nine faults missed the deadline.

**Cause.** Traces showed two. An input behind a slow gateway and a slow leader takes about 470 ms, and the resume of a migration stops frames for 156 ms: 580 ms without any loss.
And the timeout after a switch was the shortened one of a long path, so one lost packet of the resume caused a second switch.

The [untried fix](../slow-leader-and-gateway.md), relaying inputs before the owner's confirmation, would not help: the late inputs were old enough to be committed, and only their acknowledgement was outstanding.

**Fix.** Both libraries defer a migration for up to 2 s while the oldest input has waited for 300 to 500 ms. A limit of 1 s was tried, and ended while the leader was still slow.
After a switch the timeout is lengthened instead of shortened.

**Test.** `MigrationTest` and `failover.test.ts`. `SlowServerTest` runs three seeds on each transport.

**Cost.** Such a session leaves a shedding or draining gateway up to 2 s later, and may meet the drain's close.

**Open.** With 1% loss and a deferral of 1.8 s after `Ready`, seeds 1 to 6 took 544 to 634 ms, and three missed 575, although no client's own input waited over 565 ms.
Without loss, three runs still took 577 to 590 ms, against 581 to 590 before. The one that was traced had no late input either, so the wait is an observer's. The unverified guess is that the observer's own
region is fast, so it migrates at once while it watches an avatar behind both slow servers. Deferring every migration from a slow gateway was not tried.

With faults of 6 s, two inputs took 595 and 634 ms outside any migration. Two slow servers leave about 100 ms, and a retransmission through a slow gateway takes
75 + 80 ms and the wait for a tick. With 60 avatars the p99 is the maximum, so one such loss fails a run. `DeadlineKnownIssuesTest` has an expected failure with loss and one without, each on ten seeds.
