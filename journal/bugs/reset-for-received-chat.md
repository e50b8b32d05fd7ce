# Two absences reset a listener for a chat that it has had

Found by the chat tester, a model, on real processes. A speaker chats and logs out. The listener disconnects before the notice, twice for 4.7 s, with about 10 ms between.

## Cause

The cursor lacks the speaker and precedes the notice. It is the same cursor as that of a client that has missed the chat, which has expired.

## Fix

When a speaker's entry ends before the notices of its chats, the view has the own avatar store those versions as sent. A cursor at or after that own version proves them.
The first attempt included versions whose notices had been read; a later view could not verify so long a range, and 8 of 207 random histories had a reset.
The second reset 1 of 169 listeners on real processes, which reconnected at the logout: the old view's record reached the new view after that had read a notice and forgotten the chat.
A record now counts as sent once the speaker's entry has reached it. `ViewChatPropertyTest.deliversEveryChatWithoutResetWhenListenerReconnectsAtSpeakersLogout` failed for 10 of 47 seeds without that.

| Option | Why it was not built |
| --- | --- |
| Send the notice at the logout | It can overtake the listener's roster, which then excludes a new member's greeting |
| Keep the speaker's entry until the own version | A stall of the listener's region would delay another region's logout |

## Test, cost and what remains

`ViewChatTest.consecutiveAbsencesCauseNoResetForReceivedChatOfEndedSession` was the expected failure. Each listener logs one command if a speaker leaves within 1.5 s of its chat.

The reset remains if the first disconnection starts within a round trip and a commit of the leave, instead of 1.5 s. `consecutiveAbsencesThatStartAtSpeakersLeaveCauseNoReset` is the expected failure.
