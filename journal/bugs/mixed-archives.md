# Archives of different backups were mixed, and those of one backup could differ

The first was a known issue. The second was a lead of the restore tester, a model, and was confirmed by reading only.

## Cause

A backup's identifier was the sum of all boot nonces that a node knew. One stale nonce, such as that of a lost founder, changed it. So it could not be required at a creation, and any archive was trusted until every shard had been available.

## Fix

Archives are compared in pairs: of two nodes in one backup, the one that stopped later knew the last run of the other, whereas between two backups both have restarted. A run that heard no peer changed nothing, and is not recorded.
A creator counts only archives that match its own. A late node must match most of the members that it sees, since a node that was down at both backups matches either.

A registry entry has the node's own nonce and, once it begins to join, those of the nodes that have not. So entries stay small in a large cluster.
The first version [could deadlock a restore](restore-deadlock.md).

**Still open:** archives of 0.2.0 record no runs, and their logs cannot tell an older backup from a replica that lagged.

## Tests and cost

`JoinPolicyTest.archivesOfAnotherBackupCountForNoCreation`, `archiveOfAnotherBackupBringsNoReplicasToIncompleteRestore`, `nodeThatWasDownWhileOthersRestartedBelongsToTheirBackup`, and the expected failure `archivesOfPreviousReleaseAreToldApart`.
`peers.json` is up to 500 ms old, so a node that stopped that soon after a restart of all can count as another backup, and is rebuilt. Deleting its `peers.json` waives the comparison.
