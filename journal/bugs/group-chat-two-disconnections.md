# Two short disconnections lost a group chat

Found by the view tester, a model. A listener was away for 4.4 s, got one frame, and was away for 4.4 s again. A member logged in, chatted and logged out at the start. The listener got neither the chat nor a reset in 6 of 6 rounds.

## Cause

Any frame restarted the 7 s after which a client in a group asks for a reset. Members enter 150 ms or more after a resume, so the one frame did not have the speaker, and the second resume searched only 8 s back.

## Failed attempt

The client libraries counted the first second after `Resumed` as part of the absence. The listener then got a reset although neither absence lasted 5 s, which breaks the promise of a resume without one.

## Fix and tests

With [notices](group-chat-notices.md) the listener gets the chat, and the libraries have no limit. The tests are `ViewChatTest.deliversChatOfEndedSessionToViewThatResumesAfterLookback`,
`ClientSessionTest.keepsCursorOfMemberWhoseShortAbsencesAddUp` and `long-absence.test.ts`.
