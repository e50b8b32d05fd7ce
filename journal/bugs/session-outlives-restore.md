# A session from before a restore never ended

Found by the leads tester, a model; the silence of 60 s was known from [the independent check](../independent-check.md). A client that outlived a restore got no frame and no error
until its avatar expired, and never if the avatar had logged in again.

## Cause

A gateway ignores `Fenced` with a lower epoch than the session's, and `Attached` with a lower version, since both may come from a deposed leader. After a restore they are the truth. A session
that the backup held could even resume, with a cursor from the other history, once the versions had caught up.

## Fix

The world knows a session by the client's identifier plus an offset, which is 0 until the first restore and differs after each. No earlier session therefore matches. The owner answers
a resume of another session only after a commit. If that resume names an epoch at least as great as the avatar's, this world never had the session, and it ends as `EXPIRED` with the restore
in its reason. The client protocol is unchanged.

## Tests and cost

`AttachmentsTest.endsResumeOfSessionThatThisWorldNeverHad` and `RestoreTest`. A session ends even if nothing happened between the backup and the restore. An old session whose avatar has
since reached a greater epoch ends as `FENCED`.
