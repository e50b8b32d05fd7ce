# A rejoin showed the group where the avatar had been as a stranger

Found by the view tester, a model, as a regression of [the group chat fix](group-chat-after-login.md). An avatar chatted, left its group, teleported 50 km away and back, and
joined again within 9 s. The members got 29 versions of the distant position.

## Cause

The view forgot which versions of a former member it had sent. At the rejoin, the search for missed chats found the delivered chat and replayed everything since.
No range was checked, because the avatar was a member again. The catch-up of a client that had not read, or was disconnected, had the same mistake.

## Fix

The view keeps a former member's last sent version. That alone does not cover a resumed view or a catch-up, so a run of versions also ends with the speaker's leave if it goes on
to a rejoin and is out of range. The avatar then enters again, before its next chat or at its latest version.

The first attempt ended a run only if it had both the leave and the rejoin. The tester's script passed, but its fuzzer still had 5 leaks in 50 s: the leave preceded the cursor, or the rejoin was in the next session.
A run therefore also ends with a leave that no rejoin follows, and before a teleport that precedes a join.

A catch-up still shows a stranger's teleport if the listener joins that stranger's group meanwhile (`catchUpShowsNoTeleportOfStrangerWhoseGroupListenerJoinsLater`, an expected failure), and, from the code, a walk before a first join.

## Test and cost

`ViewChatTest.rejoinShowsNoPositionThatMemberHadAsStranger` failed for all four states of the listener before the fix. `resumeShowsNoTeleportOfStrangerThatJoinsLater` and `replayShowsNoTeleportAfterLeaveOfMemberThatRejoinsInNextSession` failed with the first attempt.
A catch-up from the retained frames decodes each version's events once more, which was not timed. A view that resumed between the leave and the rejoin shows one more entry and exit of the avatar, at a position that it had as a member.
