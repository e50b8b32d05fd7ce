# A drained gateway behind HAProxy made logins late

**Found by** the client tester, a model. 21 of 500 logins had no answer within 1 s.

**Cause.** A drained gateway keeps its port open and closes each connection with 4008, so the TCP check passed. With one address, each refusal doubled
the backoff.

**Fix.** HAProxy checks `/ready` on the admin port. Until they know other gateways, both clients retry such an address at once, up to eight times.

**Test.** `FailoverTest` in Java, and `failover.test.ts`; `load-balancer.test.ts` for the check.

**Cost.** The balancer must reach the admin ports. A login to a gateway that is starting or full makes eight more handshakes.
