# A ZooKeeper member refused its leader after an election with a fast clock

**Found by** a model, by reading [the epoch from the clock](undone-restore-returns.md), which caused it.

**Symptom.** A leader whose clock was ahead stored its `acceptedEpoch`, and crashed before its followers did. It then refused the next leader's lower epoch indefinitely, so the ensemble tolerated one failure fewer.

**Cause.** A member is obsolete only if its `currentEpoch` is above its leader's, and this one's was not.

**Fix.** The leader learns a member's `acceptedEpoch` when it connects. If that is above its own epoch, the leader accepts it too and restarts its member, so the next election takes a higher one.
ZooKeeper refuses a leader on exactly this condition, so an ordinary restart does not meet it.

**Rejected.** Comparing `acceptedEpoch` with the vote: a vote carries the leader's previous epoch, so an ordinary interrupted election would delete a member's data. Lowering `acceptedEpoch` would break a promise of ZooKeeper's protocol.

**Test.** `EmbeddedZooKeeperTest.memberWithAcceptedEpochAheadOfLeaderRejoins`, which failed without the fix. On five real nodes, a member whose `acceptedEpoch` file was set an hour ahead rejoined with the fix (one run).

**Cost.** One more ZooKeeper election in this case. The ensemble keeps the fast clock's epoch, as it would have without the crash.

**A weakened test.** A fix tester, a model, found that `memberWithDataOfEarlierEnsembleServesThatOfItsLeader` passed without `zookeeper.forceSnapshotSync`, since no stored epoch equalled the leader's any more.
It now also runs with a clock at 1970, where `storedEpoch=1` fails without the property.
