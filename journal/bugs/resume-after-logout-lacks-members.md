# A resume after the logout lost group chat, or was reset needlessly

Found by the chat tester and the client tester, both models, on real processes. The listener's `Logout` was applied before its resume. It silently lost the chat of a member that had left, and a chat with a deferred notice.
After its own `LeaveGroup` it was reset, even if nobody had chatted.

## Cause

The logout cleared the avatar's membership changes and notices, so the view that the gateway opened from the home shard's answer had neither. An earlier fix reset the session if the listener's own group had changed, which covered one of the three cases.

## Fix

From world format 5 on, the logout's handoff carries both. The home shard takes them from the avatar and keeps them, with the last roster, for the 10 s in which it reports the logout. Such a view is now like any other, and the special reset is gone.

## Tests

`LogoutChatTest` in the simulator, and in `ViewChatTest` `deliversChatToListenerWhoseLogoutPrecedesResume`, which replaces a test that allowed the reset,
`deliversChatOfVisibleSpeakerToListenerWhoseLeaveAndLogoutPrecedeResume` and `deliversChatOfDeferredNoticeToListenerWhoseLogoutPrecedesResume`.

## Cost

A home shard's replica holds these lists in memory for each recent logout, a follower for at most 4,096. Stored avatars do not grow. Peer protocol 8 has the answer's new field.
