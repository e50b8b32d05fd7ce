# The checker expected a group teleport to move an avatar whose join was not committed

**Found by** the simulator, with seed 980251 of the `CROSSING` workload.

**Symptom.** A group teleport left out an avatar that stood beside its actor, 4 s after the last of eight power cuts of the whole cluster.

**Wrong guess.** That the two had drifted apart while their backlogs were applied. They stood 20 cm apart.

**Cause.** The party's home shard was unavailable from just after the first join until 1.5 s after the teleport. Each avatar's roster listed only itself, so two splits moved them separately.
The checker took an equal group identifier for membership, and allowed no excuse for members that shared a region.

**Fix.** While a fault excuses the gathering, it also excuses a member that the lowest-id member's roster does not list yet, if a fault also hit the join. Without a fault the rule is unchanged.
A first version used the latest roster, which the checker learns 5 s ahead of the records that it judges.
Its reviewer, a model, found that the second also excused a member that was removed just afterwards, or was missing long before the fault.

**Test.** `GroupTest.excusesMemberThatRosterLacksOnlyIfFaultsHitJoinAndTeleport`. The seed now passes.
