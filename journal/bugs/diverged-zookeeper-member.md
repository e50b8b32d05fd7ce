# Embedded ZooKeeper members served different data after a partial restore

A lead of the restore tester, a model: 2 of 20 restores of three of five nodes never started. It then repeated with a fixed order: if nodes 4 and 5 started after the restored world, their members served the old definition, and the others the new one.

## Cause

An archive has no ZooKeeper data, so three restored members form a quorum that starts again at epoch 1. ZooKeeper compares logs only by transaction identifier. A member that had kept the old epoch 1 received only the transactions after its last one,
and kept its own before that. In the stalled restore one member lacked `/throng`, and the two nodes that were connected to it wrote nothing more.

## Fix

The leader always sends a snapshot to a member that connects (`zookeeper.forceSnapshotSync`). ZooKeeper's source describes that setting as one for tests.

Starting empty members at an epoch taken from the clock was rejected: a single replaced member would refuse its leader.

A member's old transaction logs stay on its disk. If it later becomes the leader, all members may get an earlier state, which nodes treat as any rollback of ZooKeeper: they republish their definition.

## Test and cost

`EmbeddedZooKeeperTest.memberWithDataOfEarlierEnsembleServesThatOfItsLeader`. Each election transfers the whole registry to each member, which writes a snapshot; the hourly purge keeps three.

A member with a higher epoch than its leader is [another bug](zookeeper-member-with-higher-epoch.md).
