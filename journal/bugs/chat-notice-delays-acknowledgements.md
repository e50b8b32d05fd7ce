# An unreachable speaker delayed its listeners' acknowledgements

Reported as a cost by the author of the chat notices, a model. It breaks P5 and P8.

## Cause

A view held its own entry before the notice of an unsent chat, and acknowledgements are part of the own versions.

## Fix

The own entry passes the notice if the speaker's entry is before the chat and marked, since the cursor then leads to the chat. A view that resumes from a cursor with a marked member reads the passed notices again.
If that entry must end first, at a logout, it waits until the chat has been found.

If the speaker has no such entry, as after its login, the view asks its own region to store the notice as deferred. The own entry continues once an own version shows that, and the next view gets the deferred notices with its attachment.

| Option | Why it was not built |
| --- | --- |
| Never hold, and read all passed notices after a resume | A view cannot tell an expired chat that was sent from one that was not. It would lose chat or reset needlessly |
| Put open notices into the cursor | View protocol 2 is released |
| Let the own region only repeat an open notice | The own entry would always have to stay before the latest repeat |
| Defer every open notice at once | Built and removed: a connection of a few milliseconds sent the chat but left its notice deferred, and 2 of 188 listeners on real processes were reset (`shortConnectionThatSendsChatLeavesNoDeferredNotice`) |
| Close any deferred notice that the view has not opened | Built and removed: it closed a notice that the previous view had created, and a random history lost five chats |

## Tests

`ViewChatPropertyTest.acknowledgesInputsWhileSpeakersAreUnreachable`, and `resumeFindsChatOfLaterSessionWhoseNoticePrecedesCursor` and `ownEntryContinuesWhileVisibleSpeakersRegionIsUnreachable` in `ViewChatTest`. The last replaces a test that required the stall.
For speakers without an entry: `ownEntryContinuesWhileSpeakerThatHasNotEnteredIsUnreachable`, which was an expected failure, `resumeFindsDeferredNoticeOfChatBeforeLookback`, `closingByPreviousViewHidesNoChatFromNextView`,
`ViewChatPropertyTest.acknowledgesInputsWhileSpeakersWithoutEntriesAreUnreachable` and `ChatNoticeTest`.

On five real nodes, with the speaker's region two hops from the gateway, the longest gap between acknowledgements was 103 ms in two rounds, and the chat arrived after the links healed. The machine was loaded, and CPU steal was not recorded.

## Cost

After a resume with a marked member, marked entries wait for a fetch of the own region's frames. If a speaker cannot enter again in the frame in which its entry ends, the session is reset. Neither was timed.

Each deferred notice costs two logged commands, and holds the own entry for a round trip and a commit, and up to 300 ms more after a resume: at most three versions in the random histories. World format 4 has the command and the avatar's field, and peer protocol 7 the request.
A chat that stays unreachable for 10 s still resets the listener.
