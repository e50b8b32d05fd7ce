# Clients never dialled the gateway of a half-open connection

**Found by** the web, gateway and client testers, all models. After a network change without a reset, a client with one reachable gateway hung until
its avatar expired, and was not told. With three gateways it froze for 6.4 to 6.6 s.

**Cause.** Both libraries skipped every address that had an open connection. The active one is never closed for silence, and a standby only after 5 s.

**Fix.** A connection blocks its address only while it is responsive: a standby until it has owed an answer for 200 ms, the active one until it has
been silent for 500 ms. Such addresses come last in a round, since the gateway has more often failed than the connection. In TypeScript, rounds with
nothing to dial at first still doubled the backoff, which made the one-gateway test fail at random. They no longer do.

**Test.** `FailoverTest` in Java, and `failover.test.ts`, with one, two and three gateways.

**Cost.** When all of at most three gateways stall, each client opens one more connection to each.
