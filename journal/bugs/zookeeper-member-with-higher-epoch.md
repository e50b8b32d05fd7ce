# After an undone restore, one node failure stopped the whole cluster

Found by the operations tester, a model. Nodes 1 to 3 of five were restored, the cluster restarted twice, and the restore was undone with nodes 1 to 3 started first. Every health check passed.
When the ZooKeeper leader was then killed, all four other nodes became unready, for 21 s or for the remaining minute of the run.

## Cause

Members 1 to 3 formed a quorum at epoch 2 from their old directories. Members 4 and 5 had epoch 4, and ZooKeeper refuses a leader with a lower epoch, so they never followed it and kept the restored world's definition.
They won the next election, and every node concluded that a later restore had superseded its world. A restore itself has the same effect, since its members start at epoch 1: a member that was not restored brought back the old definition when the leader failed, and a node that had lost its disk joined the old world.

## Fix

A member that learns of an elected leader whose epoch is lower than its own current one stops, deletes `zookeeper/`, and restarts (`EpochCheckingPeer`). The quorum that elected the leader cannot include such a member, so only a minority does this.

Comparing the accepted epoch was rejected: after an interrupted election a majority may have accepted an epoch above that of the next vote.

## Test and cost

`EmbeddedZooKeeperTest.memberWithDataOfEarlierEnsembleServesThatOfItsLeader` with `storedEpoch=4`. Such a member restarts once, after a second.
A member that alone had entered the epoch of a failed leader may also delete its data, and then receives it from the new leader.
