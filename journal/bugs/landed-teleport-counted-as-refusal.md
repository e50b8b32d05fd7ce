# A teleport that landed was counted as a refusal

**Found by** the placement tester, a model, on real processes. In a full cluster, teleports of 300 m all landed, but the `refusals` counter rose.

**Cause.** The leader counted the destination's answer. The region still lands such a teleport if it is short or a straggler's.

**Fix.** The leader counts a refusal when it applies the entry that ends the teleport as `REFUSED`.

**Test.** `PartyAdmissionTest.countsOnlyTeleportsThatEndAsRefused`.

**Cost.** None. The replicated state is unchanged.
