# An applied logout ended as `EXPIRED`, without results

**Found by** the client tester, a model. After 13 s offline, 4 of 5 TypeScript clients got no result for a drop and a logout that were both applied.

**Cause.** The resumed session relayed the inputs and then asked for a reset. The second resume found the avatar offline, and had relayed no logout.

**Fix.** The home shard's [`LogoutApplied`](unapplied-logout-reported.md) carries the final state. The gateway sends it as `Attached` to a client
that awaits a reset, and closes with 4000. The TypeScript client also ends as `LOGGED_OUT` on the logout's own result, as the Java client did.

**Test.** `LogoutOutcomeTest.logoutThatIsAppliedDuringAResetReportsItsResults`, and `failover.test.ts`.

**A resume with a cursor** still ended without its results after that fix, since `LogoutApplied` closed the connection. The notice now names the region of the
logout, and the gateway opens a view that sends the last versions and then closes. A session that already has a view keeps it until then. Once the frames have
expired, the client gets a reset with the final state. A reset in every case would have been simpler, but a reconnect within 5 s is promised every version.
`LogoutOutcomeTest.logoutThatIsAppliedDuringAReconnectReportsItsResults` covers absences from 0 to 70 s.

**Cost.** One more field in peer protocol 7. If another login precedes the resume, that login gets the results.
