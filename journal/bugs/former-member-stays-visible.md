# A former member stayed visible at any distance

**Found by** the clients tester, a model. It was a regression of the fix that enters a member before its missed chat.

**Symptom.** A member greeted its group at its login, and later left the group. An observer 34 km away kept getting its steps and its nearby chat.

**Cause.** Such a member enters with the flag `BEHIND`, which exempts an entry from removal. Only the slow path of the stale marks cleared that flag,
and it ran only if the frame's last update had flagged an entry. That update had caught the member up.

**Fix.** Each first-tier update starts by clearing the flags, so they describe that update alone.

**Rejected.** Forcing the slow path would have marked the member as stale for a frame.

**Test.** `FirstTierRemovalTest.removesFormerMemberThatEnteredBeforeItsChat`, which failed without the fix.
