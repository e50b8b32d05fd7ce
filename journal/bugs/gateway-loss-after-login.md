# Losing gateways just after logins took about 850 ms

**Found by** the simulator, at a round trip of 75 ms, where the deadline is 575 ms.

| Cause | Fix | Longest recovery |
| --- | --- | --- |
| A WebSocket counted as lossy in its first 10 s | Up to a round trip of 80 ms, that period adds the excess once instead of seven times | 813 ms before; 519 to 531 on three seeds |
| A login on a long path starts a second attempt. Closing it counted as the loss of a standby, and postponed all standbys by 1 to 3 s | It no longer counts. Java also opens standbys when their delay ends, not up to 1 s later | Within 575 ms with 30 logins |
| A gateway lets 25 sessions a second open standbys | Open | 857 ms with 300 logins, before these changes |

**Failed attempts.** Without any initial period, 6 of 600 new WebSocket sessions failed over needlessly at 1% loss. A burst allowance of 100 sessions for standbys broke
`SessionOverloadTest.standbysOfABurstOfLoginsOpenGradually`, and only moves the limit, so it was removed.

**Test.** `DeadlineKnownIssuesTest`. The case of the burst stays an expected failure.

**Cost.** At 75 ms with 1% loss, 2 of 1,200 new WebSocket sessions resumed once without a fault. Before, none of 200 did.

## Deadlines that round trips rule out

These are calculated, for today's protocol.

| Case | Needs | Deadline |
| --- | --- | --- |
| Failover without a standby at 75 ms | 195 ms of silence, and five round trips (TCP, upgrade, hello, ping, resume), or six with TLS: 570 or 645 ms, plus the input's age | 575 ms |
| An input at 200 ms that is lost with its parity, and then again | Three round trips and two ticks: 700 ms, plus the wait for the region's tick | 700 ms |
| A login at 200 ms with one lost packet | Five round trips: 1 s, plus the detection of the loss | 1 s, before any allowance for the path |

At 200 ms with 3% loss, seed 1 had two late inputs, one late login and 0.115% stale marks against 0.1%. Nothing was changed for that link, and its test stays an expected failure.
The 620 ms of [6,900 sessions on real processes](../gateway-loss.md) are CPU time, and were not measured again.
