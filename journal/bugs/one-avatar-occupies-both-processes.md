# One avatar occupied both processes of the rules

**Found by** the operations tester, a model.

**Symptom.** An avatar sent one hanging custom action, and teleported to another region and back. A bystander's result then took over 4 s.

**Cause.** Only a region's leader kept an avatar to one call at a time. It cancels the call at a handoff, but a running call runs on, so the returning avatar's call took the second process.

**Fix.** The node's scheduler starts no task of an avatar that has one running, be it a leader's call or a follower's check.

**Test.** `RulesSchedulerTest.avatarHasOneRunningTask`, whose three cases failed without the fix.

**Cost.** After a handoff, an avatar's call can wait for its own earlier one on that node, for at most the call timeout and the start of a process.
