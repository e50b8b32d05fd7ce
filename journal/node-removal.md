# Removing nodes, and reporting shards that cannot commit

## Problem

Five nodes were added, took part of a crowd, were drained and were stopped. 160 of 400 players froze, while every survivor was ready and
reported no under-replicated shard. A drain moves only leadership. Health came only from leaders, and a leader without a quorum resigns,
leaving an advertisement that names a live node.

## Decommission

The leaving node only advertises its state. Each leader replaces it by the existing learner, promote and remove steps, which never go below
five voters. Concurrent decommissions therefore need no lock: if too many pass the check at once, they block and say why.

| Evidence that a node is removable | Verdict (by reasoning; only the last was built) |
| --- | --- |
| No under-replicated shard | It is also true before anything has moved |
| No advertised membership lists the node | Gossip can be old, and shows uncommitted memberships |
| The node stores no replica | It deletes one only after a committed removal, but a member may lack its replica |
| Both, while no shard is unavailable | Chosen. Replicas without a committed entry are ignored, since an abandoned new shard never gets a leader |

With ten real processes and 120 players, five nodes were decommissioned at once and each deleted as its command returned. All 120 then
completed an action, with no reset. With `drain` instead, 90 did, and the survivors listed seven unavailable shards.

## Availability

A shard's advertisement carries its members and whether it commits. A former leader without a successor says so after 2 s. A shard whose
replicas are all gone has a dead advertised leader, or is named by its parent and has no advertisement. A leader also reports an entry that
has been in flight for 2 s: with one entry in flight, followers with hung disks are never far enough behind to look unhealthy.

`/ready` could have failed for an unavailable shard. But every node sees the same shard, so a load balancer would drop all nodes and turn
one frozen region into a full outage. `/health/cluster` has that meaning instead.

## Placement

The ring listed each domain's first node, then each second, and so on. With domains of 120, 120, 120, 120 and 110 it ended in 40 nodes
without the fifth domain, whose first node followed 44 others. Spacing each domain evenly, each with its own phase, gives at most 5.
