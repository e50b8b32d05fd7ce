# A restart during a restore created a second world

Found by the restore tester, a model. Eight nodes were restored from one backup. Nodes 1 to 5 started, acknowledged a grant and lost power. Nodes 6 to 8 then started first, and created
another `clusterId`. The two sets refused each other, and the log told the nodes with the grant to empty their directories.

## Cause

Three restored nodes created a world whenever no started node was registered. They could not tell a second restore of the backup from the first one's late start.

## Fix

A node records itself under `/throng/members` in ZooKeeper before it joins a restored world. Restored nodes replace that world only if three of its members, or all if it has fewer, are among them.
One member is not enough, since it may have been restored alone as a repair. Otherwise they wait, and name the members. The log line for two histories no longer says which one to give up.

If ZooKeeper has also lost its data, the late nodes cannot know of the first world. So `peers.json` lists the nodes that hold replicas, and only a majority of those creates a restored world. Two majorities
share a node, and a node that has joined the first world is no longer restored. [A later fix](kill-during-restore.md) covers a backup without `peers.json`, and a node that was counted and failed before it joined.

## Tests and cost

`JoinPolicyTest.replacesRestoredWorldOnlyIfThreeOfItsMembersAreRestoredAgain` and `NodeRegistryTest.lateRestoredNodesJoinRestoredWorldWhoseMembersHaveStopped`.
`lateRestoredNodesWaitAlthoughZooKeeperForgotTheRestoredWorld` now gives the policy the backup's eight nodes. A restore of more than five nodes starts later, since it waits for the majority.
Each node of a restored world makes one more ZooKeeper read per round. A second restore without three of the first one's nodes needs `/throng/definition` deleted.
