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
