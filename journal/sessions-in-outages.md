# Sessions in long outages

## Problem

One of seven nodes reached only two of its replicas. A player who kept sending got no acknowledgement for 60 s, was closed as `EXPIRED`, and lost
1,202 inputs. The region had a quorum and kept ticking, and took missing inputs for an absent client. The client did change gateways, but it switches to
the first standby that answers a ping, and all of them reached other nodes.

The [relay](link-relay.md) removes that case. `OutageSessionTest` tried the others of the kind.

| Outage | Before |
| --- | --- |
| No quorum for 90 s | Sessions survived, since an outage counts as 2 s of region time |
| No quorum for 220 s | `EXPIRED`: the Java client ended its own session at 4,096 unacknowledged inputs |
| A partition of three and four nodes for 100 s, with the region on one side and the sessions on the other | `EXPIRED`, on either side |

## Options

| Option | Assessment |
| --- | --- |
| The client tries more gateways | No help if none reaches the region, and a stalled crowd would cause a burst of TLS handshakes |
| A resume brings an expired avatar back | Needs no time limit, but the avatar leaves the world meanwhile, and an admission that cannot refuse is needed. [Added later](bugs/sending-client-expires.md) |
| Suspend expiry while any node is missing | One dead node would keep every departed player online |
| **Restart the logout timeouts while three or more nodes are missing** | Chosen. Clients leave a smaller partition by themselves |

A partition cannot be told from dead nodes, so the majority stops renewing after 15 minutes. The minority has no limit. Drained nodes do not count.
The cost is that a player who disconnects without a logout stays in the world for that long.

The Java client now refuses further inputs when its queue is full, as the TypeScript client already did.

## What remains

An avatar still expires, and its session is [restored](bugs/sending-client-expires.md) afterwards, if its region is on the majority side of a partition that outlasts those 15 minutes. It also does if gossip connects all nodes, but no
single relay joins the region's leader to any of the client's three gateways.
