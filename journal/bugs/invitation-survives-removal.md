# A removed party member rejoined through an earlier invitation

**Found by** the input and world testers, both models. The member had kept an unused invitation, or had invited a second account that invited it back.

**Cause.** Invitations were stored only at the invited avatar, for ever, and the home shard accepted any join.

**Fix.** An invitation carries the inviter's roster version. A token that removes anyone from the party or its list starts a new version, and earlier invitations
get `NOT_INVITED`.

**Test.** `PartyMembershipTest.removalVoidsInvitationsOfRemovedMemberAndToIt` and `removalOfMemberThatHasLeftVoidsItsInvitation`.

**Cost.** A removal also voids the other members' invitations. Invitations to a party from before the upgrade have no version, and are void.
