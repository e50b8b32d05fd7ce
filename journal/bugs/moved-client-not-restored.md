# A sending client lost its session when it left a cut-off gateway

**Found by** a model, in the tests of [session restoration](sending-client-expires.md), and a known issue since. The client's avatar had expired behind a cut-off gateway. The client moved to a healthy one, ended as `EXPIRED`,
and lost its queued inputs.

**Cause.** Only a gateway that had itself seen an outage asked for a restoration.

**Fix.** A gateway records each session that keeps sending while its owner is silent, provided that it had an input acknowledged there and has not paused for 60 s since (`InputEvidence`).
A home shard's `Offline` says whether the session could be restored. The new gateway then asks all others (`EvidenceQueries`), also through one that has answered, since two relays may separate them.

**Rejected.** An advertisement of the outage alone would restore every absent client at every gateway. Evidence without an acknowledged input would restore a client that returns from a long absence to a cut-off gateway.

**Failed attempt.** At first the wait for a crashed gateway counted as silence of the owner. After an outage of 3 s it made the new gateway restore an absent client (`waitForCrashedGatewayAfterShortOutageRestoresNoAbsentClient`).

**Tests.** In `SessionKnownIssuesTest`, `restoresSessionThatLeavesIsolatedDedicatedGatewayAsItsLinksHeal`, `restoresSessionThatLeavesGatewaysTwoRelaysFromLeader`, `evidenceOfAnotherSessionRestoresNoAbsentClient`
and two cases of `movedSessionIsRestoredOnlyWithoutPauseOfLogoutTimeout` failed before. Two other cases of the last, and `absentClientGainsNoRestorationFromResumeOnIsolatedGateway`, fail if the evidence needs no acknowledged input.
On real processes, a gateway was cut off for 70 s, and two clients moved as its links healed. The sending one expired before the fix, and kept its session and backlog with it. One that had been silent for 62 s expired in both runs.

**Cost.** An expired session's resume ends 250 ms later, or 3 s later while a gateway is crashed or cut off. Each costs a message to every gateway and its reply; rounds are shared, and at most four a second.
Peer protocol 8 has two more messages and one more field.

**Still open.** If the earlier gateway stays cut off, the other servers receive the same messages as after its crash with an absent client, so no rule of theirs can tell the two apart
(`restoresSessionThatMovesToGatewayWithoutOutage` and `restoresSessionThatLeavesDedicatedGatewayThatStaysIsolated`, expected failures). The client would have to carry signed evidence, which was not built.
There is also no evidence if the client came to the cut-off gateway during the outage, and no query for a dedicated gateway that has been missing for 15 minutes. Both follow from the design, and have no test of their own.
