# Three missing nodes made a deferred logout wait for 15 minutes

**Found by** the core tester, a model, by reading. A `Logout` that waits for an unavailable shard should end at the logout timeout of 60 s.

**Cause.** While three nodes are missing, a region restarts the logout timeouts of all its avatars every 5 s. Three missing nodes are also the usual reason for an unavailable shard.

**Fix.** From world format 5 on, the renewal skips an avatar whose logout waits. No input can follow a logout, so there is none to protect.

**Test.** `ActionResultTest.renewalOfSessionsDelaysLogoutThatWaitsOnlyInFormat4`, whose case of format 5 failed before.

**Cost.** If the shard returns after over 60 s, the ended session no longer gets the results that it waited for.
