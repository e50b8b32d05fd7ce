# A delayed login brought an offline avatar online

**Found by** a simulator campaign, in 1 of 180 seeds. A cut-off gateway delivered a login that its client had abandoned, and the avatar stayed online for 60 s.

**Cause.** A home shard could not tell a request's age. It recognised only the avatar's eight latest ended sessions, and an abandoned login is not among them.

**Fix.** The home leader answers a new login with a challenge: its clock and the avatar's session epoch. It accepts a request that returns the challenge within 3 s, if no
session has come between. The gateway returns it only within 300 ms of the client's `Login` or `Ping`. The leader stores nothing until then, so a stale request also
reserves no capacity and replaces no pending login. A longer list of ended sessions would not have covered abandoned logins.

**Tests.** `SessionKnownIssuesTest.abandonedLoginOfIsolatedGatewayLeavesAvatarOffline` and `delayedLoginOfNinthLatestSessionLeavesAvatarOffline`, which failed before.

**Cost.** One more round trip between servers for each login of an offline avatar, in peer protocol 7. A challenge that takes over 300 ms can wait for the client's next `Ping`.
A client that leaves after its gateway has returned the challenge still brings its avatar online, like one that leaves just after `Attached`.

**Shifted traces.** Three seeded tests failed after this fix. One showed [another bug](arrival-after-split-holds-room.md). The warm-up reached the replay of frames only by chance, and now has a
`reconnect` step. In `LossyLinkTest`, one client of 58 needed 643 ms to leave a paused gateway at 75 ms with 1% loss. Other seeds show [the same miss](resume-retransmission.md).
