# Clients stayed on a gateway that received nothing from them

**Found by** the tester of leads, a model. With the packets to one gateway dropped, clients waited 0.5 to 5.4 s, until that gateway's kernel stopped
sending.

**Cause.** A client switched only on silence or a negative health report.

**Fix.** When frames stop acknowledging, the client sends a `ClockRequest`. It suspects the connection once a frame that the gateway sent 130 ms after
that precedes the reply. A `Ping` with a timeout was rejected by reasoning: a late gateway delays that answer on purpose, and a slow downlink delays
any answer. The frame's own timestamp is immune to both.

That alone left medians of 484 to 510 ms, and shortening the timeout from 180 to 130 ms did not help: many clients got their last frame after 209 ms,
before any frame could show the stall. So the silence timeout is halved while a probe is unanswered on a short WebSocket path.
The median was then 466 ms, and 5 of 40 clients took 513 to 521 ms (eight servers and the clients on three CPUs, steal 1%). With both directions dropped,
the slowest took 453 ms.

**Test.** `FailoverTest` in Java, and `failover.test.ts`. One case checks that a downlink that falls behind causes no switch.

**Cost.** Two small requests a second from each client whose region has stalled. Over UDP the timeout is 400 ms longer, so that the fallback to the
WebSocket comes first, and on a long path up to 1.3 s longer. There this fault still takes over 500 ms (calculated).

## Over UDP, and the last 20 ms

The 400 ms serve a fallback that cannot help if the WebSocket is blocked too. A probe with overdue UDP data now also sends a `PathPing`, and only its answer adds the 400 ms.
`StalledUplinkTest` requires recovery within 500 ms in the simulator, and no failover when only UDP is blocked.

On a WebSocket, the halved timeout restarted with each frame, although each frame without the reply is further evidence. It now ends 130 ms after the probe or 75 ms
after the last message, whichever is later. That is up to 45 ms sooner (calculated). In one run against servers of 0.2.0, 40 TypeScript clients had a median of 381 ms and a maximum of 405 ms
(three CPUs, steal 4%). That gain exceeds 45 ms, so the fix does not explain all of it.

**Open.** On a long path the allowance for TCP's repairs remains: 315 ms at a round trip of 75 ms. Even without it, the missing acknowledgement, the probe, the standby's ping and the
resume take a round trip each beside 230 ms of timers and a tick, and the deadline allows for one. In the simulator an input waits 950 ms, rounded up to ticks, on either transport. An attempt without the allowance gave 650 ms against 575, and was
dropped, since TCP's repairs would then cause failovers. `StalledUplinkTest.leavesInTimeAtARoundTripOf75Ms` is expected to fail.
