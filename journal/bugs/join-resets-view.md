# A client that joined a chatting group in a crowd was reset

Found by the history tester, a model, on real processes: 11 of 15 joins with one broken link, and once without a fault on busy CPUs. It breaks VIEW-7 and VIEW-9.

## Cause

The members were in the joiner's second tier, and the frame with its join reached the gateway after their next chat. A sample passed that chat's version.
A client drops the events of a version that it has passed, so the view had to reset it.

## Fix

The mirror records each group chat whose roster lists an avatar that it does not have in that group (`EarlyGroupChats`). That avatar's view holds the speaker at its version until it has read the own versions
up to the chat's time (`PendingJoinFilter`). While the mirror has a join that the view has not reached, the view holds that whole group.

A passed chat whose roster lacks the listener no longer causes a reset, and is not delivered. Neither client had been told of the join when it was committed, and the first tier applies the same rule.

| Option | Why it was not built |
| --- | --- |
| Hold every grouped avatar while the own region is late | Each failover would stop the second tier of clients that join nothing |
| Send a snapshot after every group chat, and read its frames | Every viewer of a speaker would pay for it |
| Hold while a `JoinGroup` is unanswered | A token also changes the group |

## Tests

`SecondTierJoinTest`, in which the cases of this bug failed before. Each condition of the fix has a test that fails without it.
On real processes, 12 joins with a broken link caused no reset. Six of them also compared the chats: the joiner got all 1,640 whose roster listed it.

## Cost

A held speaker misses the 2 Hz for as long as the own region is late. One whose roster still lists a former member can miss one update of that member. Meanwhile that view's second-tier updates are snapshots.
The mirror reads one row for each member of a group chat, and a view makes one hash lookup in each frame. Two pairs of `ViewBenchmark` runs, which have no chat, showed the same bytes and no difference in time beyond the noise of a loaded machine.

## Open

The reset remains if a keyframe covers the chat while the join is still late, since the mirror then applies no frame with it. `deliversChatWithinKeyframeThatPrecedesOwnJoin` is the expected failure.
Only the first option above would prevent that. By reading, it also remains if the mirror applies the chat while the view writes that speaker's list.
