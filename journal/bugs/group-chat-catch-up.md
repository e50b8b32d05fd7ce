# A catch-up filtered group chat by the present group

Found by the gateway tester, a model. Two clients did not read for 4.5 s. One joined a group 500 ms after a chat, and received it. The other left 500 ms after it, and never did.

## Cause

A frame writes the own entry first, which advanced the view's group to the present. The older versions of all other entries were then filtered by that group.
A resume also treated a distant former member as a stranger, and sent none of its versions.

## Fix

`GroupChatFilter` compares the time of the chat's frame with the time of the avatar's latest change of group. For earlier chats, the speaker's roster decides, which the
chat's record now has. A former member is followed at any distance up to its last chat to the client.

Either rule alone is wrong. A resumed view does not know when it joined, and a client could forge that part of its cursor. The speaker's roster can lag a join
by a failover, in which the new member would miss chats that it got before this change.

## Tests

`ViewChatTest.catchUpOfNewMemberHasOnlyChatAfterItsJoin` and `catchUpOfFormerMemberHasOnlyChatBeforeItsLeave`. The fixture's client made the same mistake as the gateway, and now
expects the group at the time of the version.

## Cost

A resume whose absence included a change of roster subscribes to up to 50 regions that only its cursor names.
