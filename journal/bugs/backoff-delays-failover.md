# The failover backoff keeps a session on a stalled gateway

**Found by** the backoff's tester, a model. With two gateways that stalled repeatedly, a TypeScript client's inputs waited for a whole stall, 750 and 1,349 ms, beside a healthy standby.
Without the backoff they waited at most 307 ms.

**Cause.** `FailoverBackoff` counted every failover within 2 s of a suspicion, also one whose resume succeeded. Two failed gateways can cause more than two of those.
The TypeScript client also measured the delay on its poll clock, which a throttled tab slows.

**Fix.** A failover is taken off the count once the new connection delivers a frame while it is not slow, which takes at least 200 ms without a long gap after `Resumed`.
That holds only while at most two gateways have failed. So the backoff is unchanged for a slow uplink, for a gateway that stalls on its resumes, and from the third late gateway on.
The TypeScript delay is in real time. Its reset stays on the poll clock, since it must outlast the silence timeout on that clock.

Two designs were rejected by reasoning. A prompt `Resumed` alone is no success, since an overloaded gateway can answer first and stall afterwards.
Preferring a standby that was not just left does not help a cluster of two gateways.

**Test.** `FailoverTest` and `failover.test.ts`: two gateways that stall in turn, three that do, a stall just after each resume, and a blocked thread.
The tester's script passed in one run with inputs waiting at most 306 ms (steal 0%). With all three gateways stalled at random or starved of CPU for 80 s, 30 TypeScript clients
switched 299 times, against 276 before this fix and 330 in 0.2.0 (steal 10%). That load was too small to start the overload loop in any of them.

**Cost.** While two gateways stall in turn, a session may switch at every stall. After repeated stalls of all gateways, the next silent failure is still noticed late: 770 ms instead of 260 in the tester's run.
Its expected failure is `FailoverTest.leavesSilentGatewayInTimeAfterThreeGatewaysHaveStalled`.
