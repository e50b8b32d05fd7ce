# A member that left its group during a partition was reset

Found by the chat tester, a model, on real processes. The listener's gateway could not reach the speaker's region for 6.5 s. The speaker chatted, and the listener sent `LeaveGroup` 3 s later.

## Cause

The own entry had passed the notice, so only the speaker's stale entry led a cursor to the chat. The leave made the speaker a distant stranger, whose entry the next selection or resume removed.

## Fix

The view has the own avatar store such notices as deferred, and keeps the entry until that is committed.

## Test and cost

`ViewChatTest.leaveCausesNoResetWhileNoticeOfStaleSpeakerIsOpen`, with and without a resume. The stale entry stays for a round trip, a commit and a selection.
