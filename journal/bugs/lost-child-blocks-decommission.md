# A replica of a lost child blocked its node's decommission

**Found by** the core tester, a model, by reading. After the [abort of a home split](home-split-child-lost.md), a node with a replica of the child stayed at `remainingReplicaCount=1`.

**Cause.** A replica is deleted only once its removal is committed, and a child that has lost three nodes commits nothing.

**Fix.** `NodeLifecycle` does not count a child that cannot commit once another child owns its range. A range never returns, so those rows are never needed.

**Rejected.** Ignoring every unavailable child without a range: one that is only electing a leader can get its range after the node was declared removable.

**Test.** `HomeSplitAbortTest.decommissionsNodeWithReplicaOfReplacedChild`, which failed before.

**Still open.** If the smaller cluster needs no split, no other child gets the range (`decommissionsNodeWithReplicaOfAbandonedChild`, expected to fail).
A fix needs the parent to advertise its aborted children.
