# A second login and a failover reset a healthy client

**Found by** the tester of [the home shard's time of a login](chat-before-login-after-failover.md), a model, on real processes. That change caused it.

**How it showed.** A member chatted and logged out. A login then replaced the listener's session, which was under 10 s old, and its region's leader was paused. The resumed listener was reset for that chat, which its previous session had received.

**Cause.** A home shard learns only of the logins that bring an avatar online. The view took that time for the start of its own session, so the chat seemed to follow a login that a follower had dated late.

**Fix.** `Located` also has the epoch of the first session after that login. A view of a later session ignores the time.

**Tests.** `ViewChatTest.chatBeforeSecondLoginCausesNoResetAfterFailover`, which fails without the fix, and `RecentLogoutsTest` for the epoch.
On five real nodes, the tester's script reset 12 of 12 listeners before, and none with the fix.

The view fixture had hidden the bug. It dated every session's start, and kept logins and logouts for ever; now it dates only an offline avatar's login, and keeps both for 10 s.
`deliversChatAfterLoginIfLaggingFollowerTakesOverBeforeNotice` had replaced an online session, and now logs in an offline avatar. It fails if the view ignores the home shard's time.

**Cost.** `Located` has one more field in peer protocol 8.

## Open

| Case | Why no fix was built | Expected failure |
| --- | --- | --- |
| A chat just after a replacing login is lost, if a follower that lagged by over 250 ms takes over before its notice | Only the region applies that login. The previous session's time is a safe bound, but causes this bug | `deliversChatAfterSecondLoginIfLaggingFollowerTakesOverBeforeNotice` |
| A needless reset, if a session starts over 250 ms after the home shard's login, a member chats in between and logs out, and the listener resumes after a failover before the notice | The two times are those of a lagging follower, and ignoring them would lose chat | `chatDuringDelayedLoginCausesNoResetAfterFailover` |
| A needless reset by [the search for earlier chat](late-notice-after-long-absence.md), if the cursor lacks a member that has long been online, and the region's leader started from a snapshot without the listener's login | Without that frame, the member's unread versions can lie within the session | `memberThatPrecedesLoginCausesNoResetAfterSnapshotWithoutLoginFrame` |

The two resets are the tester's leads. They were reproduced in the view fixture only.
