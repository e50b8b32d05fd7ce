# `LOGGED_OUT` was reported for a logout that was never applied

**Found by** the client and history testers, both models. A Java client that queued a drop and a logout during an absence of 65 s reported
`LOGGED_OUT`, and the next login still had the item.

**Cause.** The client turned close code 4003 into `LOGGED_OUT` once a logout was queued. The gateway guessed too: it sent 4000 once it had relayed
one.

**Fix.** The home shard knows. Only a logout or another login puts a session among an avatar's ended ones, and only a logout leaves the avatar offline
with the next epoch. It then answers a resume with `LogoutApplied` instead of `Offline`. A streaming session compares the logout's sequence with the
last applied one. The client no longer guesses.

**Test.** `LogoutOutcomeTest.logoutThatIsQueuedUntilAfterTheExpiryIsNotReported`.

**Cost.** A new notice in peer protocol 7. If another session has come and gone before the client resumes, an applied logout ends as `EXPIRED`.
