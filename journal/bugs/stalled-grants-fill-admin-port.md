# Stalled grants filled the admin port

**Found by** the operations tester, a model, as a lead. With four of six node processes killed and 700 callers repeating grants at one node, all of 40 requests for its `/health` were reset. So were 40 at under 200 new grants a second.

**Cause.** A grant holds its connection for up to 10 s, and nothing kept grants from taking all 512.

**Fix.** A node lets 448 grants wait, and answers further ones with 503 at once. Every 503 closes its connection, since an idle one counts too. In the same runs, all 80 probes got 200.

**Test.** `AdminApiTest.refusesExcessGrantAndClosesItsConnection`.

**Cost.** Callers beyond 448 at one node get 503 on a healthy cluster too; 400 callers got none.

## Requests without a status

Before and after that fix, 12% and 15% of those 400 callers' 6,000 requests failed without a status. The JDK's server keeps 200 idle connections, and closes a further one unannounced while its caller sends the next request.

**A fix that was undone.** With 448 idle connections, all 6,000 requests got 200. But idle connections count toward the limit of 512 for 30 s or more. A fix tester, a model, let one backend keep 440 of them
and another wait in an outage: 143 of 176 and 118 of 174 health probes of a live node were reset. That is worse than a grant that must be repeated. Announcing the close in the response was not tried.

**Test.** `AdminApiTest.keepsIdleConnectionOfEveryAllowedCaller` is an expected failure.
