# A new login hid the last versions of the previous session

Found by the history tester and the gateway tester, both models. While a listener reconnected for 3 s, a first-tier avatar chatted, logged out and logged in again.
The listener got no chat and no reset, and the avatar left 12 to 14 versions early, in 6 of 6 rounds.

## Cause

History is read backwards from an entity's latest version. A login's arrival names only the home shard, so the search ended there, and the entry ended with it.

## Fix

The mirror's `LogoutTable` keeps each logout for 12 s, from frames and keyframes. An entry whose search reaches a login continues up to the logout with the preceding version.
If the table lacks that logout, the gateway asks the home shard for its region. If that fails too, the session is reset.

Putting the logout's frame into the login's arrival was not built: it changes replicated state.

## Tests

`ViewChatTest.sendsLastVersionsOfAvatarThatHasLoggedInAgain`, for members and strangers, after a resume and after a stall. The checker now rejects the exit of a member before
the last version of its session (`ViewTest.rejectsExitOfMemberBeforeItsLastVersion`). It cannot judge strangers, which may leave at any time.

## Cost

One table entry for each logout of the last 12 s. A home shard's leader answers a `Locate` with one more message for each such logout.
