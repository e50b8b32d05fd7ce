# Late restored nodes deleted the replicas that a stopped shard needed

Found by the operations tester, a model. Two restored nodes started after the restored world had been available and had lost a node. With eight nodes they deleted their replicas, and with five they waited for ever.

## Cause

Nothing identified a backup. Once every shard had had a quorum, a late node could not be told from one with another backup, whose entries may have the same terms and indexes.

## Fix

The sum of all nodes' last boot nonces, from `peers.json`, identifies a backup: nodes that stopped together agree on it, and any restart changes it. `restore` stores it, and registry entries carry it.
A node with the same identifier that has never joined the restored world has lost nothing of it, so it joins with its replicas at any time.

Each node keeps the list of members in `node.json` and republishes it, since a second restore also empties an embedded ZooKeeper. Replicas are deleted only while every shard is available.

Requiring equal identifiers for the creation too was rejected: one node that restarts alone before its backup would make a valid set of archives unusable. So archives of different backups
are still trusted until every shard has been available. A late archive of 0.2.0, which has no identifier, still waits for that and is then rebuilt.

## Tests and cost

`JoinPolicyTest.lateNodeOfSameBackupBringsItsReplicasOnce`, `NodeIdentityTest.keepsMembersAcrossRestartsUntilItIsRestored` and
`NodeRegistryTest.servingRestoredNodeRepublishesDefinitionAndMembersAfterZooKeeperRollback`. When a node first joins a restored world, every member runs one registry round and rewrites `node.json`.
The sum was later replaced by [a comparison of runs](mixed-archives.md).
