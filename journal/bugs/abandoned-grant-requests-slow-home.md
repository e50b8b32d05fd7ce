# Abandoned grant requests slowed a home shard

**Found by** the operations tester, a model, by reading.

**Cause.** A home shard's leader kept each grant request until the avatar answered, and scanned all at every commit. While the avatar's region is unavailable, each repetition by a caller adds one.
In a loop around `GrantRequests` alone, a commit took 18 ms with 144,000 requests, which 400 callers produce in an hour, and 82 ms with 720,000.

**Fix.** The leader keeps the newest 4,096. A node repeats the request of a waiting caller every five ticks, and proposing it again has no effect on a pending grant, as after a change of leader. Both cases now take under 1 ms.

**Test.** `StalledHomeLeaderTest.onlyNewestPendingGrantRequestsAreRetained`. It was not run on real processes.

**Cost.** If over 4,096 callers wait at one home shard, some of their requests are logged repeatedly.
