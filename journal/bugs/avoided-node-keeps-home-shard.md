# An avoided node kept its home shard if the chosen successor had a slow disk

**Found by** the storage tester, a model, by reading. The simulator confirmed it.

**Cause.** `LeaderBalancer` always preferred the least loaded replica, and `LeadershipTransfer` refuses a preferred leader with a slow disk. Only a draining node fell back to another.

**Fix.** An avoided node prefers the next replica, in order of load, after each second.

**Test.** `SlowNodeTest.homeShardLeavesAvoidedNodePastFollowersWithSlowDisks` failed without the fix.

**Cost.** Each replica with a slow disk that comes first delays the move by 1 s.
