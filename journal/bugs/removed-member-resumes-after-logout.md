# A member that was removed after its logout got the party's voice and positions

**Found by** the view tester, a model. A client's `Logout` was applied while its downlink was down, and a newer token then removed it from its party.
Its resume got about 300 ms of voice and a distant member's present position, in 24 of 24 sessions.

**Cause.** A regression of the [fix that gave such a resume its members](resume-after-logout-lacks-members.md). The session used its last roster for voice and visibility too,
and no own version shows a removal that follows the logout.

**Fix.** Such a session gets no voice. Its view treats the members that the home shard's present roster lacks as former members, which are shown at a distance only up to their last chat to the client.

**Test.** `LogoutChatTest.sendsNothingFromAfterRemovalThatFollowsLogout`.

**Cost.** A session that resumes after its logout gets no voice in the moment before its close, even if its avatar is still a member.
