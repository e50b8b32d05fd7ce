# A home shard stopped splitting after as many failed candidates as nodes

**Found by** the session tester, a model, by reading.

**Cause.** A candidate's identifier names its origin node and is never defined twice. Once each node had had a failed candidate, no identifier was left until a node was added.

**Fix.** The planner then takes the highest unused node identifier as the origin, and places the members as usual.

**Test.** `HomeSplitAbortTest.homeShardSplitsAfterMoreFailedCandidatesThanNodes`, which failed before.

**Cost.** Such a shard has no preferred leader.
