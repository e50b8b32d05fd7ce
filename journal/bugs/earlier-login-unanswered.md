# The earlier of two waiting logins had no answer after 5 s

**Found by** a model that read the code.

**Cause.** A later login of the same avatar replaces a waiting one, which started again after the later one's refusal.

**Fix.** A login that is 4 s old and waits behind a later one ends as `FENCED`. The later one must have been repeated, so that a single delayed copy fences nobody.

**Test.** `PartyAdmissionTest.earlierOfTwoWaitingLoginsIsAnsweredWithinFiveSeconds`.

**Cost.** The earlier login is fenced even if the later one is then refused.

## The first fix was incomplete

**Found by** the chat tester, a model: the earlier login was answered after 8.6 s in 19 of 24 cases.

**Cause.** The party's refusal comes 4.1 s after the earlier login's start, and went only to the later session. The fence needed a repetition of the later
login between 4.0 and 4.1 s. Otherwise the earlier login counted as a refused member's next one, and started a second decision.

**Fix.** The refusal also goes to each earlier login whose token has the same party and members. Without a party it goes only to one that is 4 s old, since
another spawn point may have room. A replaced login is recorded as an earlier one at once, since the refusal may come before its next repetition.

**Tests.** `PartyAdmissionTest.refusalOfPartyAnswersBothWaitingLoginsOfMember`, of which 3 of 6 cases failed without the fix, and
`refusalOfLaterLoginWithOversizedPartyDoesNotCoverEarlierLogin`.

## Logins with different parties

**Found by** a model that read the code. If the later login's refusal did not cover the earlier one, that was answered after more than 5 s.

**Cause.** The earlier login started a new search, with a new timeout of 4 s. It also started only at its gateway's next repetition, which backs off to over 1 s.

**Fix.** The time for which a login was displaced counts towards its search's fallback and timeout, also in its group's decision, and at least 400 ms remain.
The later login's refusal sends the earlier one a challenge, so its gateway repeats it at the client's next `Ping`. An earlier login that is already 4 s old is fenced instead, if the
later one was repeated within the last second.

**Failed attempt.** Counting the time alone left the cases with a refusal after 3.8 s, because of the backoff. Counting every login's age was rejected by reading: a login that a
failover has delayed would be refused before the avatars are counted again.

**Tests.** In `PartyAdmissionTest`: `refusalOfLaterLoginDoesNotRestartSearchOfEarlierLogin`, `refusalOfLaterLoginDoesNotRestartTimeoutOfOtherParty` and
`earlierLoginIsAnsweredWithinFiveSecondsAtEveryOffset`.

**Cost.** `AdmissionRequest` has one more field in peer protocol 8. A resumed login has less time in which a split can make room for it.

## An abandoned later login (open)

**Found by** the admission tester, a model. If the later client closed when the earlier login was 3.7 to 4 s old, that was answered after 5.3 to 6.3 s in 25 of 32 cases.
Another tester showed it without parties: in a full cluster, 51 of 300 first logins took over 5 s, and up to 7.6 s.

**Cause.** The fence needed another repetition of the later login, and the challenge needed its refusal. With neither, the earlier login waited for its gateway's backoff.

**Attempt.** Every tick decided instead: it challenged an earlier login once the later one counted as abandoned, and fenced it at 4 s if the later one was repeated within the last second.
The tester's script passed. **It was undone**, since an abandoned login could then fence a live one, which `SessionKnownIssuesTest.abandonedLaterLoginDoesNotFenceDelayedLogin` caught.
An abandonment takes 1 s to notice, so at 4 s the shard must choose between that wrong answer and a late one.

**Test.** `PartyAdmissionTest.earlierLoginIsAnsweredWithinFiveSecondsIfLaterLoginIsAbandoned`, an expected failure.
