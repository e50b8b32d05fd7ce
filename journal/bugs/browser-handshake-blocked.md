# One paused gateway behind a load balancer delayed browser logins by 5 s

**Found by** the web tester, a model. Every third login from Chromium got its first answer after 5.1 to 5.4 s, while Node.js took 0.3 s.

**Cause.** A browser runs one WebSocket handshake at a time per address, so the parallel attempts queued behind the hung one. HAProxy kept the
gateway, whose kernel still accepted connections.

**Fix.** The TypeScript client aborts a handshake that blocks another after 700 ms, and doubles that timeout each time. HAProxy checks `/ready`.

**Test.** `failover.test.ts` for the client, and `load-balancer.test.ts` for the check.

**Cost.** On a path whose handshake takes over 700 ms, a browser's login through a seed address loses those 700 ms (calculated).
