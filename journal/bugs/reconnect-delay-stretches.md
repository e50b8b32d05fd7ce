# `reconnect(3000)` took 31 s on a busy thread

**Found by** the web tester, a model, with a thread that was repeatedly blocked for 250 ms.

**Cause.** The TypeScript client timed everything on a clock that gains at most 50 ms a poll, so that a blocked thread is not taken for a silent
gateway.

**Fix.** Only timeouts use that clock. The application's delay, backoffs, standby replacement, login confirmations and keepalives use real time.

**Test.** `failover.test.ts`, for the delay and the keepalive.

**Cost.** None.
