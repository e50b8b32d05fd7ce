# A listener that had every chat was reset

Found by the chat tester, a model, on real processes without a fault. A speaker chatted in regions A, B and A within 500 ms.

## Cause

A's notice spanned B's version. A view forgets the sent versions of a closed notice, so B's notice looked unsent.

## Fix

Chats share a notice only within one ownership epoch, so notices never overlap. A speaker that returns to a region causes one more notice.

## Tests

`ChatNoticeTest.noticeSpansNoVersionThatSpeakerHadInAnotherRegion` and `ViewChatPropertyTest.deliversEveryChatWithoutResetThroughRapidHandoffs`. The fake regions had sent one notice for each chat, and can now merge them by the real key.
