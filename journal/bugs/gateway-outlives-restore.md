# A gateway that outlived a restore gave false results

Found by the backup, gateway and leads testers, all models. After a restore, a dedicated gateway that had kept running answered no login, or answered `OK` to a `Drop` that was never applied.

## Cause and fix

Its directory ignored the restored world's lower terms, and its mirror replayed the discarded history's versions and results to new sessions.

The restored world has [another `clusterId`](restored-copy-joins-original.md), so the gateway can no longer talk to it. A gateway that is not serving, and finds another definition in
ZooKeeper, closes every socket and thread and builds a new `Server` in the same process. Clearing the directory, mirror, home map and sessions one by one was rejected: one
omission would be another false result. Exiting was rejected since not every gateway has a supervisor. Gateways no longer publish a definition.

An embedded ensemble is empty after a restore, and ZooKeeper refuses a client that has seen later transactions. A server that is not serving now starts a new session after three rounds without a connection.

## Test and cost

`RestoreTest` restores one backup twice under a running gateway. The gateway needs ZooKeeper to follow a restore, and forgets a drain that was requested through the admin API, as at any restart.
