# An outage in which a region had a leader was not credited to the speed limit

**Found by** the storage tester, a model, in its review of the fix of [shared failure domains](shared-failure-domains.md). After 40 s in which a region ran in two domains, or
three followers' fsyncs stalled, a player at full speed stayed 493 to 614 inputs behind. The stalled disks had that effect before that fix too.

**Cause.** Only a new leader credited an outage, and only the time from its last contact with a leader until its election. A leader whose followers answer stays in office.

**Fix.** A region with avatars writes an entry in every tick, so each replica measures the gaps of 2 s or more between the entries that it applies (`EntryGapTimer`). The leader credits a gap
when it ends. A new leader credits the greater of the gap and its time without a leader. No format changes.

Timing the leader's proposals would not have been enough. A leader that is elected in two domains proposes nothing until the outage ends, and a successor has not seen its predecessor's proposals.

**Tests.** Four cases of `StalledShardTest` failed without the fix, with backlogs of 351 to 412 inputs: two domains and stalled disks, each with and without an election. Another bounds the credit.

**Cost.** A few comparisons for each entry. If the leader fails within 1 s of an outage's end, its successor credits the outage again, as it already did after an election.
