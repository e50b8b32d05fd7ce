# A login without `party` stayed in a party of release 0.1.0

**Found by** the backup tester, a model. After the upgrade, an avatar whose token named no party kept the party and its chat.

**Cause.** A login withdraws from the party of the previous token, which format 2 did not store.

**Fix.** The party of an avatar without stored claims counts as claimed. An avatar that has logged in under release 0.2.0 since cannot tell a token's party from
an invitation, so its first login asks the party to remove it if it is listed.

**Test.** `PartyMembershipTest.loginWithoutPartyLeavesPartyOfFormat2`, with and without a login under format 3. `UpgradeTest` had relied on the bug: it logged
the party's members in without `party`, and now names it.

**Cost.** Format 2 did not record invitations either, so an avatar that was invited into a party under release 0.1.0 leaves it too.
