# Second tiers fill late when many views change at once (open)

**Found by** a fixer, a model, while comparing the documents with the promises.

**Symptom.** When a crowd arrives among 1,300 views of one gateway thread, some lack part of their nearest avatars 1 s later (simulated). With 800 views, none of 40 sampled ones did, and 900 new views filled within 700 ms.

**Cause.** A view is selected every 700 ms, and a thread then adds about 50,000 second-tier entries a tick, or 64 for each view if that is more.

**Not fixed.** Without that budget, a mass resume [overruns the tick](../view-speed.md), which delays first tiers and inputs too. More frequent selections cost CPU in every tick.

**Test.** `ViewTiersTest.manyViewsFillWithinOneSecondAfterCrowdArrives`, an expected failure.
