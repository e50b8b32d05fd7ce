# A stranger's invitations cancelled an acknowledged one

**Found by** the input tester, a model. One stranger created 16 groups in 6 s and invited the target to each. The target's `JoinGroup` to a friend's group then got `NOT_INVITED`.

**Cause.** An avatar kept 16 invitations and dropped the oldest.

**Fix.** Each inviter has one invitation, for up to 64 inviters. A further one replaces only an invitation from an earlier session, and otherwise gets `BUSY`.

**Test.** `PartyMembershipTest.strangersCannotDisplaceInvitation`.

**Cost.** 64 accounts can block an avatar's further invitations until its next login. An inviter's new invitation replaces its own earlier one.
