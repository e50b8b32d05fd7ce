# A logout after a reconnect overtook the group chat of the absence

**Found by** the history tester, a model. A client queued a `Logout` during a reconnect of 3 s, in which a member logged in and chatted. It lacked the chat: with a reset if the chat had
its notice, and otherwise silently.

**Cause.** The own avatar's last version was sent at once, and closes the session. The search for a member's chat takes round trips, and up to 150 ms for a logout report.
A view also ignored deferred notices at a logout, and could not read its own history once its avatar was offline.

**Fix.** `LastVersionGate` delays the last version until the resumed view has read every member, and no notice is open. After 1 s the session is reset instead.

**Tests.** `ViewChatTest.deliversChatOfAbsenceBeforeLogoutThatFollowsResume` (six of nine cases failed before) and `resetsListenerThatLogsOutWhileChatIsUnreadable` (both failed).
On real processes, 20 of 20 listeners got the chat without a reset in both variants; before, none got it.

**Cost.** The result of a group member's `Logout` that follows a resume at once waits for that search, and for 1 s and a reset if a member's region or home shard does not answer.
It also [waits for strangers and new members](logout-overtakes-waiting-entry.md).

## Faults that remained

**Found by** the chat tester, a model. The fixes have unit tests in `ViewChatTest`, each seen to fail before. They were not run on real processes.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Needless resets while a party of 50 logs out | The gate needed one frame in which all members were read, and each logout made one unread | Each member must be read once | `doesNotResetResumedListenerThatLogsOutWhileOtherMembersLogOut` |
| A logout passed the notice of a stale speaker silently | The gate counted only deferred notices | It counts every bounded notice, and passed ones that are still unread | `resetsListenerThatLogsOutWhileNoticeOfStaleSpeakerIsOpen` |

A resume after the logout also [lacked the former members](resume-after-logout-lacks-members.md).
