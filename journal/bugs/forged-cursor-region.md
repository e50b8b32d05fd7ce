# A forged cursor showed a stranger's region

Recorded as open in [position-leaks.md](../position-leaks.md), by a model. A resume subscribes to the first four regions of its cursor. A stranger that the mirror then had left the view
at once, and one that it lacked caused a reset after 900 ms. A client that stopped reading also got up to 9.5 s of a pinned avatar's walk out of range.

## Fix

An entry that is out of range, unknown or expired takes one path, `rejectClaim`. It ends when the areas around the own positions have been searched. The session is reset only
if the own avatar's version in the cursor is over 8 s old, since a neighbour's versions may then be gone. That depends on no stranger.

A catch-up of more than 16 versions ends a stranger's entry before its first position out of range.

The first attempt ended such entries after 900 ms, and failed an existing test that expects the exit within 500 ms.

## Tests

`ViewPrivacyTest.outcomeOfForgedCursorIsSameWhereverDistantStrangerIs` compares the outcome and its time to 100 ms. `catchUpFollowsPinnedStrangerOnlyUntilItLeavesPinRange` covers the walk.

## Cost and what remains

A stranger that is out of range stays for about 300 ms after a resume, marked stale. An idle client whose cursor has one is reset.
Finer timing was not examined: a mirrored stranger's old versions are fetched before it is rejected, which shows if the fetch takes over 275 ms.
