# A replayed token without `iat` restored a revoked role or party

**Found by** the developers, who recorded it as a limit in [token-order.md](../token-order.md).

**Cause.** Such a token always counted as the avatar's newest.

**Fix.** An avatar stores the latest `exp` of its logins. A token without `iat` that expires earlier may be a replay, so it can remove claims but not add them.

**Rejected by reasoning.** Refusing such tokens breaks existing login services. Ignoring them by `exp` alone would also ignore a short token that revokes a long one.

**Test.** `PartyMembershipTest.replayedTokenWithoutIssueTimeRestoresNeitherRoleNorParty`. `TokenClaimsTest.performerFollowsNewestToken` expected the replay to
work; its last token now expires later than the others.

**Cost.** Without `iat`, a short token cannot grant a role or party after a longer one, and two tokens with equal `exp` are ordered by their logins. Earlier
formats stored no `exp`, so the protection starts with an avatar's first login after the upgrade.
