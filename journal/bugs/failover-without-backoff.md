# Clients switched gateways without backoff

**Found by** the client tester, a model. On a slow uplink with per-flow queues, a TypeScript client sent 157 resumes of 24 KB in 70 s and completed none.

**Cause.** The silence timer starts when the resume is queued, and a gateway sends nothing until all of it has arrived. A standby answered first, so the client
switched and uploaded again. While every gateway was late, clients also switched without limit, and dialled gateways that had just welcomed them.

**Fix.** `FailoverBackoff`, in both libraries. After two failovers or needless searches, the pings, connections and switch that follow a timeout wait for 500 ms,
doubling up to 8 s. A close or a negative health report is never delayed. A connection that has delivered a message during the search no longer counts as half-open.
On a long path, the timeout after a switch is no longer shortened.

The slow timeout of 1 s until `Resumed` was rejected by reasoning: it delays the second failover of a double failure.

**Test.** `FailoverTest` (slow resumes, late gateways, and two prompt failovers afterwards) and `failover.test.ts`.
The tester's script passed in one run at 512 kbit/s, with two resumes, against servers of 0.2.0.

**Cost.** A silent failure within 2 s of such a series is noticed up to 8 s later. The effect on an overloaded cluster of real processes was not measured.
