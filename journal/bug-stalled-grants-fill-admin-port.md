# Stalled grants filled the admin port

**Found by** the operations tester, a model, as a lead. With four of six node processes killed and 700 callers repeating grants at one node, all of 40 requests for its `/health` were reset. So were 40 at under 200 new grants a second.

**Cause.** A grant holds its connection for up to 10 s, and nothing kept grants from taking all 512.

**Fix.** A node lets 448 grants wait, and answers further ones with 503 at once. Every 503 closes its connection, since an idle one counts too. In the same runs, all 80 probes got 200.

**Test.** `AdminApiTest.refusesExcessGrantAndClosesItsConnection`.

**Cost.** Callers beyond 448 at one node get 503 on a healthy cluster too; 400 callers got none. Before and after the fix, 12% and 15% of those callers' 6,000 requests failed without a status, and would need a repetition. The cause was not established; the JDK's server keeps only 200 idle connections.
