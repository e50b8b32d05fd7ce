# The survivors of an overfull cluster did not share a crowd on one point

**Found by** the placement tester, a model, on real processes. Three survivors of capacity 50 kept 75, 30 and 55 avatars.

**Cause.** `OverflowPolicy` was off in an overfull cluster. A node would have handed off avatars down to its capacity while accepting more than that, without end.

**Fix.** In an overfull cluster, a node overflows only down to the limit up to which it accepts transfers: the mean plus 5 points, rounded up.

**Test.** `PointCrowdTest.survivorsOfOverfullClusterShareTheExcess`, which also checks that the handoffs end.

**Cost.** One handoff for each avatar above the limit. No format changed.
