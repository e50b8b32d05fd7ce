# Two short absences reset a client whose distant friend had left the group

Found by the author of the chat fixes, a model, with the chat tester's random sequences on real processes. The client was away twice for 4.2 s, and a distant member left the group at the start.
Before the fix, 86 of 99 such pairs were reset.

## Cause

The cursor's entry was now a stranger out of range. A view resets for such an entry if the cursor is over 8 s old, whether or not it has found the entity's versions, so that a forged cursor cannot tell the two cases apart.

## Fix

The avatar's committed membership changes show that the entity was a member, so the claim is not forged. If all its versions since the cursor have been checked, its entry ends without a reset.

## Test

`ViewChatTest.consecutiveAbsencesCauseNoResetForDistantMemberThatLeaves`, which failed before.
