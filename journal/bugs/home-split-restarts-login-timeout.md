# A home split restarts a pending login's timeout (open)

**Found by** the admission tester, a model, as a lead: large parties had no answer after 5 s just after home splits. The simulator shows it without a fault.

**Symptom.** Of 30 parties that fit on no node, three were refused after more than 5 s. Without the split, none was.

**Cause.** A search's 4 s are in its leader's memory. The child that takes over the avatar or the party starts a new search, as a new leader does.

**Examined, not built.** Counting the login's age would also count a failover's delay, so a login could be refused before the avatars are counted again. The child would have to tell a split from a failover.

**Test.** `PartyAdmissionTest.homeSplitDoesNotRestartTimeoutOfPendingLogin`, an expected failure.
