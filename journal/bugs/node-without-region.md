# A node never got a region again

**Found by** the partition tester, a model, on real processes. Two of five nodes failed, node 6 was added, and node 1 was drained and undrained. Node 1 then led no region, and a login was refused at 230 of 300 avatars.

**Cause.** Four failure domains cannot create a region, so node 6 had none, and kept node 1's as its primary region. Node 1 asked for no other, since its own had a live leader.

**Fix.** `RegionAllocation` decides whether a node's region can return. If not, the node gets a spare region, or else asks for a new one. Node 6 now takes a failed node's emptied region during the outage.
Among equal regions, the primary one is that which the node has led longest, so a failover does not replace an adopted region.

The tester suggested that every node ask for a region of its own origin. That would prevent the [reuse of regions](regions-of-removed-nodes.md).

**Tests.** `PlacementTest.nodeRegainsRegionAfterDrainDuringTwoFailures`, `addedNodeLeadsRegionOfFailedNode` and `everyNodeRegainsRegionAfterRestartsWithAdoptedRegion`.

**Cost.** An adopted region keeps four of its replicas, so its leader may replicate with more peers than its neighbours on the ring. No format changed.
