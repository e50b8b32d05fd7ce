# A failover puts a node above its capacity

**Found by** a model, in virtual time. It is open.

**Cause.** A failed node's region moves whole to one replica. With 290 avatars on eight nodes of capacity 50, any two nodes together exceed 50, so no choice of successor helps.
In seeds 1 to 10, the successor had 69 to 81 avatars, and was above its capacity for 200 to 300 ms of virtual time.

**What was fixed.** If no cut could divide the crowd, the excess stayed. It now [overflows](drain-of-point-crowd.md) within 3 s. That did not change the figures above.

**Options for the rest,** none of which was built:

| Option | Why not |
| --- | --- |
| Admit only half of each node's capacity | P6 forbids refusals while a server could help |
| Suspend the excess until it is handed off | The node still owns it, and its inputs would wait longer |
| Several regions per node, with different successors | A redesign of placement, and four successors at 85% still lack the room |

**After a restart of all nodes** of an 89% full cluster, the history tester, a model, saw 89 to 129 avatars on a node of capacity 50 for over 13 s. In virtual time, seeds 1 to 5 exceed the capacity for 6 to 17 s,
and did for 6 to 14 s before the overflow. By reading, the first nodes to start win all regions, and a later one can take no avatar until a region has been emptied and returned to it.

A trial returned a region at once, with its avatars, from a node above its capacity to an origin without a region. One seed then had no excess, and the others still had 7 to 10 s of it, so it was not kept.
`PlacementKnownIssuesTest.restartedClusterSpreadsAvatarsWithinThreeSeconds` is an expected failure.

**Tests.** `PointCrowdTest.survivorsShareTheAvatarsOfAnyFailedNode` passes. `PlacementKnownIssuesTest.failoverKeepsSurvivorsWithinNodeCapacity` is an expected failure.
