# A new member brought chat that an earlier session had received

**Found by** the simulator's campaign, in seeds 940048 and 940095. A listener logged in just before a power cut, resumed, and joined another group with a former member.
It got that member's chat to their earlier group a second time, 7 to 10 s late.

**Cause.** After a replay, [the login's time is unknown](chat-before-login-after-failover.md) and old frames are dated too late. So the search of the new member
reached the chat, and the speaker's roster alone let it through.

**Fix.** A chat to a former group needs evidence without times: the session's roster has listed the speaker in that group, or the speaker's roster is no older than the first that the view had of it.

**Test.** `EarlierGroupChatTest.withholdsChatOfEarlierSession`, which failed before, and both seeds.

**Cost.** A view remembers up to 200 groups. Chat to the listener's present group is judged as before.

## A former member did so too

**Found by** the campaign, in seeds 950065 and 950580. The listener logged in as a member, left the group, and resumed with an undated login.
The search of the former member, who was online, found chats from before the login. In one seed the roster had not changed since, so no roster version could exclude them.

**Fix.** With an undated login, a chat to a former group needs its notice if the speaker is no member and is out of range, as an offline speaker's chat does.

**Test.** `withholdsChatOfEarlierSessionFromDistantFormerMember`, which failed before. Both seeds pass, and their chat traces first differ at the faulty entry.

**Cost.** Such a chat of the present session waits for its notice. It is skipped if the notice is missing, and causes a reset if the speaker enters the view first.

## A nearby speaker, or a member of the new group

Such a speaker enters at once, and would pass a chat whose notice is on its way, so its chat needed no notice.

**Fix.** It needs one once it is 2 s old. A notice that is later than that causes a reset.

**Tests.** `withholdsChatOfEarlierSessionFromNearbyFormerMember` and `withholdsChatOfEarlierSessionFromMemberOfLaterGroup`, which were expected failures, and `resetsListenerIfNoticeOfNearbyFormerMemberIsLate`.

**Open.** A younger chat, or one that a replay has dated late, can still precede the login. Its notice reaches the new session, so waiting for that would not exclude it.
`withholdsChatJustBeforeLoginFromNearbyFormerMember` is the expected failure.
