# An abandoned connection restored the session of a client that had quit

**Found by** the tester of [session restoration](sending-client-expires.md), a model. A client lost its connection to a cut-off gateway silently, resumed elsewhere and quit.
Its avatar expired, and was back in the world when the links healed.

**Cause.** The gateway took inputs in flight as evidence of a sending client, however old they were.

**Fix.** A connection without a message for the 60 s of an expiry restores nothing.

**Test.** `SessionKnownIssuesTest.abandonedConnectionRestoresNoSession`.

**Paused gateway.** The clients tester, a model, then paused the cut-off gateway for 25 s, and the avatars returned again. The 60 s were counted in running time, while a region's
logout timeout goes on. They now include pauses. `pausedGatewayRestoresOnlySessionOfSendingClient` failed before; its other cases show that a sending client keeps its session.

**Limit.** A message that waited in the socket during a pause is dated when it is read. Dating it earlier could end the session of a client that still sends.
