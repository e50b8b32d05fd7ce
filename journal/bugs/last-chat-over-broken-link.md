# A broken link lost the last chat before a leave

Found by the view tester, a model. The link from a distant member's region to the listener's gateway broke, the member chatted, and one of them left the group.
The listener got neither the chat nor a reset in 12 of 12 rounds.

## Cause

The new roster came through the listener's own region, before the speaker's frame. The entry lacked nothing that the mirror had, so the next selection removed it.

## Fix

`MemberEntries` keeps searching a former member's frames until its region is confirmed beyond the moment at which the view learned of the leave. The avatar enters again for a chat
that it finds, and the session is reset if the frames have expired. A former member within range stays in the first tier for that time.
Keeping every entry, as the tester suggested, was not built: the usual path for steps checks no range, and would show the stranger's movement once the link works.

## Tests, cost and what remains

`ViewChatTest.deliversLastChatOfFormerMemberWhoseFramesAreLate` and `resetsViewThatCouldNotReachFormerMemberBeforeItsChatExpired` failed before the fix.
A gateway stays subscribed to a former member's silent region for up to 60 s.

The chat was still lost if the listener resumed before the frames arrived, or if the link stayed broken for 60 s, or for 10 s after the speaker's logout.
[Notices](group-chat-notices.md) fixed that, and now decide the reset.
