# Two gathered parties stayed on one node while the others were empty

**Found by** the groups tester, a model, on real processes. Two parties of 48 gathered on one point, on five nodes of 50. One node kept all 96 avatars.

**Cause.** An overdue gathering may exceed the node's capacity, and the overflow then removes the excess. An overflow filled its target only to 95%, so no node took a group of 48.
The same held for any large group that fitted on another node only above 95%.

**Fix.** The overflow of a large group may fill its target to 100%. `OverflowPolicy` and `ReservationLedger` take the limit from `Capacity.getOverflowLimit`.

**Test.** `PartyAdmissionTest.partiesThatEachNeedWholeNodeGatherOnOnePointWithinCapacity`. Both cases fail without the fix.

**Cost.** The target may have no room left for stragglers, and then makes room by its own overflow. Only a capacity below 200 has large groups. No format changed.
