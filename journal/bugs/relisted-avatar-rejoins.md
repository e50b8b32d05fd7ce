# Another member's tokens undid a leave

**Found by** the clients tester, a model.

**Symptom.** An avatar sent `LeaveGroup`. One token of another member then omitted it, and a later one listed it again. Without an action of its own it was back in the party,
visible to the members at any distance, and out of a group that it had created.

**Cause.** The claim of its own token outlived the leave, and a newly listed avatar with a claim joins.

**Fix.** From world format 5 on, a leave ends the claim, and the avatar's next login renews it.

**Rejected.** Ending it at the leave's answer would also end the claim of a login in between. Deleting it would keep a later token without the party from removing an avatar that was invited back.

**Tests.** `PartyMembershipTest.avatarThatHasLeftRejoinsOnlyByItsOwnLogin` failed without the fix. `leaveOfFormat4ReplaysWithItsRejoin` pins the earlier entries.

**Cost.** A studio cannot bring such an avatar back through the list alone.
