# An abandoned login fenced a delayed one

**Found by** the clients tester, a model.

**Symptom.** A login had no network for 4 s. A later one was pending, and its application closed it. The first then arrived, and ended as `FENCED`.

**Cause.** [A login of that age is answered](earlier-login-unanswered.md) if the later one was ever repeated, which does not show that it is still alive.

**Fix.** Only a repetition of the later login fences the earlier ones that are 4 s old.

**Failed attempts.** The first fix required a repetition since the earlier login began to wait. Its reviewer, a model, showed that a login that was abandoned after such a repetition
still fenced for 1 s. Requiring a repetition between two overdue requests of the earlier login missed the 5 s, since those requests are 1.3 s apart.

**Test.** `SessionKnownIssuesTest.abandonedLaterLoginDoesNotFenceDelayedLogin`. Its first case failed without a fix, and its second with the first fix.
