# After a restart, a new member got old group chat

Found by the history tester, a model, on real processes. A speaker had chatted and logged out, and its region had been idle since. After a restart, a later member got that chat, whatever its age.

## Cause

A replay dates frames at the replay, and a home shard's new leader reports old logouts again. The view's search took the chat for a new one.

## Fix and test

If an offline speaker's frame was replayed or restored, its chat needs a notice, which an avatar receives only while it is online. The test is `ViewChatTest.deliversNoOldChatThatIdleRegionHasRestoredAfterLogin`.

## Cost and what remains

Such a chat waits up to 1.5 s for its notice. If the speaker's roster did not list the listener yet, none comes, and the chat was skipped silently. The session is now reset if the
[age of the logout](chat-without-notice.md), less a tick for each later version, puts the chat within the membership. That is only a bound, so sending the chat could show a later member what preceded its join.
The test is `deliversRestoredChatWithoutNoticeOfOfflineSpeaker`, which was an expected failure.

A home shard's new leader [now has that age too](chat-without-notice.md#after-a-failover-of-the-home-shard), so `deliversRestoredChatWithoutNoticeOfOfflineSpeakerAfterHomeFailover` passes. If it has replayed the logout, the reset can be for a chat from before the join.

One expected failure remains. It passes if the new leader has applied the frames on time.

- `deliversNoOldChatOfOnlineSpeakerThatRegionHasRestored`: the speaker's region has no leader during a member's login, and the restore dates the chat after that login. The chat's notice is no evidence,
  since the region sends it after the outage. No committed fact orders the two. A reset was considered and not built: after a power cut it would hit the members whose chat does follow their login too.
