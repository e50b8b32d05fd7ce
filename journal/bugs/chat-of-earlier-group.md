# A new member brought a chat from an earlier group

Found by the simulator's campaign, in seed 930013.

## Cause

The speaker's roster listed the listener before the listener had joined. The view closed that chat's notice as not owed. When both joined another group, the search of the new member found the chat, and the speaker's roster let it through.

## Fix

A view remembers the versions of such a notice as settled. They count toward its limit of 16,384 versions.

## Test

`ViewChatTest.laterMembershipDeliversNoChatForWhichOnlySpeakersRosterListedListener`.
