# An idle shard in two failure domains was reported as available

**Found by** the storage tester, a model, in its review of the fix of [shared failure domains](shared-failure-domains.md). With three of five nodes running in two domains,
`/health/cluster` and `/ready` stayed 200 while a grant timed out.

**Cause.** That fix lets such a shard keep its leader, so that it can change its membership, but acknowledge nothing. A leader without a proposal in flight advertised that it could commit.

**Fix.** The leader also advertises that it cannot commit once it has had healthy voters in fewer than three domains for 2 s.

**Test.** `StalledShardTest.reportsIdleShardsInTwoDomainsAsUnavailable` failed without the fix: three of six shards were missing from the report.

**Cost.** Each leader lists its healthy voters in every tick.
