# Each decommissioned node left an empty region

**Found by** a model. In virtual time, the number of shards grew by one with each node that was added and decommissioned.

**Cause.** Regions are never deleted, and each new node identifier got a new one.

**Fix.** An added node [takes a spare region](node-without-region.md) if there is one. The number of regions therefore follows the cluster's greatest size, not the number of nodes that it has ever had.
A cluster that shrinks still keeps its spare regions, which cost heartbeats; [deleting them](../pooled-regions.md) would need channels that end.

**Test.** `PlacementTest.shardCountLevelsOffWhileNodesAreAddedAndDecommissioned`. `PlacementKnownIssuesTest.shrunkenClusterDeletesEmptyRegions` is an expected failure.
