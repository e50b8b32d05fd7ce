# Three crashed dedicated gateways stop all expiry for 15 minutes

**Found by** the clients tester, a model. With three of four gateways killed, an avatar without a client was online after 90 s.

**Cause.** A region cannot tell crashed gateways from cut-off ones whose clients still send, so it renews its sessions. `gateway-membership.md` stated that, but `guarantees.md` named only nodes.

**Attempt.** Since [expired sessions are restored](sending-client-expires.md), the renewal for missing gateways alone was removed. A client that sent to three cut-off gateways
for 70 s, and then reached the fourth, ended as `EXPIRED`: that gateway had seen no outage. This breaks P5 and loses inputs, while a late expiry loses nothing.

**Outcome.** The behaviour stays, and `guarantees.md` states it. `SessionKnownIssuesTest.keepsSessionThatLeavesThreeIsolatedGatewaysAfterLogoutTimeout` fails without the renewal.
`avatarWithoutClientExpiresWhileThreeGatewaysAreCrashed` is the expected failure.

**Cost.** Avatars without a client keep their capacity for up to 16 minutes. Restarting the gateways with their identifiers ends that.
