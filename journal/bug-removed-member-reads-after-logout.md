# A member that is removed after its logout still sees positions (open)

**Found by** the tester of [the fix for a resume](bug-removed-member-resumes-after-logout.md), a model. It is older than that fix.

**Symptom.** A client in a crowd stopped reading, and its `Logout` was applied. A newer token then removed it from its party. When it read again, it saw where a distant member had teleported since, in 24 of 24 sessions.
A removed client that does not read also gets one later voice frame.

**Cause.** A view takes its roster from the own avatar's versions, and none follows the logout. The catch-up then sends the members' latest versions.

**Attempt.** None was built. Treating every member as a former one at each logout would end their entries early in every session, and could not be tested in time.

**Test.** `LogoutCatchUpTest.showsNoPositionFromAfterRemovalThatFollowsLogout`, an expected failure. No test shows the voice frame.
