# A step of a gateway's clock marked fresh avatars as stale

**Found by** the simulator's campaign, in `RECOVERY` seed 950389: 0.198% of observations were marked without a fault, and the limit is 0.1%.
All 1,198 unexcused marks fell in the second of a `clockSkew` on the gateways, which excuses nothing.

**Cause.** After a step of the gateway's clock, `LeaderClock` has too small an offset until the next renewal is answered. That renewal is due at once, but so is every view's
frame. Every region looked silent in that frame.

**Fix.** The gateway cannot tell a step from a pause, but the client can: its timer expires only in a pause. So after a stall of `RunningClock`, a view has the grace period of a resume.
For up to 150 ms it leaves entries from before the stall unmarked, and its frames have no age.

**Tests.** `ViewFaultsTest.marksNothingAfterStepOfGatewayClock` failed before. `marksSilentRegionAfterStepOfGatewayClock` shows that the grace hides no real silence.

**Cost.** No entity enters a view during the grace. A step of under 1.2 s is no stall, and can still mark entries until the next renewal, for up to 400 ms.

**Open.** `marksNothingAfterShortStepOfGatewayClock` is an expected failure: a step of 200 ms or 1 s causes 50 marks in a view of 50 avatars. An earlier renewal would only shorten them.
A grace after every gap of over 135 ms would also start on a late session thread, and no entity enters a view during it. Neither was tried.
