# A former member got a chat that was sent after its leave

Found by the view tester, a model. The link from the leaver's region to its gateway broke, and another member chatted after its own roster had dropped the leaver. The leaver read it in 8 of 8 rounds.

## Cause

`GroupChatFilter` accepted a chat by the group in the mirror's latest own version, which was stale.

## Fix

A chat's record now has the version of the speaker's roster. A roster that is newer than the view's and lacks the avatar proves the leave. An older one that lacks it only precedes the join.
The tester suggested holding the version until the own region is confirmed. That was not built: it stalls the speaker's entry, and still delivers the chat if the leaver's region applies the leave late.

## Test and cost

`ViewChatTest.withholdsChatAfterLeaveThatListenersGatewayHasNotHeard` failed before the fix. A version with group chat is one varint larger.
