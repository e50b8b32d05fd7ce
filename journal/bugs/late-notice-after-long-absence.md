# A resumed view passed chat that preceded its lookback

**Found by** the simulation campaign: `throng simulate --seed 980081 --workload CROSSING` at commit 3b913072 reported "client 36 missed group chat 103 in version 60 of member 37".
The author of the chat notices, a model, had found a silent variant by reading.

**Cause.** The search for missed chat covers 8 s, and relied on notices for older chat. In the seed, the speaker's region committed few ticks for 11 s, so the notice had not been sent. The speaker entered after the chat, and the reset came 650 ms later.
In the variant, the speaker's roster lacked the listener, so there was no notice. Its region was unreadable for 11 s, and a second resume discarded the first view's wait.

**Fix.** The cursor itself is the evidence: no view has read an online member that it lacks. Before such a member enters, the view reads its session back to the listener's login or the member's join, or for 10 s.
It resets the session if it finds an unsent chat without a notice before the lookback, or none of those three starts. It does not send that chat, since the start of the membership has no exact time.

| Option | Why it was not built |
| --- | --- |
| Store an unbounded notice from version 1 | The next view would reset after any failover of over 1 s |
| Reset every cursor that is older than 8 s | An idle listener's cursor is that old, and one with a recent own version can lose the chat too |

**Tests.** In `ViewChatTest`, the former expected failures `doesNotPassChatThatPrecedesLookbackWhileItsNoticeIsLate` and `reportsExpiredChatWithoutNoticeOfOnlineSessionAfterTwoResumes`.
`memberThatPrecedesMembershipCausesNoResetAfterTwoResumes` and `silentSessionThatPrecedesLookbackCausesNoReset` require that no reset is needless. The seed passes at its commit with this fix, which resets client 36 for member 37. It was not run on real processes.

**Cost.** The reset is needless if that session had no chat. That needs a member that no view has shown for 10 s, or a resume between a reset and the members' entries, as in seed 991018 (`OVERLOAD`), which had a second reset after 14 ms.
A member that joined during an absence can wait for one more fetch.
