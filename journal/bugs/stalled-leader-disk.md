# A leader with a stalled disk counted as a healthy replica

**Found by** the storage and web testers, both models. They made a leader's fsync hang. After 45 s it still led, its shard reported five healthy replicas, and nothing replaced it.

**Cause.** The leader took itself for healthy whenever it counted, and gave itself a stall of 0. Followers had a related gap: on a quiet shard, one with a hung disk stayed
healthy as long as it lacked at most 16 entries.

**Fix.** `StorageProgress` holds the one rule for leader and followers. A replica is unhealthy once it lags by over 16 entries or has stored nothing that it lacks for 2 s, and is
replaced after 20 s. The leader leads its own replacement and then transfers, as in a decommission. It needs no earlier transfer, since its followers commit without it.

**Tests.** `SlowDiskTest.reportsAndReplacesLeaderWhoseDiskHangs` and `reportsHungDiskThatLacksOneEntryOfQuietShard` failed without the fix.

**Cost.** A replica whose fsync takes over 2 s now makes its shard count as under-replicated for that time.
