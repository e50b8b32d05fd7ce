# A client migrated to a connection that it had closed

**Found by** the clients tester, a model, by reading.

**Cause.** A list of standby candidates closes the connections to unlisted gateways. If one was a migration's ready target, the next acknowledgement still released the working
gateway and switched to it. The session then stalled until its failover.

**Fix.** Both libraries cancel the migration when the list closes its target.

**Tests.** `MigrationTest.staysWhenReadyTargetLeavesTheCandidates`, and "a session stays when the ready target of its migration leaves the candidates" in `failover.test.ts`. Both failed before.
