# A group chat in a restored session's first version was lost

**Found by** the history tester, a model, by reading.

**Cause.** A restored session keeps its epoch, and a leader logs inputs speculatively, so a queued chat can be applied by the entry that installs the avatar. A view enters a speaker at the version before its chat.
That version has none, so `MissedChatSearch` took the chat as not owed, and its notice was closed without a reset.

**Fix.** From world format 5 on, the entry that installs an avatar from its home shard applies no group chat of it. The leader logs the input again. A reset in the view would have been as small, but would not deliver the chat.

**Test.** `RestoredSessionChatTest`, which failed before. Not run on real processes, where a resent input must reach the region within four entries before the avatar.

**Cost.** Such a chat, and the inputs after it, wait for one more commit.
