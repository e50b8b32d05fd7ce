# Former members in the second tier vanish at a reconnect

Found by a fix tester, a model, on real processes without a fault. It breaks VIEW-2, VIEW-5 and VIEW-7. **It is open, and no fix was tried.**

## Symptom

A client in a crowd resumes 3 s after its `LeaveGroup`, and its former members are in its second tier. Each gets `onLeave`, and `onEnter` 140 to 660 ms later: 18 of 18 entries, with and without chat.
A resume 14 s after the leave showed it for 0 of 18. No client was reset, and no chat was lost. The remaining members' views lose the leaver likewise, also at a gateway failover.

## Cause, from reading

The constructor of `Interests` makes each avatar of the attachment's `membershipChanges`, which cover 200 versions, a candidate for the chat search. `ViewLists.readEntrant` skips an avatar whose search has not ended,
and `ClientView.writeTierChanges` writes `END_RESUME` without waiting for it. The client then removes the entry, which is still detached. `pendingJoin.isHeld` in `writeWaitingEntries` skips entries in the same way.

## Tests

`SecondTierJoinTest.formerMemberStaysVisibleAtResumeSoonAfterLeave` is the expected failure. `formerMemberStaysVisibleAtResumeLongAfterLeave` is its control, and passes.
