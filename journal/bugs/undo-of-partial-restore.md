# Undoing a partial restore isolated every node

Found by the restore tester, a model. Four of five nodes were restored, and their old directories were later put back, as the manual says. All five nodes then isolated themselves at every start.

## Cause

The embedded ZooKeeper member of the fifth node had kept the restored definition, and its data was the newest. A later definition superseded the nodes' own, whoever ran it.

## Fix

A superseded node of an embedded ensemble records itself under `/throng/superseded`. Once three members of the restored world, or most, are recorded there, and none of its nodes has been registered for 5 s, the old definition is
written back and [the isolation ends](copy-isolates-original.md). An external ZooKeeper still needs the definition deleted, since it also outlives the replacement of every machine.

Deleting a superseded member's ZooKeeper data at its next start was rejected: three nodes that were not restored would forget the restore, and serve whenever they started first.

The tester broke the first version twice. It required most members, but those that joined empty have no old directory. And it took the entry of a dedicated gateway for a node of the restored world;
a gateway now counts only while it serves that world.

## Tests and cost

`NodeRegistryTest.embeddedEnsembleForgetsRestoreOnceMostOfItsMembersRunTheOldWorld`, `embeddedEnsembleForgetsRestoreThatEmptyNodesHaveJoined` and `embeddedEnsembleForgetsRestoreWhileItsGatewayRuns`.
After an undo, the nodes are unready until the restored nodes' entries have expired, up to 15 s, and then for those 5 s. Without that delay, returned machines could have undone a restore just as its nodes restarted (by reasoning).
