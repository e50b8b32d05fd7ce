# The audit reported violations in a correct cluster

**Found by** the operations tester, a model.

**Symptom.** With `--rules-api` and no fault, the audit reported 255 `wrong-custom-state`. With `--plan backup`, it reported 33 `session-ended-without-cause`.

**Cause.** It had not followed two documented changes: a custom action's outcome comes a tick or more after its input, and a restore ends every earlier session.

**Fix.** The expected state changes in the version with the action's result. If no client saw that version, `recentResults` bounds it, and the state must not go back.
The `backup` operation records the restore, which explains only the expiry of a session that spans it.
A second tester, a model, noted that a session that survived the restore still passed. That is now `session-survived-restore`.
It judges only inputs that are due after the restore, since a slow reader can get an earlier acknowledgement late. It does not require that a silent session ends.

**Tests.** `checker.test.ts` has a correct record for each, which failed without the fix, and falsified ones: a state before or after its result, and a restore before or after the session.
