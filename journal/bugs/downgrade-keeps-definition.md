# The changelog's downgrade left gateways unable to start

**Found by** the operations tester, a model.

**Symptom.** After going back to 0.2.0 with an external ZooKeeper, its servers logged `cluster definition has formatVersion=2; expected 1`, and a gateway stayed unready.

**Cause.** The procedure left `/throng/definition`, which this release writes in format 2 after a restore or a loss of ZooKeeper's data.

**Fix.** The procedure now deletes `/throng`. The released build cannot be changed, and its nodes republish their own definition.

**Test.** None in CI, which has no earlier build. The tester's script passed on real processes with that step, for both triggers.
