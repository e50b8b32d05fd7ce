# A restore from one backup deadlocked

Found by the restore tester, a model. All five nodes stopped, and two ran again for a few seconds before the backup. After the restore, those two waited for a majority to join their world, and the other three waited for them.

## Cause

A regression of [the comparison of archives](mixed-archives.md). The two knew the last run of all five, so one created the world. The three knew only earlier runs of the two, and the evidence for a match, the other
direction, was published only once a node had started. No node could start without them.

## Fix

A node publishes all its nonces as soon as it begins to join. That alone left a deadlock when the nodes that the creator had counted did not match each other, as after two partial restarts. So a node also joins if one member
knows its last run and that of every member, as the creator does.

Counting only runs in which the world was available was rejected: nodes that stop just after they become ready would disagree.

**Still open:** if disjoint groups of nodes ran after the last full run, no archive may know the last run of a majority. The nodes then report archives of another backup, and deleting `peers.json` in every restored directory waives the comparison.
Random nonces cannot tell that case from archives of several backups (`JoinPolicyTest.archivesOfDisjointGroupsAreRestored`).

**Also open,** found by the operations tester, a model: of eight founders, nodes 4 to 8 ran, and then nodes 1 to 5, before the backup. If 1 to 5 start the restored world first, 6 to 8 match only two of five members,
and no member proves that it knows all last runs, since a started node omits the nonces of members. They wait for every shard, which needs them; where it does not, their replicas are rebuilt. Starting all nodes together avoids it
(`JoinPolicyTest.lateNodeJoinsAfterOverlappingPartialRestarts`). Accepting one match would admit archives of another backup.

Publishing every nonce until all shards are available was built, let the late node join, and was withdrawn as unsafe. A late node sees some members that know its last run, and some that know another.
If that other run is earlier, its archive belongs to the backup. If it is later, the archive is a rolled-back disk. Random nonces have no order, so the two cases differ only by a renaming, and any rule accepts both or neither.
The majority rule therefore already admits an earlier archive if most members never heard of the node's later run (`lateNodeOfEarlierBackupWaitsAfterOverlappingPartialRestarts`, an expected failure, not tried on real processes).
All three cases need ordered runs, which existing archives lack, and which would change the formats of `peers.json` and the registry.

Nonces that encode their order would fit those formats, and were examined but not built. They help no existing archive. And `peers.json` omits a run that was under 500 ms long or heard no peer, although a peer may have
recorded it, so refusing a node of which any member knows a later run could stall the restore of one backup.

## Tests and cost

`NodeIdentityTest.publishesBackupNoncesOfNodesThatHaveNotJoined` and `JoinPolicyTest.nodeThatCreatorCountedJoinsAlthoughItMatchesNoOtherMember`. A joining node's registry entry has one nonce per node; a reader samples 16 such entries.
