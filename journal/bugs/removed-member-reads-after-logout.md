# A member that was removed after its logout still saw positions

**Found by** the tester of [the fix for a resume](removed-member-resumes-after-logout.md), a model. It is older than that fix.

**Symptom.** A client in a crowd stopped reading, and its `Logout` was applied. A newer token then removed it from its party. When it read again, it saw where a distant member had teleported since, in 24 of 24 sessions.

**Cause.** A view takes its roster from the own avatar's versions, and none follows the logout. The catch-up then sent the members' latest versions.

**Fix.** If a client is unwritable 200 ms after its view has found the logout, all its members become former members. It still gets their versions up to the logout, and its chat. No other logout is affected.

**Tests.** In `LogoutCatchUpTest`, the former expected failure `showsNoPositionFromAfterRemovalThatFollowsLogout`, and `sendsDistantMemberOnlyUpToLogout`. Both fail without the fix.
On five real nodes, 36 of 36 sessions saw the later position before, and none with the fix. All got the chat from before the logout, without a reset.

**Cost.** Such a client sees its distant members leave just before the close, even if it was not removed.
