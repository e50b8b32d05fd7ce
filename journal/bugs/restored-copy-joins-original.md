# A restored copy joined the running original

Found by the backup tester, a model. A backup was restored at other ports with new credentials, on loopback and so without TLS. The ten processes formed
one cluster, logs forked, and nodes of the original halted at every later start.

## Cause

A restored world kept its `clusterId`, dialled the founders' stored addresses, and passed the handshake. It also repeats the terms, entity versions and session
epochs of the history that it replaces, which is the cause of [a gateway's false results](gateway-outlives-restore.md) and of [sessions that never end](session-outlives-restore.md).

## Fix

`restore` marks the directory. Its node runs no replica until `JoinPolicy` has decided, through ZooKeeper, which world it belongs to. Three restored nodes create a definition with a new
random `clusterId`, if no other node with data is registered. Handshakes and the duplicate check compare that identifier, and `/api/cluster` now does too.

| Option | Verdict (by reasoning; only the last was built) |
| --- | --- |
| A proof of the credentials in the handshake | Separates no copy with the same credentials, and no gateway from a restored world |
| An identifier derived from the archive | Nodes have separate archives, and two restores of one backup would be equal |
| An identifier that the operator passes to each `restore` | One typing error splits the cluster, and a reused value merges two histories |
| Restored nodes agree on one | Chosen |

The rules for [late nodes](late-restored-replicas.md) and for [nodes that were not restored](restore-with-added-nodes.md) were replaced later.

ZooKeeper entries outlive their processes by 15 s. An entry therefore counts as a running node only if it was written after the reader had registered.

## Tests and cost

`JoinPolicyTest`, `NodeIdentityTest.staysRestoredUntilItJoinsWorld`, `NodeRegistryTest.restoresOfOneBackupGetDistinctIdentifiersThatGatewayFollows`,
`AdminApiTest.clusterStatusOmitsServerOfAnotherWorld` and, on real processes, `RestoreTest`.

- The first start after a restore needs ZooKeeper. `ClusterOperationsTest` had started a restored cluster without it; it now restores, cuts the power, and restarts without it.
- Nodes write their entry every 10 s instead of 30 s, and a single restored node waits for such a write.
- Data directory, definition and registry entry have version 2, which earlier builds refuse.
- Directories that are put back without `restore` remain the same world.
