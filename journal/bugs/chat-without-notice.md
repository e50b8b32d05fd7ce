# A chat with a late or missing notice was lost without a reset

Found by the author of the chat notices, a model, by reading, and shown in `ViewChatTest`. A member logged in, chatted and logged out in a region that the listener's gateway could not read for 11 s.

## Cause

Only a notice told a view of a session that it had never read. A speaker whose roster lacks the listener sends none. A late one reached a later view, which took the cursor's version of the speaker's next session as proof of the chat.

## Fix

A home shard's answer for an offline avatar has its last version. If the answers show a session that the view has not read for 1 s, the view opens a notice itself and [defers](chat-notice-delays-acknowledgements.md) it, so the chat arrives or the session is reset.
Two mistakes showed on the way: a sent chat was not recorded unless the speaker's roster listed the listener, and a resumed view did not extend its membership over the own frames that it had fetched.

| Option | Why it was not built |
| --- | --- |
| Take any unread logout report as evidence | A home shard's new leader reports old logouts again, so a failover would reset listeners |
| Distrust the cursor if a notice is late | It resets every listener that resumes after an outage of its own region |
| Send notices through the group's shard | One more hop for every notice, and that shard's outage is why rosters lag |

## Tests

In `ViewChatTest`, the former expected failures `reportsExpiredChatOfEarlierSessionWhoseNoticeArrivesAfterResume` and `reportsExpiredChatOfEndedSessionWhoseRosterLackedListener`, and `deliversChatOfEndedSessionWhoseRosterLackedListener`,
`resumeReportsChatOfUnreachableOnlineMemberWithoutNotice` and `reportsExpiredSessionThatBeganAndEndedWhileHomeShardWasUnreachableToo`. Two more require that no reset is needless.

## Cost and what remains

A home shard reads an offline avatar's row for each answer, which was not timed. A listener is reset if a member's ended session stays unreadable for 10 s, even if it had no chat.

## A session within a disconnection

A view's first answer was its baseline, so such a session left no evidence. A home shard's leader now reports the age of each logout that it has applied itself, which peer protocol 8 carries.
A resumed view opens a notice if that logout can lie in its client's absence and the region is silent for 1 s. The session's first version is unknown, so that notice's search may end at a login.

A new test showed a second loss, which needed no fault: after an absence of 4 s, the view rejected a chat whose roster lacked the listener, because it had not yet loaded the own versions that prove the membership. It now loads them first.

The tests are `reportsExpiredChatWithoutNoticeOfSessionWithinDisconnection` and `deliversChatWithoutNoticeOfSessionWithinDisconnection`, which both failed before. `sessionWithinDisconnectionCausesNoResetIfItsRegionAnswersLate`
and `unreachableRegionOfSessionBeforeDisconnectionCausesNoReset` require that no reset is needless.

A speaker that is still online after a second resume is [checked by the cursor](late-notice-after-long-absence.md).

## After a failover of the home shard

A new leader reported the earlier logouts without an age, so they were no evidence. Every replica now records when it applied a logout, which is never before its commit.
A replay makes that time far too late, and an old logout's region no longer has the departure. So an inherited time opens a notice only after 3 s of silence, instead of 1 s.

The tests are the former expected failure `reportsExpiredChatWithoutNoticeOfSessionBeforeHomeFailover`, `oldLogoutCausesNoResetAfterHomeFailover` and `RecentLogoutsTest`. It was not run on real processes.
A resumed listener is now reset needlessly if a member's old logout has just been replayed, and its region is silent for 3 s. None of 136 campaign seeds opened such a notice.

## Open

| Case | Why no fix was built | Expected failure |
| --- | --- | --- |
| The home shard's leader has no report: it started from a later snapshot, or got the speaker in a split | The stored avatar has a last version, but neither the region nor the time of its logout. Taking that alone as evidence would reset every resumed listener with an offline member | `reportsChatWithoutNoticeOfSessionWhoseLogoutHasNoReport` |
| The session ended in an absence, its region is unreadable, and the client resumes again before a notice is stored | The second cursor is later than the logout. Ignoring the cursor would reset a listener for a session that it has read, which `unreachableRegionOfSessionBeforeDisconnectionCausesNoReset` forbids | `reportsExpiredChatWithoutNoticeOfEndedSessionAfterTwoResumes` |
