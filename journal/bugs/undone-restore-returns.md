# An undone restore returned after a power cut

**Found by** the operations tester, a model, while testing [the undo](undo-of-partial-restore.md).

**Symptom.** Three of five nodes were restored, two empty ones were added, and the restore was undone while node 5 was off. After a later power cut that lost node 1,
all nodes isolated themselves. No data was lost.

**Cause.** Node 5's ZooKeeper member still had the undone definition and the highest epoch, so it won the election. No disk records an undo, and repeating one needs three of the restored nodes.

**Fix.** A ZooKeeper leader proposes the seconds since 2020 as its epoch, unless its quorum has a higher one. The ensemble that ran last then wins every election, since any quorum has one of its members.
No member stores such an epoch before a quorum does, so a replaced one still follows its leader. No format changes.

**Examined, not built.** Each node could record the undone identifier, and overwrite that definition on sight. But a node that was never restored would then also overwrite it when an
operator puts the restored directories back, and serve the old world beside them. A stop that [the manual](../../docs/operations.md) can resolve is the lesser fault.

**Test.** `EmbeddedZooKeeperTest.memberThatWasStoppedDuringUndoLosesLaterElection`, which failed without the fix. On real processes, the symptom's sequence left all four nodes unhealthy without the fix, and none with it (one run each).

**Still open.** If the clock after the undo is behind the restored ensemble's last election, as after one leader whose clock was ahead, the stopped member wins as before. `NodeRegistryTest.undoneRestoreStaysUndoneWithTwoOfItsNodes` shows what follows, and remains an expected failure.
