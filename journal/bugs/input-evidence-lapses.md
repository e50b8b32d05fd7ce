# A sending client's evidence lapsed after an early reconnect or with a full queue

**Found by** a fix tester, a model, while testing [the restoration of a moved client](moved-client-not-restored.md).

**Symptom.** A client that left a cut-off gateway ended as `EXPIRED`, although that gateway answered. Either it had reconnected there in the first 5 s of the cut, or the cut had lasted over 265 s at 20 inputs a second.

**Cause.** The gateway stored nothing until the owner had been silent for 5 s, and a new connection needed a new acknowledgement. And only a new input renewed the evidence, which a client with 4,096 unacknowledged ones cannot send.

**Fix.** `InputEvidence` keeps each session's latest input time outside an outage too, so a new connection continues it. Only inputs under a silent owner are evidence, as before.
With a full queue any message counts as an input; clients send a `Ping` every 40 s. The queue counts as full from 4,032, since the gateway can know of acknowledgements that the client lacks.

**Rejected.** Evidence without a silent owner: a client could let its avatar expire by releasing each resume before its inputs are relayed, and gain the restoration's credit of steps.

**Tests.** In `SessionKnownIssuesTest`, three cases of `movedSessionIsRestoredAfterEarlyReconnectUnlessClientWasAbsent` and one of `movedSessionWithFullQueueIsRestoredUnlessClientWasAbsent` failed before.
In their other cases a client is absent for 61 s, and expires. Both of the tester's runs on real processes pass with the fix (once each).

**Cost.** A map entry for each sending session, updated once a second. A client with a full queue that only pings counts as sending, and its evidence ends 60 s after its last `Ping`, which can be 20 s after it has left.

**Still open.** A second fix tester, a model, found that a client with a full queue that keeps reconnecting to its cut-off gateway still ends as `EXPIRED` when it moves (12 of 12 on real processes).
After one reconnect, the gateway closes each unanswered resume after 15 s. The client resends its whole queue in a connection's first second, before the owner counts as silent at 5 s, and the `Ping` at 40 s never falls due. So nothing renews the evidence.
No fix was tried. `SessionKnownIssuesTest.movedSessionWithFullQueueIsRestoredAfterRepeatedReconnects` is an expected failure.
