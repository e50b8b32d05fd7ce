# A follower's own pause was credited as an outage

**Found by** the history tester, a model, in 4 of 4 rounds. A follower that was elected 500 ms after a pause of 12 s let every avatar exceed the speed limit by those 12 s.

**Cause.** A replica took any gap in its leader's messages or in its applied entries for an outage of the shard.

**Fix.** Entries carry the region's elapsed time, so `EntryGapTimer` subtracts what the entries after a gap cover. Installing a snapshot cancels the gap.
Replication's time without a leader now counts for a region's avatars only when it is unknown, after a restart.

**Test.** `StalledShardTest.creditsNoPauseOfSuccessor` applied 258 steps of its backlog in 5 s without the fix.

**Cost.** A successor can credit up to 2 s less, which the avatars earn as region time.
