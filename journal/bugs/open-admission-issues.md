# Open issues of admission, tokens and logouts

**Found by** models: the last row by the groups tester, the others by reading the code. None is fixed. Each has a test that is marked as an expected failure.

| Issue | Cause, by reading | Test |
| --- | --- | --- |
| A full hotspot refuses a party's first member, and admits the others once there is room | A refusal covers only logins that start within 1 s. Covering later ones would refuse them while there is room. The refused member's retry is a straggler's | `PartyAdmissionTest.partyThatFullHotspotHasRefusedIsNotAdmittedInPart` |
| A stored `iat` that is 30 minutes ahead outranks correct tokens | A shard has no wall clock, and compares it only with a token's `exp` | `PartyMembershipTest.correctTokenReplacesStoredIssueTimeThatIsHalfAnHourAhead` |
| A token without `iat` restores a role that was revoked before the upgrade | World format 3 stored no expiry for an avatar | `PartyMembershipTest.tokenWithoutIssueTimeThatWasRevokedBeforeUpgradeRestoresNoRole` |
| A session that reconnects during its logout gets no results for its last actions | The gateway sends the final state only for an empty cursor | `LogoutOutcomeTest.logoutThatIsAppliedDuringAReconnectReportsItsResults` |

## The refusal of a party

When the later member logs in, the first has been refused and its client has stopped, and the cluster has room. Admitting the later member admits a part of the party. Refusing it is
a refusal while there is room. Every length of the covered interval breaks one of the two rules, so no fix is possible. The present length lets the party in, and the refused member's retry always succeeds.

## The two cases of tokens

**A stored `iat` that is ahead.** A correct token at 12:00 after a stored 12:30 gives the same log entry as its replay at 12:31, which must be ignored. So no rule over
the present entries fixes it. A login that carried its gateway's wall clock could; that changes three peer messages and three commands, and was not attempted.

**A token without `iat`.** Format 3 stores the same avatar after a grant and its revocation as after two ordinary logins. The granting token is a replay in the first
history and a valid new grant in the second, so no rule is right for both.
