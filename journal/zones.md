# Zones

## Problem

A cloud region has three availability zones, and a shard needs five failure domains. With finer labels, placement ignored zones, and the loss of one would stop 21% of the shards
(calculated: three or more of five replicas in one of three zones). A cluster restarted in the domains a, a, b, b, c reported itself healthy, and one lost node then stopped it.

## Placement

Zones only limit placement: two replicas each. The commit rule is unchanged, since three of five such replicas span two zones. A zone comes from gossip, not from each
Raft batch as the failure domain does, since a stale one can cost a move but no acknowledged entry.

| When does the limit apply? | Verdict (by reasoning) |
| --- | --- |
| Always | A cluster in two zones would keep four replicas |
| While three zones are up | The loss of a zone would put three replicas into another, and its return would move them all back |
| Once every node has a zone | One node without a zone would turn it off |
| Whenever the known nodes, running or not, could meet it | Chosen |

A replacement has six voters, which need four, so three in one zone are too many. With 2, 2 and 1 replicas, the new one must come from the zone with one, and a preferred leader in a full zone
takes two replacements. If that zone has no spare node, the limit would block a repair for ever. Removing the old voter first is no better: four voters need three. The replacement then stays in
its zone, and the shard depends on that zone for two commits.

The ring spaces zones evenly, as it does failure domains. Otherwise, with identifiers given zone by zone, every shard of one zone would pick the first nodes of the next.

## The pace of repairs

All leaders give up a lost zone's replicas after the same 20 s. Simulated with 60 idle nodes, of which 20 were lost, on three seeds:

| | Repairs | Most in 100 ms | Last one started |
| --- | --- | --- | --- |
| At once | 44 | 22, 21, 20 | 20.2 s after the loss |
| Random intervals with a mean of 1 s per node | 44 | 5, 4, 5 | 26.0, 23.8, 24.1 s |

The simulator charges no CPU, so this shows the burst and not its cost to the ticks. On nine real nodes, seven repairs started within 1.9 s.

## What failed

- **A cut-off zone kept its clients.** A gateway called itself connected when three failure domains answered, and its own zone has that many. A third of the clients waited 28 s, the whole partition.
  Killing the zone passed, and so did the partition while the checker still excused any three failures. Gateways now count at most two nodes of a zone.
- Clients needed no change: the gateway offers only standbys in other zones. A client that has moved can keep two standbys in its new zone, and then dials after that zone's loss.

## Health

`/health/cluster` pauses rollouts, so it cannot fail whenever a node is down. It fails for a layout that is unsafe with every node up. `/health/redundancy` adds stopped and lagging replicas and
the headroom. Leaders advertise a replica as lagging only after 2 s, so load causes no gossip.

## Results

`zone-loss.json` with three zones:

| Run | Verdict | Recovery p99 | Worst-window p99 |
| --- | --- | --- | --- |
| Simulated, scale 0.01, 9 nodes and 3 gateways, killed | Pass | 206 ms | 55 ms |
| The same, cut off | Pass | 255 ms | 55 ms |
| Real, scale 0.005, 9 nodes on 6 shared CPUs, 2% steal | No violation, but it missed the latency goal | 576 ms | 137 ms, at 143 s, before the fault |
| Real, scale 0.005, 6 nodes on 3 shared CPUs, 3% steal | Likewise. Its zone had two servers, so the limits for two failures applied | 266 ms | 126 ms, 3 s after the fault, while the bots' thread stalled |
| Real, scale 0.02, 9 nodes and 3 gateways on 6 shared CPUs | Void: the bots fell 7 s behind, before the fault | 1,504 ms | |
| Simulated, scale 0.03, 18 nodes and 6 gateways, killed, seed 36002 | Pass | 205 ms | 56 ms |
| Real, scale 0.003, 9 nodes on 3 CPUs of a shared machine, cut off, seed 36001 | Void: the bots fell behind. P1 and P2 held, and all but one of the missed deadlines were in the 11 s after the zone's return | 857 ms | 1,018 ms |

The run [between machines](full-size/attempts.md) reported five groups with two owners. All five were in the second of a split's bulk moves, where the checker took two handoffs of a whole group for a separation; 134e7d13 corrected that afterwards.
Of its 214 late second-tier updates, 148 were in two seconds in which the bots themselves lagged by 122 and 251 ms. Both are readings of its report; the run was not repeated.

Builds and tests ran on the same CPUs, so no real run has passed yet. With three zones, 111 seeds of the campaign passed. In 30 timed ones, each of which ends with a zone's loss, the recovery p99 was 205 to 492 ms.

Bytes across zones per avatar and second were 1,230 with 1,405 avatars, and 1,500 and 2,040 with 355 on 6 and 9 nodes, where the fixed traffic of a node weighs more.

After a zone returns, it holds one replica of each shard and the others two, so they follow a fifth more shards than before. Nothing rebalances that.

## Placement in 0.4.0

| Event | What happens |
| --- | --- |
| A replica is replaced | The new one comes from a zone that has fewer than two, so the limit holds for the six voters in between. If no such node is available, it comes from the old one's zone |
| A zone is away for 20 s | Shards with three replicas regain a fourth. Each node starts about one repair a second |
| The zone returns | Its replicas that were not replaced catch up, which gives every shard five again. The zone takes its leaderships back, and within about a minute its share of the replicas |
| A shard is created while a zone is away | It gets three replicas in one zone, and moves one when the zone returns |
| A zone is cut off | Its gateways reach no quorum, and tell their clients, which fail over |
| A decommission would leave too few zones | It is refused |
