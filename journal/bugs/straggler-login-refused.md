# A straggler's login was refused after two node failures

**Found by** the world tester, a model. A cluster that was 72% full lost two of five nodes, and a member of a party that had been online for over 60 s got `REFUSED`.

**Cause.** A member was exempt from refusal only while its group's verdict lasted, which is 60 s.

**Fix.** No straggler's search for a region is refusable. Its capacity is [counted while it is absent](parties-exceed-capacity.md).

**Test.** `PartyAdmissionTest.admitsPartiesWholeAndWithinCapacity`, with two failures and a delay of 62 s.

**Cost.** While failures leave no room, a straggler waits 4 s, and then adds to a node that is beyond its capacity.
