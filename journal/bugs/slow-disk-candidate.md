# A follower with a slow disk delayed a failover

**Found by** the storage tester, a model. With one follower's fsync at 400 ms or 1 s and the leader killed, acknowledgements paused for 675 to 1,895 ms.

**Cause.** The order of candidates ignored the disk. The slow replica won the pre-vote and raised everyone's term, but could not fsync its own vote before the timeout. Each term doubled
the timeouts, and it ranked first again. Leadership transfers could choose such a replica too.

**Fix.** A replica whose current or latest fsync takes half the election timeout campaigns after all others. It may still campaign, since all disks may be slow, or it may have the
longest log. Acknowledgements carry the flag, and a transfer passes over such a replica if it can.

**Tests.** `SlowDiskTest.failsOverPastFollowerWithSlowDisk` requires a leader within 200 ms for fsyncs of 100 ms to an hour, over 64 seeds. An idle node learns of its slow disk only from its
own vote, so `losesOneTermAtMostToDiskThatTurnedSlowWhileIdle` allows 450 ms. Both, and `transfersLeadershipPastFollowerWithSlowDisk`, failed without the fix.

**Cost.** By calculation, if every disk takes 75 ms or more, a failover starts 100 ms plus half an fsync later.
