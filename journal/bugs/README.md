# Analysed bugs

One file for each bug: how it was found, its cause, the fix and its test. The testers and reviewers that the files name were models.
To list them all, run `grep -m1 '^# ' journal/bugs/*.md`.

Each file describes the code of its time, and is not updated afterwards. [docs/known-issues.md](../../docs/known-issues.md) lists the bugs that are open today.
Some files therefore name mechanisms and tests that no longer exist:

| Named here | Today |
| --- | --- |
| Chat notices and group chat in views: `ViewChatTest`, `ViewChatPropertyTest`, `ChatNoticeTest`, `EarlierGroupChatTest`, `RestoredSessionChatTest`, `LateJoinFrameTest` | [One stream per group](../group-streams.md) |
| Restore detection: `RestoreDetectorTest` | [A restore has its own identity](../restore-identity.md) |
| Evidence that a client still sends: `SessionRenewalTest` | [An expired session is restored when its client resumes](../sessions-in-outages.md) |
| The checker's excuses: `ExcusesTest`, `OpenExcusesTest` | [Exemptions](../../loadtest/README.md#exemptions): `DeadlineExemptionsTest`, `OpenExemptionsTest` |
| Standby connections of the Java client | Over UDP, [resumption tickets](../resumption-tickets.md) |

`git log --diff-filter=D -- '*/NAME.java'` finds the commit that deleted any other.
