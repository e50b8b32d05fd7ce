# A retransmission makes a failover late on a lossy link

**Found by** a fixer, a model, when a change of the logins shifted the trace of `LossyLinkTest`: one client of 58 needed 643 ms to leave a paused gateway at 75 ms with 1% loss.
The test is deterministic: a seed gives the same trace hash in another process. It passed again because a later change shifted the trace once more.

**How it shows.** Of the seeds 1 to 40, 13 fail. Their 2,243 recoveries have a median of 438 ms, a p99 of 569 ms and a maximum of 699 ms, and 16 exceed 575 ms.
The p99 of one gateway's 60 clients is their maximum. So any change that shifts the trace fails the test's seed with a probability of about a third.

**Cause.** A standby has no UDP path, so the resume, the resent inputs and the first frames use TCP. Without loss a failover takes up to 481 ms. Each loss adds a round trip and a tick, 125 ms,
to everything behind it. In three traced seeds the clients noticed the pause, pinged and switched on time. The delay came afterwards and matched one or more retransmissions: 578, 688 and 699 ms.

**Fix.** [Resumption tickets](../resumption-tickets.md): the resume travels over UDP with parity, and seeds 1 to 40 pass. Pinging the standbys before the timeout would save a round trip, but the switch would then precede the fallback from a blocked UDP path. That was rejected by reasoning.

**Test.** `LossyLinkTest.everyRecoveryIsInTimeAt75MsWithOnePercentLoss` runs four of them.
