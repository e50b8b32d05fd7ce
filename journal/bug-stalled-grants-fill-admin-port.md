# Stalled grants filled the admin port

**Found by** the operations tester, a model, as a lead. With four of six node processes killed and 700 callers repeating grants at one node, all of 40 requests for its `/health` were reset. So were 40 at under 200 new grants a second.

**Cause.** A grant holds its connection for up to 10 s, and nothing kept grants from taking all 512.

**Fix.** A node lets 448 grants wait, and answers further ones with 503 at once. Every 503 closes its connection, since an idle one counts too. In the same runs, all 80 probes got 200.

**Test.** `AdminApiTest.refusesExcessGrantAndClosesItsConnection`.

**Cost.** Callers beyond 448 at one node get 503 on a healthy cluster too; 400 callers got none.

## Requests without a status

Before and after that fix, 12% and 15% of those 400 callers' 6,000 requests failed without a status. The JDK's server keeps 200 idle connections, and closes a further one unannounced while its caller sends the next request.

**Fix.** It keeps 448. All 6,000 requests then got 200. `AdminApiTest.keepsIdleConnectionOfEveryAllowedCaller` fails without that.

**Cost.** Idle connections count toward the limit of 512 for up to 30 s. With 700 callers, who exceed that limit, 2 of the 80 probes were reset in the one run with this change.
