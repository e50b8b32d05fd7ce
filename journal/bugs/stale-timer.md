# The stale timer can take 270 ms (open)

**Found by** calculation, in [frame-age.md](../frame-age.md#long-paths). No run has shown a violation.

**Cause.** The client credits up to 40 ms of the round trip to the uplink. On a path whose delay is all downstream, the mark then comes up to 270 ms
after a version was current. That exceeds the promise only if the region's next commit follows within 20 ms.

**Not fixed.** No exchange of messages shows how a round trip divides. A credit of 20 ms was tried. It passes the test below, but
`LossyLinkTest.marksNothingOnALossFreeLinkOf200Ms` then has 13.9% of its observations marked, against a promised 0.1%. The two paths look the same to a client, so no credit satisfies both.
A fix needs the region's leader to tell the gateway when its next commit can come at the earliest. The tick does not give that, since a region can have several entries in flight. That was not built.

The TypeScript decoder's comment asked for a check every 50 ms, and the protocol for one every 20 ms. The library checks every 10 ms, and the comment now says 20.

**Test.** `ViewDecoderTest.marksWithin250MsOnAPathWhoseDelayIsAllDownstream` is expected to fail.
