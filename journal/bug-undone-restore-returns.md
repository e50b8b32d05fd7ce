# An undone restore can return after a power cut (open)

**Found by** the operations tester, a model, while testing [the undo](bug-undo-of-partial-restore.md).

**Symptom.** Three of five nodes were restored, two empty ones were added, and the restore was undone while node 5 was off. After a later power cut that lost node 1,
all nodes isolated themselves. No data was lost.

**Cause.** Node 5's ZooKeeper member still had the undone definition and the highest epoch, so it won the election. No disk records an undo, and repeating one needs three of the restored nodes.

**Examined, not built.** Each node could record the undone identifier, and overwrite that definition on sight. But a node that was never restored would then also overwrite it when an
operator puts the restored directories back, and serve the old world beside them. A stop that [the manual](../docs/operations.md) can resolve is the lesser fault.

**Test.** `NodeRegistryTest.undoneRestoreStaysUndoneWithTwoOfItsNodes`, an expected failure.
