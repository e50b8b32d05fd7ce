# Avatars that arrived just after a split held their node's room for a second

**Found by** `PartitioningTest.flashMobLandsQuicklyInClusterWithoutIdleNodes`, when the [login challenge](stale-login.md) shifted its trace: one group's teleport took 1.4 s.
The challenge, the first suspect, was not the cause.

**Cause.** A split marked only the avatars that were present as displaced. Another 136 had reservations and arrived a tick later, so they had the minimum stay of a border crossing.
Their node stayed at its limit, and the group waited.

**Fix.** `MovePlanner` also marks an avatar that arrives within 1 s in an area that the region has given away.

**Test.** That test, unchanged, and `MovePlannerTest.avatarThatArrivesJustAfterSplitIsDisplaced`. On seeds 1 to 12 the slowest teleport fell from 1,406 to 608 ms.

**Cost.** The second handoffs within 4 s of the mob's start rose from a mean of 1,123 to 1,277. Their limit of 1,300 was already missed on other seeds, which
`fewOfFlashMobAreHandedOffTwiceOnAnySeed` shows as an expected failure.
