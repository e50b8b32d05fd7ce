# Each isolated node adds every shard to the under-replicated sum

Found by the operations tester, a model. With two of five nodes cut off, `sum(throng_under_replicated_shards)` was three times the number of shards.

## Cause

A node that hears no peer takes itself for the one that counts unavailable shards. It cannot tell its isolation from being the only survivor.

## Attempts

The bug is open.

| Attempt | Result |
| --- | --- |
| Omit the metric on such a node | Broke the promise that `/metrics` has every metric, and the tester's script failed |
| Let it count none | The script passed, but a lone survivor reported a sum of 0, which is the runbook's signal to go on. Undone, since a sum that is too high is the safer error |

No count per node can be right in both cases. A lone survivor must report every shard, since it is the whole sum. An isolated node has received the same messages,
so it reports the same. Two isolated nodes then already give twice the number of shards.

A metric with one series per shard would let Prometheus count distinct shards. It was not tried.

## Tests

`ShardHealthTest.isolatedNodeCountsNoShardAgain` is expected to fail. `onlySurvivorCountsEveryShardAsUnderReplicated` guards the other case.
