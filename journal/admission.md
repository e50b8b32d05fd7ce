# Admission, and landing a rush

## Problem

Groups must be admitted or refused whole, within 5 s, and only when no server could help. Nobody inside may suffer, and a full hotspot must leave
room for the rest of the world. BigWorld, for comparison, stops logins at 85% mean load or 90% on one server.

## Seats

A central counter would be in the path of every login. Instead each region's leader grants seats on its own node, one thread decides for the node,
and every reservation expires. A request that must wait counts as demand, so the split happens before the crowd lands.

## When to refuse

| Rule | Result on `sold-out.json` (12 nodes, scale 0.1, capacity 500) |
| --- | --- |
| Refuse when no node has room below 85% | 91% filled. Walkers pushed some nodes to 95%, and logins refilled the ones that they had left, which used up the reserve for the rest of the world |
| **Refuse when the cluster's avatars exceed 85%** | 86% filled |

The first rule also counted reservations. A teleporting avatar is then counted at both ends, so a large teleport could be refused in a cluster that
was 60% full. Letting the last group pass a node's limit seemed harmless, and filled a cluster to 89% in a burst; now only a node below 70% may.

## How long a refusal lasts

Members log in separately, so a group is refused whole only if the refusal reaches logins that arrive later. But a stale refusal turns a member
away although seats have become free.

| Rule | Result |
| --- | --- |
| 6 s in the leader's memory | Six `OVERLOAD` seeds of 1,900 admitted a group in part, after a fault had delayed one member |
| Committed, and covering one login of each member for 60 s | No partial group, but a friend who logged in a minute late was refused once by an empty cluster |
| **Committed, and covering the logins that had started by 1 s after it** | Both cases are right (`GroupVerdictTest`) |

Only the client knows when its login started, since it may have tried several gateways, so `Login` carries its age. A request that a partition held
back understates that age. The repeats behind it correct it, so a late member's first login waits 300 ms before it can overturn a refusal.

The refusal covers such a login even if a fault delays it by up to 60 s. If the group's home shard changes leader within those 60 s, the refusal counts as made at that change.

## A rush

`flash-mob.json` at full scale on 24 nodes; a second hop is a further handoff within 5 s of the teleport, which costs the client a second reconnect.

| Policy | Second hops of 30,000 | Teleport time, mean and worst |
| --- | --- | --- |
| Split on present demand | 12,753 | 247 ms; 2,073 ms |
| Pause entries for up to 1.4 s at 25% of capacity per half second, then split for a forecast | 5,605 | 708 ms; 2,623 ms |
| **The same from 12%** | 1,663 | 1,134 ms; 2,623 ms |

Without the pause each node fills, splits in two and fills again, and half of its arrivals move each time. The pause spends a second of the 5 s that a
pending teleport may take, during which the avatars play on. The cost is servers: candidates still carry the avatars that are about to leave them,
so they get small parts, and the mob spreads over 19 to 22 nodes where 10 to 14 would do.

## The queue

| Option | Result |
| --- | --- |
| One queue in the first home shard | Rejected without a run: 60,000 waiters would all be renewed on one ticking thread, and a called group would need a token that every other shard and region honours |
| A replicated queue | Rejected: waiters repeat their requests anyway, and their ages restore the order after a failover |
| **A queue in each home shard, in which a login waits inside its own decision** | No refusal is committed, so the group's verdict and the clients' state machines are unchanged. Positions are estimates with several shards |
| Separate queues for hotspots and the rest | Rejected: logins elsewhere would keep the cluster at 90%, and the hotspot's queue would never move. One queue up to the hotspot's limit gives up 6% of the nodes while it is not empty |

A teleport does not change the cluster's count, which is what refuses it. So its queue holds no capacity and only orders the retries, and queued logins stop 1% lower so that those succeed.
A priority entry is placed like a straggler, which needed no new kind of reservation. None of this has run at scale.

**With several home shards a group starved.** Each shard called its own first waiter as soon as it fitted, so single logins at other shards took every seat that came free (`AdmissionQueueTest.laterLoginsAtOtherHomeShardsDoNotOvertakeAGroup`).
Each shard now advertises the size and the cluster time of its first waiter, and a later one leaves room for it. Reserving for the largest waiter instead would starve single logins; that was not built.
For up to a second after an admission the other shards still see its seats as free, so each can admit a first waiter early.

## Calling and leaving the queue

With one logout every 1.5 s, the last of eight queued logins stayed out although seven seats were free. Its spawn point's owner was at 85%, so each called login waited 2.5 s for a split that a full cluster
does not make, and those behind it waited too. A called login now asks other nodes after 300 ms. In `AdmissionQueueTest` all eight then entered within 8 logouts; before, ten were not enough.
The price is a second handoff for called logins whose owner would have split in time, as after adding nodes. That was not measured.

A home shard learnt of a closed login only by 5 s without a repeat. A shorter lease would not do, since a queued login is repeated every 2 s, and a cancellation would cost a reconnecting client its position.
The gateway therefore sends `SuspendLogin`: the login keeps its position, and takes no room until it is repeated.

A refusal still covers a party's logins for 1 s. Covering later ones would refuse them while there is room, which P6 also forbids.

## The exact rules in 0.4.0

A login or teleport needs a reservation for its whole group from the region at its destination. Reservations expire, and a group's ends when its last member leaves. These percentages are of
`--node-capacity`. A point is in a hotspot if one node's demand within about 500 m fills a quarter of that node.

| Case | Result |
| --- | --- |
| The cluster's avatars, and for a login also its absent members, exceed 85% (hotspot) or 90% (elsewhere) | Refused at once |
| The node exceeds that, or 95% for a border crossing, or 100% for a straggler | The request waits, and counts as demand |
| A login gets no reservation within 2.5 s | Any node with room takes it, and hands it over later. It is refused after 4 s if none has room, and after 4.5 s in any case if the cluster exceeds 85%. It asks another node every 300 ms, and takes the first grant of any |
| A teleport gets none within 4 s | It lands with its present owner, which hands it over later |
| Walking, a teleport of at most 500 m, a reconnect, a straggler | Never refused |

A group is inside while a member is online, and for up to 60 s between its admission and its first member's arrival. Its other members, including
those that a party only lists, are absent members. They may log in at any time, so they count against the capacity of the nodes and the gateways. Each home
shard advertises its count, and delays logins that would exceed 90% together with those that it has admitted in the last second.

In one second a home shard admits its share of the free capacity, or one larger group. Later logins of that shard wait behind a group that does not fit the share
yet, normally for up to 1 s. A login that has waited 2 s may use all the free capacity. If one such group on every home shard would exceed 95%, the shard
advertises the group for 300 ms first, and yields to shards with a lower identifier.

A group of over a quarter of a node's capacity is large. It reserves a point up to 1 m beside its spawn point, so that a cut can separate it from strangers there.

A group can also gain offline members without an admission: a token lengthens its list while it is inside, or an online avatar forms it, or joins it while
nobody else is online. The home shard admits those members together as soon as they fit below 90%, whether or not they are logging in. Until then
they hold no capacity, and their logins are refused together. The members that are online or were admitted earlier are not affected.
Without a login, that admission waits until every shard has had its leader for 1 s, and for a large group until one node has room for all of it. Otherwise the
logins of a large group's new members need a reservation on one node.

A large group is admitted only if it and its home shard's other large groups, with their absent members, can each be placed on one node.
While no node has room for a large group, it counts as demand but holds none of the cluster's free capacity, so it delays no other login. While it
waits for its home shard's share, it holds no node. Advertisements omit reservations, so a node that has no room for a large group, or is filled by the reservation of one,
rejects a login that asks any node, and the login tries the next one at once.

A login that waits behind a later login of its avatar is resumed if that one is refused or abandoned. Its wait counts towards the 2.5 s and the 4 s.
It ends as `FENCED` if it is 4 s old while the later one is pending.

A straggler is an admitted member that logs in while its group is inside, or any member that teleports to within 100 m of an online member. Before a region
refuses a member's teleport, it asks the other members where they stand, through the channels.

Members that stand together gather on the node of the lowest-id online member. If that node is full, it makes room by [overflow](one-placement-operation.md#policies). After 1 s without room
it accepts them anyway, up to 50 avatars above its capacity or its share of an overfull cluster, and overflows afterwards.

### The queue's order

- Groups enter in order, and none overtakes a larger one. Queued logins fill the cluster to 1% below `hotspotLimit`, which leaves room for queued teleports.
- Each home shard has a part of the queue. With several, the position is an estimate, and a login leaves room for the earlier first groups of the other shards, so it can pass only a few. Teleports keep their order within each shard.
- A login keeps its position through a reconnect of a few seconds, and through the failover of its gateway or home shard. In the 5 s after the latter, the order follows the waiting times that clients report.
  A teleport starts again after a home shard's failover.
- A queued login holds a connection, which counts toward `max-connections`, and gets two messages every 500 ms.
- Without a queue, a priority login shares a refusal that its group got up to 1 s before.

The checker judges a login's first position as a refusal.
