# A node created a second region after a full restart

**Found by** `PlacementTest.everyNodeRegainsRegionAfterRestartsWithAdoptedRegion`, when other fixes shifted its trace. The placement tester, a model, also saw seven regions on six real nodes once.

**Cause.** A node without a region waited 5 s from its own start before it asked for one. If the other nodes started later, that time passed before any leader could advertise the node's region.
This comes from reading the code; the run was not traced.

**Fix.** The wait runs only while the first home shard commits.

**Test.** That test, unchanged, which failed on seed 2 without the fix.

**Cost.** A region that regains its quorum over 5 s after that home shard can still be duplicated. The empty one is then spare, and an added node reuses it.
