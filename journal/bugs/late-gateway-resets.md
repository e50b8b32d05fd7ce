# A late gateway reset clients that kept up

Found in the overload runs of [shedding-budget.md](../shedding-budget.md), and reproduced by the leads tester, a model: with a busy process on the gateway's CPU, 6 of 200 clients
were reset although they got a frame at least every 5 s.

| Cause | Fix | Test |
| --- | --- | --- |
| A frame had 4 KiB for older versions, however late it was. A thread that sent one frame a second fell 190 versions behind | Each tick that the gateway has missed adds 32 KiB, up to 1 MiB. Time in which the client was unwritable adds nothing | `ViewFaultsTest.resetsNoReaderOfLateSessionThread` |
| Flow control timed two pongs when it read them | It counts only the time in which the view polled, at most 100 ms for each poll | `WebSocketFlowControlTest.blamesNoDownlinkForPongThatTheGatewayReadsLate` |
| An entity had 900 ms from the view's first miss to appear. A late keyframe that showed it in a handoff found that time already spent | The wait restarts with each newer version, and lasts until 6 s after a departure, for which keyframes would show the arrival | `ViewFaultsTest.resetsNoViewWhoseLateKeyframeShowsFriendInHandoff` |

The third cause was derived from the code and shown in virtual time. Whether it is the only way to that reset under overload was not measured.

`distinguishesAStallFromASlowDownlink` let 1,100 ms pass without a poll, which is a stall of the gateway. It now polls every 50 ms, with the same gaps and verdicts.

## Cost

A late gateway sends larger frames. It takes longer to recognise a slow downlink, which is then reset at 190 versions at the latest.
A gateway that cannot read a region for 9.5 s still has to reset its views.
