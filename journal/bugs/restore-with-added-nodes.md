# A restore after nodes were added mixed two points in time

Found by the operations tester, a model. Five nodes were backed up, three were added, and the five archives were restored. The added nodes were a quorum of one region and started first.
The restored nodes joined the old world as rolled-back disks, and elected leaders among themselves. An item was then in an inventory and on the ground.

## Cause

One serving shard let any number of restored nodes join with their replicas. The restart rule covers two rolled-back disks, not a quorum of them.

## Fix

A restored node joins a world whose entries it has lost only while every shard commits without it. Otherwise a majority of the backup's nodes creates the restored world, also beside fewer running nodes,
which [then stop serving](unrestored-nodes-serve.md). They must outnumber those, so that three restored founders do not replace a large cluster that lacks one shard.

The same mistake existed for a second restore: members of an incomplete restored world could rejoin it with the backup's replicas. Only a node that has never joined may do so now.

## Tests and cost

`JoinPolicyTest.replacesWorldInWhichOnlyAddedNodesServe`, and `everyCombinationOfNodesKeepsHistoriesApart`, which checks one node's decision for every state of seven others and of ZooKeeper.
A single restored node now waits while any shard is unavailable, even if its replica would complete that shard's quorum.
