# Findings of the models and the simulator

## Problem

A race that happens once in a million handoffs happens every 17 minutes at the customer's load. The Spin models check the
design exhaustively at small sizes, and the simulator runs the code under seeded faults. A seed replays only at the commit
where it was found.

## Bugs found

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `restart.pml`, then reproduced in `RestartRuleTest` | **A shard forked** | A paused leader held the acknowledgement of a replica that was then rolled back and joined a recovery election. Protocol time omits stalls, so the leader resumed and committed with one more copy. It takes a pause, a rollback, a cut link and two restarts, which is beyond the contract's bound | A leader resigns after 4 s of its own stalls. A first limit of 1 s caused elections after a stall of the whole machine |
| Review, then planted again (`accept-delayed-login`) | A session could be fenced by an older one that had already ended | A copy of a login that a partition or pause had held back was applied like a new login. At the home shard it also brought a logged-out avatar back | An avatar remembers its last 8 ended sessions, and their logins are answered `LoginSuperseded` |
| Review | A group counted a logged-out member as online, so its next logins were admitted one by one | The member logged out between its join and the reply, when it had no group to tell | The reply reports the absence |
| Review, after `TELEPORT` seed 3 | A live session could end as `EXPIRED` | The gateway believed a home leader's "offline" after 300 ms, which a deposed leader outlasts with `failure-timeout-ms` 500 | The home shard answers after its next commit, which needs no timer |
| The audit client, on real processes | A pickup of an existing object was `NOT_FOUND` | Just after a resume the gateway had no region hint, and a home shard knows no objects. The checker had no rule for it | The identifier names the creating region, and an object's forwarding hints last until its pickup. `PickupCheck` is the new rule |
| `CROSSING` seed 9, by that rule | The same, after a power cut of the cluster | The restarted gateway did not know the creating region yet. It cannot trust the identifier, since a forged one would fill a channel to a shard that does not exist | For its first 30 s, a gateway holds such an input |
| `RECOVERY` seeds 20 and 21 | Clients stalled for 1.9 s after a 143 ms partition, and for 1.3 s after a one-way partition had healed | A node that had missed the one flood of a new leader waited for the 3 s refresh. A healed node took its regions back while its overlay was empty | Gossip counts its floods and repairs a gap at once, and keeps its peers when it is itself cut off |
| `RECOVERY` seeds 11, 75 and 119 | A failover took 570 to 650 ms | The client's congestion backoff counted a suspicion at its start. The longer timeout ended that suspicion, which then began and counted again | Only a suspicion that proves false counts, and stalls 2 s apart are separate |
| `OVERLOAD` seeds 112154, 112182, 108074 and three more of 1,900 | **A group's logins were admitted in part** | The decision lived in one leader's memory for 6 s, so a member that a fault had delayed got a new one. And a member of an admitted group was refused when failures had taken its reserved seat | Verdicts are committed before any answer, and last 60 s. A refusal covers one login of each member, so a retry is decided afresh. A counted member is placed even without a free seat (`GroupVerdictTest`) |
| Seeds 111028, 112066, 112166, 115019, 115119 and 118054 | **A shard stopped for ever**, though all nodes were healthy again | Two members of a new shard were down or cut off at its creation, so it ran on three replicas, and then one more disk was lost. A replica that never existed cannot be told from a wiped one, so no election was safe. Traced in four of the seeds | A shard's first entry is proposed only when five replicas are healthy, and it is advertised only after that (`NewShardTest`). A shard that is stuck before then holds nothing, and another is defined |
| `SURGE` seed 109124 | A client's avatar jumped without an event | Its view was catching up after a partition, and ran on through the logout into the version of the next login | That version carries `SessionStarted`, at which clients stop |
| `RECOVERY` seeds 233104, 226179 and five more | Recovery took 516 to 669 ms after a leader was deaf for about 200 ms | It resigned, which dropped its subscribers, and won again. Gateways subscribed again only when the leading node changed, so they waited for their 400 ms renewal | They compare terms |
| `OVERLOAD` seeds 616061, 627013, 630021, 657053 and 687029 at 1f8084e | A session was fenced by an earlier login that had been refused | That login found the avatar online and sent `Attach`, but the avatar logged out first, and the home shard then refused the login. It never had the avatar, so it was not among the ended sessions, and its delayed `Attach` replaced the next session | `Attach` names the epoch of the session that it replaces, and the region's leader proposes it only if that epoch is current or the avatar has no session. A takeover costs one more round trip, and an `Attach` that precedes the avatar's installation one more tick. Log entries are unchanged; the peer protocol has version 3 |

## Errors of the checker

Avatars that log in twice or teleport without waiting exposed most of these. None hid a bug of the product.

| Seed | False finding | Cause | New rule |
| --- | --- | --- | --- |
| `CROSSING` 5 | The parties disagree on a trade | A fenced session's acceptance was matched with the answer to the next session's action under the same number | An answer repeats its action. Reused numbers, which were skipped before, are now judged too |
| `OVERLOAD` 6 | A teleport of under 100 m was refused | An earlier teleport landed between the sending and the applying | The exemption needs that no other teleport moved the avatar |
| `TELEPORT` 3 | The server ended a session as `EXPIRED` | Another session had taken the avatar and logged out while the client was cut off | `EXPIRED` is accepted where `FENCED` would be, if that other login succeeded |
| `OVERLOAD` 330 | An accepted push had no effect | A fenced session was credited with its successor's activity | Only the newest session counts as up to date |
| `CROSSING` 113033 | A login had no final answer | It ended as `FENCED` after a partition, which is an answer | It is judged by the deadline for answers |
| `TELEPORT` 225190 | A login saw an older version than an earlier session | Its answer was held back while a later login played and left | Logins that overlap in time may be applied in either order |
| `CROSSING` 227067 | An accepted push had no effect | As in seed 330, after the newer session had ended | A superseded session never counts as up to date again |
| `SURGE` 235016, 212111, 218001 | Inputs were unacknowledged at the final audit | After an outage of most of the run, the speed limit was still pacing a backlog beyond its burst of 200 steps. No deadline applies after more than two failures | In untimed runs the 15 s of settling start when the backlog stops shrinking. Everything must still be answered |

## Coverage

The first 20 seeds with faults added no learner, parked no message and had one home shard. Faults of 20 to 26 s, clusters
of 16 nodes and up to five failures at once were added for that. Messages that outlive a forwarding hint are still rare
in a whole cluster, so `RandomInterleavingTest` runs the world's state machines alone under such delays.

## Speed

The profile is flat: applying entries on five replicas takes 19%, the record codec 22% (partly within that), the
gateways 20%, the clients and their recorders 14%, the checker 3%. A `TELEPORT` seed gives 850 handoffs per CPU second
(18 seeds, 6 threads, a loaded machine). Two seeds on one CPU, compilation included, one run each:

| Collector | CPU seconds | Resident |
| --- | --- | --- |
| ZGC, as for the bots | 126 | 3.1 GB |
| G1, huge pages | 121 | 1.3 GB |
| Parallel | 114 | 0.9 GB |
| Parallel, huge pages (chosen) | 111 | 0.9 GB |
| The same with compact object headers | 120 | 0.9 GB |
| The same with a 16 MB young generation, to stay in the cache | 123 | 1.1 GB |

## Wrong guesses

- The first restart model passed the rule "every responder must vote", which replication's own fault campaign then broke.
  The model let a candidate hear every replica that had not failed, but the candidate itself can be the one that is cut
  off. With that allowed, the model finds the same loss (`BUG_NO_WITNESS`).
- Choosing the responders among all 32 subsets, with a separate step for each silent replica, did not finish in 60 s.
  Choosing them only at the election, and using the followers' symmetry, gives 1.9 million states.

## Campaigns

| Commit | Seeds | Handoffs | Failed seeds |
| --- | --- | --- | --- |
| 43471c8 | about 1,900 | not summed | 322, nearly all the pickup bug |
| dea5996 | 7,070 | 41.0 million | 24 |
| 1de5cc0 | 8,064 | 111.6 million | 0 |
| 66b016a, with the stricter checker of [check-review.md](check-review.md) | 7,776 | 108.3 million | 0 |

## A slow reader's late reset

The campaign at 1f8084e failed 7 of 7,936 seeds: the five fenced sessions above, `RECOVERY` 660063 ([mass-failover.md](mass-failover.md)), and `RECOVERY` 670023. There a client that had not read for 13 s
resumed, and its reset came 3 s later, so an input was acknowledged after 2,036 ms. A region said that versions had expired only for entities that it still owned, so otherwise the view waited for its timeout.

A leader has applied everything that its region has published, so it now says so for entities that have left too. Only a deposed leader can be wrong, and a gateway
ignores its answers. With the change to `FrameLog` alone, the seed passes on 1f8084e.

## The clock fault that the simulator lacked

`clockSkew` steps a real node's monotonic clock, while the simulator only changed its rate. See [neighbour-time.md](neighbour-time.md#steps-of-the-monotonic-clock).

## A paused leader's status let a third disk be wiped

Seed 920400 was the one failure in 1,024 at 92bbfeb: a region never had a leader again. Its leader was paused, and the next leader and another replica were wiped. The fault generator
allows two lost disks until every shard has five healthy replicas, and took the paused leader's status as proof of that. So it wiped a third of the five, after which P2 lets a region stop.
Paused processes no longer count in that test. The product is unchanged.

## Two failures in 500 seeds at b6250a69

**1200494, one client resumed after 1,031 ms.** Its migration had ended 29 ms before the gateway lost power, and for 200 ms after any `Resumed` a client allowed 1 s of silence, in case its new connection was slow.
A migration keeps the downlink and has no backlog, so it no longer starts that allowance. The first guess, a slow election after two failures, was wrong: both regions had a leader within 171 ms.

**1200312, "the partition was not injected".** The checker was right. A node was added 17 ms after the partition began, and the simulator had cut only the links to the servers of that moment,
so the new node relayed around it. A partition now extends to nodes that are added during it (`FaultInjectorTest`). With only these changes, both seeds pass at that commit.

## An absence between two samples

Of 539 seeds from 1300030 on, at seven commits up to a2e61840, only `ROAMING` 1302161 failed: a first tier lacked an avatar that had "been among its nearest 100 for 1 s". The checker was wrong. The avatar had teleported 190 m away and,
200 ms later, back, between two samples of its position. The checker now does not require nearby avatars for a second with such a pair of teleports; members and partners stay required.

## Campaigns up to release 0.3.0

At commit 9a453822, all 240 seeds from 995000 passed, and at 8bd5abef all 400 from 982000. At 3b913072, 598 of 600 from 980000 did. Seed 980251 failed through a mistake of the checker, and now passes. Seed 980081 showed a [bug of group chat](bugs/late-notice-after-long-absence.md), and passes with its fix.

At commit 167495f, 320 seeds passed with 1.9 million handoffs and 7.8 hours of virtual time, in 3 minutes on 32 cores.

## What a seed generates in 0.4.0

Each seed draws 5 to 9 nodes (one seed in eight has 16, and so two initial home shards), their capacity, network and disk latencies, clock origins and drift, action rates, group
sizes, and a subset of the fault types. Except in `RECOVERY`, five seeds in six age demand 10 to 70 times as fast, so that regions
merge after seconds instead of minutes, and split and merge repeatedly under faults. [Home shards](../docs/home-shards.md) split at the size of a few avatars, at random times.

Half of the seeds have 1 to 5 dedicated gateways (at least 3 in `RECOVERY`), each with two or three session threads, and no embedded ones. Gateways meet every
fault that needs no disk, and count toward the failed nodes. Each bot logs in at a random gateway, so groups span gateways.

Half of the seeds use [UDP](../docs/udp.md), with its real encryption. Their links have up to 25% loss, 5% duplication and 120 ms of reordering, and in half of them a
socket is sometimes blocked or gets a new address. `RECOVERY` seeds have at most 0.1% loss and no blocking. The impairments end with the scenario.
A lost WebSocket message arrives one tick and one round trip late for each lost attempt; TCP's timeouts and congestion window are not modelled.

| Workload | What happens |
| --- | --- |
| `SURGE` | a crowd gathers, disperses and gathers again: splits, merges and reuse of regions |
| `CROSSING` | groups sway, walk and orbit across cuts, regroup, reconnect and leave |
| `OVERLOAD` | more avatars than seats: refused logins and teleports |
| `TELEPORT` | small groups teleport several times a second: the most handoffs per CPU second |
| `RECOVERY` | a market in one data centre meets six faults of the scenario format, one at a time, link cuts and slow servers included; deadlines are judged too |

In all of them avatars trade, push, drop, pick up, chat and speak, and some read slowly. Except in `RECOVERY`, a few more
log out and in, log in twice, and create, join and leave groups, and the faults come from this table.

| Faults | Types |
| --- | --- |
| Process | kill, pause, slow CPU, drain, rolling restart, added node |
| Disk | wipe, rollback, a flipped bit, slow writes, a power cut with lost and torn writes (also of the whole cluster) |
| Network | two-way, one-way and partial partitions and cut links that hold or drop traffic; isolation from clients too; message loss; connection resets; delay up to 300 ms; in half of the seeds, a second copy of each login up to 3 s late |
| Clock | drift up to 1,000 ppm, a forward step of the monotonic clock of up to 1 h, and a new origin on each start |

At most two nodes are failed at once, apart from whole-cluster power cuts and whole zones, which are killed, paused or cut off. With zones, the last fault of a `RECOVERY` seed hits one. One seed in three fails up to five, of which at
most two have lost data and none is rolled back: shards may then stop, but must not fork. A node that lost data counts as
failed until every shard has five healthy replicas. A fault lasts 30 ms to 8 s, and sometimes 20 to 26 s, after which its
replicas are replaced. Faults come at random times, and in half of the seeds also within three ticks of a
rarely changing counter, which aims them at splits, merges, snapshots, elections and membership changes. In those
seeds the end of a fault may also bring the loss of two other disks, while its nodes still lag. One seed in eight has
only that combination.

## A campaign of 1,000 seeds

This campaign passed 999 of its 1,000 seeds, with 5.9 million handoffs and 25 hours of virtual time. Seed 1100769 missed the deadline after two slow servers, which has since been fixed.

```
./throng simulate --seed 1100000 --seeds 1000
```

| Branch | Count | Seeds |
| --- | --- | --- |
| Splits | 88,479 | 995 |
| Merges | 49,932 | 763 |
| Splits of home shards | 5,486 | 983 |
| Losses of a quorum | 9,402 | 741 |

## 1,000 seeds at 97473880

Of seeds 1400000 to 1400999, 992 passed. Six of the eight failures were among the 166 of `ROAMING`.

| Seeds | Finding | Outcome |
| --- | --- | --- |
| 1400639, 1400698 | Crowd summaries had 17 to 28 avatars too many | A restarted replica dated replayed frames as recent, and repeated old departures as the leader of an idle region. A leader now omits those that the gateway has applied |
| 1400759 | First tiers lacked objects for 4 s | A node that could send but not receive kept its heartbeats, so no peer replaced it as the supplier of routine advertisements. [Fixed](gossip.md#a-supplier-that-receives-nothing) |
| 1400009, 1400117, and 1311031 at dcc36bec | Recovery in 502 to 545 ms behind a slow leader and a slow gateway | After a migration or a handoff, the gateway asked for the entity, and only then for the versions that it had missed. [Fixed](slow-leader-and-gateway.md#roaming-avatars) |
| 1400405 | A logout was acknowledged 603 ms after its gateway was cut off | The last version waits until the cursor's strangers are checked, and one out of range is rejected only after 275 ms. For a logout, that time now counts from the cursor's version |
| 1400188, 1400393 | A window of 115 ms after a step of a gateway's clock | The step expired the ticket connections, and the gateway reported that one stall on a client's old and new connection. Two reports make a client hold its inputs for 1 s, so they now count per connection |

## Denser faults

A campaign has only about 2,000 timed faults, so a cause that fails one seed in a thousand can hide from it. These runs kept each seed's cluster and workload, replaced its faults by as many of a few chosen kinds as fit, and were read for
waits near the limit as well as for failures. They found:

| Signal | Cause | Fix |
| --- | --- | --- |
| Neighbours appeared 426 and 498 ms after a failover | **They were ended instead, and their chat of the absence was lost.** The new gateway's row of the own avatar was a departure from seconds earlier, and the cursor's strangers were checked against that position | The check waits for an own row that is as new as the cursor |
| A handoff took 270 to 340 ms after a step of the target's clock | The leader resigned and won again, which dropped its channel batches. The source compared leading nodes, so it waited for its timeout | It compares terms, as gateways do |
| Voice p99 of 1 s in a run with few speakers | A step of a gateway's clock released the frames that no listener had read | They are dated by the running clock |
| Windows of 140 and 168 ms on five nodes, two of them slow | Two others still had half their capacity from an earlier avoidance, so the second slow node found no room | A node drops that limit while another is avoided and there is no room for a further one |
| An input took 578 ms after a client began to read again | Its backlog had an old `Late` of a gateway that had since been killed | A `Late` in that backlog is ignored |

Two of 238 unchanged timed seeds then failed. In `RECOVERY` 1515181 a split marked whole first tiers as stale for 1 ms, in a run with few observations outside faults: the idle target's last frame had replaced the entries' newer times, which now only grow.
In `ROAMING` 1515192 the checker was wrong: its histogram reported a voice p99 of 150 ms, which P3 allows, as 150.015 ms. It now compares whole milliseconds, as the samples are.

Wrong guesses: the two windows of 115 ms were first put down to the input batches, whose leads do grow after a step, but harmlessly. The first fix for voice counted refreshes instead of time, and lost frames in every drain,
since a change of the directory also causes a refresh; `GatewayVoiceTest` caught it.

## 1,000 seeds at fc95a346

Of seeds 1700000 to 1700999, 998 passed.

In `SURGE` 1700250 a resumed client saw a member leave at its teleport, and missed the versions after it. Power cuts had stalled the client's region, so its roster listed the member 12 s late, and the catch-up hid the member's distant versions as a stranger's.
A present member now also counts as one in the versions in which both avatars had the same group.

In `ROAMING` 1700615 the checker was wrong: it reported a pin at 510 m. The client had teleported to 165 m from the pinned avatar, which teleported away 100 ms later, and no snapshot of the positions fell in between.
If both teleport between two snapshots, the check now also considers their distance after either teleport alone.

## 1,000 seeds at 085f9a86

Of seeds 1800000 to 1800999, 999 passed, with 4.7 million handoffs in 25 hours of virtual time and no safety finding.
In `ROAMING` 1800221 a client resumed after 528 ms when two nodes turned slow at once. That is the fault of [the known tail](slow-leader-and-gateway.md#roaming-avatars); the seed was not traced, and is not fixed.
