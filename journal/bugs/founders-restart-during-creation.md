# Founders that restarted during the creation left a cluster that never started

Found by the operations, storage and backup testers, all models. All nodes logged `Started`, and no shard ever had a leader. An old definition in an external ZooKeeper had the same effect.

## Cause

The definition names one run of each founder, and only that run created the initial replicas, so that a wiped disk cannot create them again. Node 1 also took those runs from entries of processes that had exited.

## Fix

A directory records each run that registers without a definition. If the definition names one of them, this disk is that founder's, and a replica that it lacks has never answered anybody. The node creates it
as a restarted replica, and an ordinary recovery election follows. At first that lasted until the node had seen every shard available, which [lost data](founder-recreates-damaged-replica.md).
Node 1 uses only entries that were written after its own, and SIGTERM removes a waiting node's entry.

Founding again with a new definition was rejected by reasoning: it needs proof from every founder that no shard has served, and a founder cannot give that after a crash.

An empty node adopts a definition only if it is named there or a node with data is registered, and otherwise logs what it waits for. If all founders are empty, node 1 exits with status 2 and names the path to delete.

## Tests and cost

`RestartRuleTest.startsShardWhoseMembersRestartedBeforeCreatingIt`, `NodeIdentityTest.staysFounderAcrossRestartsUntilWorldIsComplete` and `JoinPolicyTest`. The creation can take one more round of 1 s. A cluster that
an earlier build left in this state has no record, and must still be deleted.
