# The audit reported violations in a correct cluster

**Found by** the operations tester, a model.

**Symptom.** With `--rules-api` and no fault, the audit reported 255 `wrong-custom-state`. With `--plan backup`, it reported 33 `session-ended-without-cause`.

**Cause.** It had not followed two documented changes: a custom action's outcome comes a tick or more after its input, and a restore ends every earlier session.

**Fix.** The expected state changes in the version with the action's result. If no client saw that version, `recentResults` bounds it, and the state must not go back.
The `backup` operation records the restore, which explains only the expiry of a session that spans it.
A second tester, a model, noted that a session that survived the restore still passed. That is now `session-survived-restore`.
Its first version judged only inputs that were due after the restore, since a slow reader can get an earlier acknowledgement late. So it passed a session whose backlog the restored world applied,
and one that was never told of its end. The record now also has the time of the stop. A late acknowledgement is excused only for an input from before the stop, and a client that was absent at the restore.
`session-not-ended-after-restore` gives a session the 5 s of a fenced one, once the cluster is in service and the client is present.

**Tests.** `checker.test.ts` has a correct record for each, which failed without the fix, and falsified ones: a state before or after its result, and a restore before or after the session.
Seven falsified records of a backlog or a late end, and one of a session that never ends, passed the first version. Each excuse has a correct record that fails without it.

**Real processes.** `local --nodes 5 --avatars 60 --seconds 30 --plan backup` passed on four CPUs with `--seed 1` (a stop by SIGKILL), and with `--seed 2 --gateways 3` (SIGTERM). Each had 60 open sessions at the restore.
In an earlier run that shared those CPUs with four simulations, the nodes did not start within the audit's 90 s.

**Limit.** An absent client's backlog from before the stop is not judged, since the record does not show which world applied it.
