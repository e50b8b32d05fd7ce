# A kill during a restore's first start created a second world

Found by the restore tester, a model. All nodes were killed while they stored the restored definition. Two had stored it; the other three created another world, and the two stayed unready.

## Cause

A node recorded itself as a member in ZooKeeper before it wrote its disk. A member with a restored directory counted as restored again, and three of those replace a world.

## Fix

A node first stores `joiningClusterId`, then records itself, and then stores the definition. With that record it resumes the same world, and counts for the creation of no other. `restore` clears it.
Only swapping the two writes was rejected: a node could then vote without being a member, and be taken for a late node after a second restore.

This also closes the known issue of a second world after ZooKeeper has lost its data. No node starts the restored world until a majority of the backup's nodes has that record, so any later majority includes one of them.
For a backup without `peers.json`, `restore` writes one that lists the founders.

## Tests and cost

`NodeRegistryTest.nodesThatFailedBeforeStoringRestoredDefinitionCreateNoSecondWorld`, `JoinPolicyTest.restoredWorldStartsOnceMajorityOfBackupIsJoining`, `joiningNodeCountsForNoSecondWorld` and `NodeIdentityTest.backupWithoutPeersNeedsMajorityOfFounders`.
A restore takes one more fsync and registry round on each node. If ZooKeeper loses its data before any node has started, the joining nodes must be restored again.
A backup of 0.2.0 that lacks most founders waits until `peers.json` is deleted in one directory. Both waits are logged with that advice.
