# A removed client that was not reading got later voice

**Found by** the tester of [the fix for a resume](removed-member-resumes-after-logout.md), a model.

**Cause.** Voice followed the roster in the versions that the view had sent. When a client read again, a voice frame could precede the view frame with its removal. After a logout, no version ended the voice at all.

**Fix.** The view also reports the group in the avatar's latest mirrored version, whether or not the client is writable. Voice needs both, and ends at a logout.

**Tests.** `SessionVoiceTest`, which fails without the fix, and `LogoutCatchUpTest.sendsDistantMemberOnlyUpToLogout` for the logout.
On five real nodes, 7 of 12 removed clients got later voice before, and 36 of 36 that had logged out. With the fix, none did.

**Cost.** A client gets no voice between its logout and the close.
