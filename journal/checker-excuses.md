# Bounding the checker's excuses

## Problem

The checker passed a hung cluster. One node was killed for good at 10 s, two others were paused for 0.1 s at 42 s, and every node
stopped at 67 s of 95. The outage lasted until 20 s after the *last* of its faults ended, which was never, and it excused the final audit.

Reading every other excuse showed one cause. Each was a predicate, "does this wait overlap something?", spread over ten classes. So:

- A stall that began in the warm-up was excused for any length, since a bot records only the oldest input of a stall.
- An overdue crowd summary or second-tier update was reported once. If a hit covered that moment, it could stay away for ever.
- A deliberate reconnect that never succeeded kept its client "absent", at the final audit too.
- A failover that began after an answer was already late still added 2 s.
- A clock skew hit avatars like a failure, and a node that stayed down switched off the stale fraction, the offered load, repartition moves and the rule for stragglers.
- Any reset in the following two minutes excused a lost push.
- An untimed run excused the expiry of any client that the servers had starved for a minute.

## Options

| Option | Result |
| --- | --- |
| End the outage earlier, and keep the predicates | Not built: it fixes only the reported case |
| Subtract the excused time from a wait | Not built: it adds two waits that are each within the limit, one on each side of an outage |
| Judge the longest part of a wait outside the excused intervals | Chosen. Bots send continuously, so an input was due at the start of that part |
| Treat more than two slow servers as an overload that excuses deadlines | Not built: the contract gives a slow server 5 s and no more |

Pushes, pickups and trade steps get 1 s. The contract names no figure; it allows a handoff 500 ms, and an action has two owners.

## View samples

At 50 whole views a second, each of 460,000 views was sampled once in 9,200 s. A whole view every 40 s would be 11,500 views and up to
11.5 million identifiers a second. A sample now covers a slice of the identifiers, at most 1 in 16, and successive samples rotate through the
slices. A constant total would need 1 in 256, which is less than one first-tier avatar per sample and would miss even an empty view.
So the cost is constant per avatar. In a generated history of 46,000 avatars and 20 s, the view check took 137 of 466 profile samples.

## What the stricter checker found

- Simulator seeds 4, 9 and 14 held pinned strangers 16 to 50 km away. That was a leak in the gateway.
- Seeds 8 and 12 recorded a slow disk as a pause, which the node visibly survived. It is now recorded as a slow server.
- Checking the offered load during faults voided seed 2. That was the checker's error: a bot that awaits its logout sends nothing.

## Second review

A reviewer who wrote none of the excuses compared each with the contract's text. Each change has a doctored history on both sides of its limit.

| Excuse | Verdict |
| --- | --- |
| A node counted toward an outage for 10 s after its restart, and 2 s after a pause | Removed. Only stopped or isolated nodes count, and the injector ends a kill only when the node is ready. One failure 9 s after two restarts had excused the whole cluster |
| No deadline in the warm-up | Narrowed. The contract exempts only latency there. Every supplied scenario logs its crowd in during the warm-up, so P6's login deadline was never judged. It now is. The other deadlines measure parts of the latency and recur later; their misses are reported as `warmupMisses`. A wait that outlasts the warm-up counts in full |
| A pin may be shown up to 550 m | Removed. The lag of 1.1 s already covers a selection, and the gateway has no hysteresis there |
| A venue may keep as many nodes as it ever had at least | Narrowed to the initial partition. In a reused world, a venue that never gave back a node was its own baseline |
| A venue's node that serves another crowd | Kept. It is left out of both the peak and the remainder, and is bounded by that crowd's size |
| `DriftTracker`'s attribution | Kept. Both limits are upper bounds of the crowd's moves. It trusts the nodes' counter, and misses a near leaf that is lost and regained between two samples |
| An outage excuses every region | Kept, since P5 covers only two failures. It hides a violation of P8's "a stalled region delays no other" during an outage: histories do not name a shard's replicas |

One rule was wrong in the other direction. A group teleport moved an absent member out of range, so it got no further second-tier update and left at the next
selection. Its own bot knew neither the teleport nor the position, and the observer reported 947 ms without an update. An absent subject now has the 1.25 s of a selection.

## A hidden outage

Three nodes and a gateway were killed, and 733 of 2,000 avatars froze for 41 s. The report said `pass`, with a recovery p99 of 57 ms. A second run, in which play resumed after 2 s, was
quotable without a latency sample in 44 of its last 45 s. The exemption followed from a possible cause alone: everybody within 100 m of a region that had lost its leader was exempt until the nodes returned,
and exempt waits were recorded nowhere.

| Option | Outcome |
| --- | --- |
| Exempt only the regions that lack a quorum by the status samples | Rejected: samples are up to a second old, and a handoff, a lost gateway or a home shard stops avatars of other regions too |
| Exempt every stall during a mass failure | Rejected: it would hide a stopped region that delays a distant one (P8) |
| Require both a possible cause and a stall of over 2 s that the avatar's own client saw | Chosen. The stall shows in the position samples within the checker's 5 s of lookahead |

Logins, teleports and the servers' own limits depend on shards that clients cannot name. They stay suspended everywhere, but only for 10 s if every shard has kept a quorum.

In the simulator, the first scenario at scale 0.15 now reports an outage of 50 avatars for 25.1 s, with that as its recovery p99, and is not quotable. A power cut of all nodes gives an outage of 2.6 s.

A zone loss is recognised from the nodes' zones instead of the scenario's target, so that random and external faults get the same deadlines. The contract's "and again while the zone returns" is read strictly: the return exempts nothing.
Its 5 s for the clients of lost gateways is read as a maximum.

`Excuses` is now `DeadlineExemptions`.
