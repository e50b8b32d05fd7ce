# A large group was refused while the cluster had room

**Found by** the audit, in [seed 908](../independent-check.md): a party of 48 never got into six nodes of capacity 50.

**Cause.** An entry could fill at most 95% of a node. Also, a split only levels the load, so no node became empty enough.

**Fix.** A group may fill an empty node. If a group of over 25% of a node's capacity waits and no split helps, the node gives away everything but the group's point,
while the cluster is at most 70% full. That point lies up to 1 m beside the spawn point, since no cut separates a group from strangers on the same point.

**Failed attempts.** The first change alone admitted 48 beside 100 strangers, but not beside 150. Emptying a node only for groups of over 80% left groups of 35 and 40 refused at
just under 70% full.

**Test.** `PartyAdmissionTest.admitsPartyThatNearlyFillsNodeAndGivesItOneOwner`, with groups of 13 to 50, and `admitsLargePartyWhoseSpawnPointStrangersOccupy`.

**Cost.** Each such admission can hand off one node's avatars. It cannot occur at a capacity of 200 or more.
