# A founder created a damaged replica afresh, and acknowledged grants were lost

Found by the storage tester, a model. One founder's disk stalled during the creation, so the home shard served while other shards did not. Three nodes acknowledged five grants, and one
of them then had a bit flipped in its log. Its first start deleted the replica. Its second start created an empty one, which elected a leader with the two replicas that lacked the grants.

## Cause

The fix for [founders that restart](founders-restart-during-creation.md) assumed that a replica that a founder lacks has never answered anybody, until the node has seen every shard available.
That is false once recovery has deleted a damaged replica, and equally if a checkpoint or `replicas/` is deleted, or the shard has removed the node.

## Fix

The assumption is now enforced. A founder's host sends and receives nothing until all its initial replicas are fsynced and `node.json` records that. No later run creates them.
A record of each deleted replica was rejected by reasoning, since it misses files that vanish. A directory that is rolled back to before the record is a rolled-back disk, which the restart rule covers.

## Tests and cost

`RestartRuleTest.waitsForHoldersIfFounderRestartsTwiceAfterDamage`, `RestartRuleTest.sendsNothingWhileNextRunMayCreateInitialShards` and `NodeIdentityTest.createsInitialShardsOnlyUntilTheyAreStored`.
Each founder writes `node.json` once more, on the world thread, before its first message.
