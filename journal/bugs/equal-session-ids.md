# Two members with one `sessionId` locked their party out

**Found by** the world tester, a model. The second member's login to a full cluster got no answer, and the party was still refused after the cluster had emptied.

**Cause.** A decision remembered its proposed refusals by session alone. The second was never proposed, so the decision never ended.

**Fix.** It remembers them by avatar and session.

**Test.** `GroupVerdictTest.refusesMembersWithEqualSessionIdsAndAdmitsRetry`. The fix has no cost.
