# A view could not know that it had missed a group chat

Found by the view and history testers, both models, and by the simulator's campaign. A chat was lost without a reset if its speaker logged out in an unreachable region, or left the group within the
listener's disconnection, or if the listener resumed twice.

## Cause

A view searched its members' frames, and nothing committed said what it should find. Each earlier fix widened the search or guessed when to reset.

## Fix

The speaker's region sends each member a notice, and the member's own entry does not pass it before the chat ([since replaced](../group-streams.md)). An avatar also keeps its recent changes of roster,
so a resumed view searches former members before a selection shows them. The guessed resets, in the gateway and in both client libraries, are gone, except for an online member whose frames expire unread: without that one, a late or missing notice lost the chat.

| Option | Result |
| --- | --- |
| Send the notice at once | Not built: the own entry would wait whenever a notice overtook the speaker's frame |
| Let the notice enter the speaker, so that the cursor carries the debt | Not built: a whole state for each member, and entries for chats from before the login |
| Bound the search by the listener's latest join | Removed: it skipped the chats of an earlier membership |
| Bound it by the time of the login's frame | Only if the present leader published that frame. A replay after a power cut dates it too late (seeds 920551 and 920942) |
| Take any newer roster without the listener for its leave | Only if that roster follows a removal. Two first logins each lack the other |

## Tests

`ViewChatTest`, whose expected failures now pass, `ChatNoticeTest` and `ViewChatPropertyTest`. With notices alone, 16 of 1,200 random histories failed: seven lost a chat, three had a needless reset, and six showed a member unmarked
that had entered behind within 150 ms of a resume. With the fixes for those, none of 2,000 failed. The earlier view code fails 25 of the 94 histories that run by default.

## Cost and what remains

A speaker causes up to 49 messages every 500 ms, none for members in its own region, and a version of each online member. An open notice at first
[delayed acknowledgements](chat-notice-delays-acknowledgements.md). A member's new session enters 150 ms later. None of this was timed. World format 4 and peer protocol 7 have the new fields.

A late or missing notice still [lost a chat](chat-without-notice.md).
