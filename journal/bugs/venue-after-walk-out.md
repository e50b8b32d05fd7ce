# A venue kept its nodes after its crowd left on foot

**Found by** the partition tester, a model, on real processes. Three of five nodes still owned a venue with four stages 150 s after the world had emptied.

**Cause.** A leaf that a crowd has left on foot could only go to the owner of its surroundings, and barred every subtree above it from merging for 30 minutes. A cut between distant stages makes leaves
that are their own surroundings, so no policy applied.

**Fix.** A subtree that contains such a vacant leaf together with its surroundings merges like any other. The leaf becomes dormant and keeps its cut, so it still returns if the crowd does.

**Test.** `PlacementTest.venueWithFourStagesReleasesNodesAfterCrowdWalksOut`.

**Cost.** Walkers that come back to such a leaf wait for its return before they are handed off.
