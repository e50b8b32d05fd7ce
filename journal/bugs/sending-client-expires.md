# A sending client lost its session in a long partition

**Found by** the developer of [session renewal](../sessions-in-outages.md), a model. After a partition of over 15 minutes, or 60 s with two relays between
the leader and the client's gateways, the session ended as `EXPIRED` and its queued inputs were lost.

**Cause.** A region cannot tell an absent client from one whose gateway is cut off. Only the gateway can, and an expiry was final.

**Fix.** In world format 4 an expired avatar stores its session's identifier. A gateway that has lately failed to reach an owner asks the home shard to restore
the session. The avatar returns as a straggler, with the same epoch and the movement budget for a full queue, and the client gets a reset. Any login in between
prevents it, as does a world that lacks acknowledged inputs.

The evidence belongs to the gateway and not to one session, because a client whose resume is unanswered changes gateways every 15 s. A client's backlog would be no
evidence, since a client can forge it. A new epoch would make released clients end as fenced.

**Tests.** `SessionKnownIssuesTest`: the two `keepsSession` cases, which failed before, and `restoresSessionOfIsolatedGatewayWithItsBacklog`.

**Cost.** The avatar is out of the world from its expiry until the links heal. For 2 minutes after an outage, a gateway also restores a session whose client was really away.
If the gateway reaches the home shard but not the region, the credit can expire unused.

**Review.** The session tester, a model, raised three doubts.

- A restoration lowers the epoch, but no login can have seen the higher one in a `Fenced`: the avatar leaves its region in the entry of its expiry (`loginThatRacesRestorationTakesAvatar`).
- `restoresNoSessionAfterAnotherLogin` asserted before its links had healed. Its replacement fails without the home shard's check, and `restoresSessionThatResumesAfterLinksHeal` is its control.
- Evidence for each session would spare the restoration of an absent client, but lose the inputs of a client that has just come from another cut-off gateway. It was not built.

**A move to another gateway.** A client that left its cut-off gateway for a healthy one got `EXPIRED`, since that one had no evidence of its own.

An attempt counted a gateway that had been suspected for 30 s as evidence at every other one, and the first two tests passed. **It was undone.** A crashed gateway looks the same, so
for up to 17 minutes after an ordinary fault, a client that was really away got its session back, with the movement credit and without admission.
`restoresNoSessionOfAbsentClientAfterGatewayCrash` guards that. The new gateway now [asks for evidence of the session](moved-client-not-restored.md).
