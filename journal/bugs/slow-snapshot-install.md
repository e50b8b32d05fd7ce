# A large shard's lost replica was never rebuilt

**Found by** the storage tester, a model. With a home shard whose checkpoint took over 5 s to write, the leader sent the whole snapshot to two spare nodes in turn, without end.

**Cause.** A replica answered nothing while it wrote its base checkpoint. The leader removed a learner after 5 s without progress.

The same silence made a leader resign if the installing replica was one of its last three. The tester had that as a lead, and a simulator test confirmed it: a shard with three
replicas after a power cut, one of which needed 1 s to install, had no leader after 7 s.

**Fix.** An installing replica answers each append with the number of bytes that its node's checkpoint thread has fsynced. Any answer shows that it is alive, and a changed count
is progress. The count covers the whole thread, so waiting behind other checkpoints is progress too. A learner whose disk hangs is still removed after 5 s.

**Tests.** `SlowDiskTest.waitsForLearnerWhoseInstallIsSlow` and `resumesWithThreeReplicasOfWhichOneInstallsSnapshot` failed without the fix. `removesLearnerWhoseInstallHangs` guards the other side.

**Cost.** One more message type. A learner with a slow but working disk is no longer exchanged for a faster one.
