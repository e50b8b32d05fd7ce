# One token with times in milliseconds froze a role and a party

**Found by** the tester of leads, a model. After one token with `iat: Date.now()`, no correct token could revoke `performer` or remove a member.

**Cause.** The gateway bounded `iat` only by `exp`, and the stored time outranked every later token.

**Fix.** The gateway refuses an `iat` over 60 s ahead of its clock, and an `exp` beyond the year 9999. A shard has no wall clock, but a verified token proves
that the time was before its `exp`. A stored `iat` over 10 minutes beyond that was in the future, and the token replaces it.

**Test.** `JwtTokensTest`, `PartyMembershipTest.correctTokenReplacesStoredTimesInMilliseconds`, and `UpgradeTest` with a world of release 0.2.0.

**Cost.** A gateway whose wall clock is over 60 s behind the issuer's refuses fresh tokens. A stored time that is ahead by less than a token's lifetime plus
10 minutes stays in force until it has passed.
