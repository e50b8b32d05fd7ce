# Nodes that were not restored acknowledged writes

Found by the operations tester, a model. Three lost machines returned after a restore. They were a quorum of one shard, became ready and acknowledged a grant. While the restored world was stopped,
they also overwrote its definition, and the dedicated gateway joined them.

## Cause

A node that found another history in ZooKeeper only logged that. Histories had no order, so whichever served could replace one that was stopped.

## Fix

The definition has `restoreTimeMs`, which orders the histories of a world. A node that learns of a later one discards all peer messages and stops using ZooKeeper. It does not exit, since the restored world may need
its ZooKeeper member. Only a later history overwrites a definition, and only while the published one lacks a shard, so a copy with the wrong chroot cannot stop a healthy original.

Three old members of an embedded ensemble form their own ZooKeeper quorum, and see no conflict there. So `RestoreDetector` asks the peers that a starting node does not hear for their definition.
Two must have a later one, since a copy may run on the machine of one lost node.

A node restarts without ZooKeeper, so it cannot wait for either answer. Old nodes that reach neither are a partition to themselves, and serve. The same holds until the first answer, which matters if all five replicas of a shard
were left out, since those need no grace period.

## Tests and cost

`NodeRegistryTest.servingNodeOfEarlierHistoryIsReplacedAlthoughRestoredWorldIsStopped` and `RestoreDetectorTest`. Undoing a restore now needs `/throng/definition` deleted in an external ZooKeeper.
A node that has missed two peers since its start sends up to eight requests every 1 to 10 s.

## Second attempt

A node that ran through the restore in a partition had stopped asking its peers. It now asks whenever two have been silent for a round of 10 s, and then counts only a restore that shares a ZooKeeper server and
chroot with it; any other is a copy. `RestoreDetectorTest.runningNodeIsReplacedOnlyByRestoreThatSharesItsZooKeeper` shows it.

**Still open:** a node that reaches neither ZooKeeper nor two restored nodes. It receives exactly what it would in a partition, where it must serve, so no fix is possible.
`NodeRegistryTest.nodeThatWasNotRestoredRunsNoReplacedWorldInPartition` is the expected failure.
