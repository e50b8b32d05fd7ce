# One gateway's wrong wall clock ended sessions with valid tokens

**Found by** the client tester, a model. With one of three gateways 20 minutes ahead, 3 of 15 sessions and 5 of 15 logins ended as `UNAUTHORIZED`.

**Cause.** Both clients believed the first rejection.

**Fix.** A rejection is final once three addresses have given it, or rejections have gone on for 700 ms without a welcome. Leeway at the gateway would
cover only small errors, and lengthen every token.

**Test.** `FailoverTest` in Java, and `failover.test.ts`. The TypeScript test that expected the end after one connection now expects it within a time
limit.

**Cost.** A bad token takes three handshakes to be reported, or about 1 s with fewer addresses. Behind one balancer's address, a login that meets the
wrong gateway in every attempt of that second still ends.

## While the other gateways are down

A later client tester, a model, noted that one wrong clock could still end a session. The 700 ms passed when that gateway was the only reachable one, and its aliases counted as further addresses.
Now only the known gateways' own addresses count, and the rejections of just one of several are final after 30 s. The same two test files cover it.
An expired token is thus reported 30 s late while only one gateway is reachable under its own address. A first login still has the old rule, since it knows only seeds.
