# A login landed at the spawn point of an abandoned one

**Found by** the history tester, a model. A login was pending at a full node. The client closed it and logged in 56 km away, but appeared in the full crowd.

**Cause.** A home shard kept one pending login per avatar, with the first request's spawn point, token and refusal. The second login's requests kept it alive.

**Fix.** Another session's login replaces an undecided one if it started later, or if the pending one has not been repeated for 1 s. A refusal names its session.

**Test.** `PartyAdmissionTest.loginTakesNeitherSpawnNorRefusalOfAbandonedPendingLogin`.

**Cost.** `LoginRefused` changes in peer protocol 7. Of two concurrent logins that must wait, the earlier gets its answer only after the later, which can take over 5 s.
