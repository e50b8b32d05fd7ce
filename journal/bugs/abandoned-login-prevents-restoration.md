# A login that is abandoned in a disk stall ends a restorable session (open)

**Found by** the core tester, a model, by reading, and confirmed in the simulator. A sending client's avatar has expired behind a cut-off gateway. A second client starts a login during a
disk stall, and gives up. The first client then ends as `FENCED`, and its queued inputs are lost.

**Cause.** A proposed `LogIn` cannot be withdrawn. It brings the avatar online at the new spawn point, with the new token's claims, and forgets the expired session.
Any login that is abandoned between its proposal and its attachment does that; the stall only lengthens that interval. The same login would not have fenced a session that had not expired.

**Attempt.** None was built. The avatar would have to keep its expired session, position and claims until a new session starts, and a region would have to restore them.
That changes the stored avatar and the order of tokens. The promises allow the outcome, since a login without an answer may have been applied.

**Test.** `SessionKnownIssuesTest.restoresSessionAfterLoginThatWasAbandonedDuringDiskStall`, an expected failure.
