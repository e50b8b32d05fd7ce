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

## Reversible expiry replaced all of this

Restoration had grown a second mechanism: gateways sampled each client's inputs and asked each other whether an expired client had been cut off or absent. That cannot be
known, and four expected failures remained. Now every `Resume` restores its session, and the evidence, the queries and the renewal above are deleted. Those four tests pass.
`UnconfirmedRuns` stays, since it serves the directory.

**The movement credit.** A restored session got 4,096 steps, so a client that was absent for 60 s on purpose could move 3.4 times as fast.

| Cap | Result |
| --- | --- |
| 60 s, plus the time since the home shard's leader applied the expiry | Built, and wrong. After a partition that replica applies the expiry only when the links heal, so it measured 0.03 to 6 s. Three tests kept 156 to 397 inputs waiting |
| **4,096 steps at most once in 36,000 versions, and otherwise 60 s** | Chosen. A version takes at least a tick, so the gain is under 8%. A second long outage within 30 minutes leaves a backlog only for an avatar that sprinted through it |

**Without the renewal**, a partition restores all sessions at once. We cut both gateways of 2,500 avatars and one home shard off for 75 s, on eight shared CPUs:
`./throng run experiments/long-outage/scenario.json --nodes 5 --gateways 2 --node-capacity 2000 --transport udp`.

| Run | Sessions lost | Resumed after the links healed |
| --- | --- | --- |
| First (steal 2%) | 11 | p99 8.4 s, maximum 10.5 s; no violation of P1 or P2 |
| After the fix below, and other changes | 0 | Not within the remaining 45 s. The CPUs were 84 to 97% busy while the servers used under 2 of 8, and the bots lagged by up to 3.5 s |

The 11 were a race that no simulated test had: the answer to the search that preceded a reset reached the resume, which had relayed no input yet and counted as idle.
The second run is inconclusive. Neither was compared with the renewal, and 7,200 avatars per home shard were not tried.

A login that was abandoned before its session started delays a restoration by up to 10 s, and can have moved the avatar to its spawn point.
