# Three restored founders could replace a running world

A lead of the restore tester, a model.

## Cause

Restored nodes must outnumber the running ones, which they count in ZooKeeper. Three founders are also the quorum of an embedded ensemble. They could decide as soon as it formed, before the running nodes had registered again.

## Fix

While any of the backup's nodes is absent, a node creates a restored world only after it has been registered for 20 s: a session timeout, and the time to reconnect.

A restore of all nodes of a small backup does not wait, and a majority of them still replaces a larger world that is stopped. That is what a restore means; the other nodes keep their data, and the restore can be undone.

## Test and cost

`JoinPolicyTest.partialRestoreWaitsForRunningNodesToRegister`. A restore that lacks a node starts 20 s later.
