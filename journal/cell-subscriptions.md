# Cell subscriptions

## Problem

A gateway mirrored every region within 580 m of a viewer, and a region owns leaves all over the world. At full size every gateway therefore mirrored all
460,000 avatars, its cluster thread saturated at 270,000, and each node sent 60 MB/s ([baseline](full-size/baseline.md)). [Area logins](area-logins.md) alone do not help
in the surge, because the field's regions also own towns. [docs/views.md](../docs/views.md#region-streams) describes the result.

## Two ways to cut a frame

[`FrameCutBenchmark`](../experiments/cell-subscriptions/README.md) is a field's leader with 4,500 avatars and 120 subscribers. The figures are thread CPU time in four alternating
rounds of 2,000 ticks, on a host with more runnable threads than CPUs. Steal was 0% for the first column and 10% for the second.

| ms per tick, with the encoding | First version | At c6ac6117 | MB/s at c6ac6117 |
| --- | --- | --- | --- |
| A follower: encoding and retention only | 0.15 to 0.24 | 0.19 to 0.29 | 0 |
| Sections of 41 m, passed by reference | 0.27 to 0.34 | 0.31 to 0.40 | 14.2 |
| Sections, copied into one message | 0.42 to 0.52 | 0.48 to 0.97 | 14.2 |
| **A slot mask for each subscriber** | 2.0 to 3.5 | 1.4 to 2.3 | 14.7 (17.6 at first) |

Sections are about four times as fast, but their prototype is a lower bound: it has no states for entities that change their section, no counts and no headers. Masks were built first,
and were kept although they lost. Their extra 1.3 ms is under 3% of the busiest world thread, and less than writing to 120 sockets. In return:

- Slots, frames and snapshots stay as they were, so a slot is still an entity's history. With sections, each crossing of a section's border changes an entity's index, like a handoff.
- One distant member costs 4 bytes a tick, and not its section.
- A keyframe is only a mask that starts empty, so the separate transfer of keyframe parts was deleted.

A follower's 40 to 60 ns per avatar is 0.2 to 0.3 µs over five replicas, a tenth of the 3 µs budget, so followers still encode. Only a leader with subscribers tracks cells.

## Reach

The design asked for each viewer's second-tier radius. That radius is computed from the mirror, so a viewer would need several round trips after a teleport, or when its neighbours leave.
But only the field and the two largest towns have 1,000 avatars within 100 m (calculated), and the field is mirrored whole anyway. The reach is therefore a constant 112 m.

`MirrorBenchmark` at ce7d3957, one run, with ideal areas and everyone walking; the same loaded host, and no steal:

| Phase | Mean and largest cell set, in avatars | The largest's real mirror | Its regions | Updates; index and planning, ms per tick | MB/s |
| --- | --- | --- | --- | --- | --- |
| Before the surge | 7,200; 22,600 | 25,000 | 55 | 2.2; 0.5 | 2.9 |
| Peak | 66,200; 79,600 | 81,000 | 82 | 5.9; 1.1 | 8.3 |
| Three quarters have left | 61,200; 80,600 | 89,400 | 109 | 7.1; 1.6 | 9.9 |
| After the exit | 58,600; 76,100 | 85,200 | 110 | 7.1; 2.8 | 9.5 |

The bound of 100,000 holds with a margin of a tenth. The exit is the worst phase, since a gateway's 90 groups of fans scatter over all towns. An adaptive reach is the reserve for that.

An update costs 73 to 89 ns, so 63,000 rows take 4.6 ms and miss the aim of well under 5. Encoding the views' step and sample is over half of that, and cache misses most of the rest.
Few rows are in a first tier, so encoding the step only for those would save about a quarter (estimated from the profile). The longest poll was 4 ms at the peak, and 10 to 23 ms in the exit; its cause was not isolated.

## Crowd counts

| Option | Result |
| --- | --- |
| All counts once a second | Not built. Regions would count at different moments, so a split would show its avatars twice or not at all, and about 1,500 squares a second exceed their changes |
| Changed counts in each update, and the mirror's rows in handoff | Lacked 20% in a test where a fifth changes its region in each tick, outside the cells |
| A source counts a departure for one more tick | Exact only with ticks in phase. It showed 2 of 50 during a slow handoff, and two tests were loosened for it, wrongly. The audit then found 47 of 70 during a cut link |
| **Each update lists both ends of each handoff** | Both tests pass as they were. It costs about 12 bytes per end and subscriber |

## Each later change

| Change | Gain |
| --- | --- |
| An update has only the changes of the mask, and a bit only for each covered slot | 17.6 to 14.7 MB/s. The tables had grown with the region: 1.4 kB in each update |
| Counts in blocks, a galloping search of the index, no second check of an unchanged cell | 2.6 to 3.7 µs per view and tick before, and 2.7 to 3.2 after, in a sparse town; within the noise |
| The leader flushes after the first and every eighth update, largest subscribers first | Not measured alone. Before, no update left until the world thread's poll had ended |
| The index is built in six passes; a heap of due requests and a log of advanced regions replace scans of all regions | Not measured alone |

## Packets of a region with few sessions

After the crowd's exit at full size, a gateway has about five former fans in each of 83 regions. It wrote 2,179 times a second: 1,568 input batches, 234 link acknowledgements, and 377 others, mostly renewals.
While frames arrive in time, they show all that a renewal's answer would, so a gateway now renews only every 1.2 s.

In the simulator, 600 avatars of four gateways teleported to 90 towns on 24 nodes. These are one run's packets a second between gateways and nodes, for each subscription:

| | Frames; requests, mostly input batches | Renewals and their answers | All | p99 |
| --- | --- | --- | --- | --- |
| Before | 20.0; 20.0 | 7.8 | 52.2 | 54.3 ms |
| After | 20.0; 20.2 | 2.4 | 46.9 | 54.4 ms |

The gateway's maps by region also collided, since shard identifiers differ in their high bits. Their lookups were 2.5% of its cluster and I/O threads in a profile; the gain of replacing them was not measured.

| Not built | Why |
| --- | --- |
| Fewer frames from a region that only supplies crowd counts | It would save about 5% of the packets (estimated). But a view learns from a target's next frame that a handoff has ended outside the filter, and marks by that frame's age |
| A reach that shrinks where 1,000 avatars are nearer than 100 m | About 15% of the mirror in the headliner's towns (estimated), for a filter that depends on the crowd counts |
| Renewals that travel with input batches | Their wait would enter the clock's bound |

## What hid an entity

The wrong guess was that only a handoff could end outside the mirror. Views had assumed in several more places that a fresh region implies a current entity.

| Bug | Found by |
| --- | --- |
| A late view sent the last steps of a dropped entity from its history, and left it unmarked | `CellSubscriptionTest`'s property test, 1 of 150 seeds |
| A fetched frame was dated at its receipt, so an old handoff seemed recent | The same, 2 of 150 |
| A resumed client was ahead of the mirror, in a region that was fresh but did not cover the entity yet | `ViewFaultsTest`, 2 of 200. The fix is one check at the end of each deferred entry |
| A view in a group looked up only its online members, and so no distant pin | A run with 115,000 avatars, 9 times |
| A restored leader dated old departures as recent, so a new subscriber counted 190 avatars instead of 100. A departure that it has not published as leader now counts nowhere, and only matches its arrival | Reading the code, then `CellSubscriptionTest` |
| A viewer that teleported to departed rows showed 40 avatars that had logged out | The same |

The test in which everybody teleports at once also found a false finding: the checker counted a summary's squares only around the observer's earlier position.

## At full size

One run of `headliner-ramp.json` at 04f36cb1, with 110 nodes and 144 gateways. The figures are the median and the maximum over machines, of means from 240 to 330 s.

| | Baseline | Now |
| --- | --- | --- |
| Mirrored avatars | All | 56,000 and 67,000 |
| A gateway's stream | 29 MB/s | 5.3 and 6.2 MB/s |
| Its cluster thread | Saturated | 21 and 33% |
| A node's output, replication included | 60 MB/s | 8 and 32 MB/s |
| Its world thread | 68% | 38 and 56% |
| From a commit to the mirror: mean; p99 | 209 ms | 9.1; 27 ms on the median gateway |

Other changes share the credit for the threads. In a field node's profile, the streams were 19% of the world thread's samples: 9 points for encoding on five replicas, 7 for the updates, and 3 for requests.

## Open

- A gateway had 42 subscriptions before the surge, and got 1.9 keyframes a second. The likely cause is that half of the bots' pins name an avatar anywhere in the world. A pin is followed at any distance, and its keyframe
  has 10 whole frames. A keyframe needs those only for a resume or a login, and a region beyond 580 m of every viewer need not be asked for a pin.
- The stream's p99 of 27 ms is far over its budget of 8. A field's leader sends 32 MB/s in bursts through one tunnel thread, so the next step is fewer bytes: shorter steps, or second tiers at a lower rate.
- A handoff that takes over a tick makes each gateway that has the entity in a first tier ask for its identifier. That is at most two requests in flight per gateway and region, but it is work that lateness causes.
- A fetch brings whole frames. At worst a gateway then receives a region's whole stream, as before.
- An offline pin is looked up five times a second.

## The exact rules in 0.4.0

```
region's leader                                             gateway's cluster thread
FrameEncoder ──▶ FrameCutter ──update for each gateway────▶ Subscription ──▶ MirrorWriter
                 Subscriber  ◀──filter, every 0.4-1.2 s──── FilterRequests ◀── AreaPlanner, views
FrameLog     ◀──fetch────────────────────────────────────── Subscription
```

### Terms

| Term | Meaning |
| --- | --- |
| Slot | An entity's index in its region |
| Frame | One tick: a bit for each slot, and four bytes for each that changed, which are a step and the number of inputs that it applied. An event, a handoff or a larger change makes those bytes the offset of a record. Every replica assigns the same slots and retains the same frames, so a new leader continues the stream |
| Cell | A square of 10.24 m |
| Filter | The cells and the entity identifiers that a gateway asks a region for. Performers match every filter |
| Covered slots | The slots whose versions a gateway gets. The leader copies their bytes for each gateway, 3 for a usual step. Towns' gateways come first, then a crowd's, in the same order at every leader. In a gateway, a town's update overtakes a crowd's |
| Update | A message with the changes of the covered slots, their part of the new frames, the states of newly covered entities, the version of the filter that is now complete, and the changes of the crowd |

### What a gateway asks for

| Need | Request |
| --- | --- |
| Nearest avatars and objects | The cells within 112 m of a viewer's cell, from each region whose advertised area has them |
| Crowd summaries | A subscription to each region within 580 m of a viewer. A region counts its avatars in squares of 50 m |
| Performers | A subscription to each region with a performer within 1.1 km |
| A pin that is not within 500 m | The identifier, from each region within 580 m of the viewer |
| The own avatar, online members, trade partners and other first-tier entries outside those cells | The identifier, from the region that owns the entity or is its handoff's target. A departure passes the request on to its target. If the region is unknown, the home shard is asked five times a second |

A request ends when no view has repeated it for 3 s, and a subscription when the leader has had no renewal for 3 s. An entity stays covered for
1.25 to 2.5 s after it stops matching, so its observers get the version that takes it away.

An update lists all handoffs of its frame, and an attempt's first the recent ones. So the gateway counts an avatar once while it is between two regions, for up to 3 s.

### Why no entity is hidden

A filter can be stale at any time. That can delay an entity, but a view always knows.

| Case | Rule |
| --- | --- |
| A slot becomes covered | The same update has the entity's state or its arrival |
| A slot is no longer covered | The update shows that, and the row becomes unknown. A view that needs the entity asks for its identifier, and marks it if it is late |
| A handoff ends outside the target's cells | Once the target has had a later tick without the arrival, its progress does not count for that entity until it confirms the identifier |
| A target reports an arrival that its filter did not cover | The departed row stays in the spatial index for up to 3 s. In the viewers' cells, the mirror asks the target for the identifier. A row outside the viewers' cells leaves the index for good, unless it is a performer's |
| The entity has left before the identifier arrives | The answer has the entity's departures of the last 10 s, which lead to the next region or show the logout |
| A view needs versions from before the slot was covered | Each retained frame knows which slots it covers. The gateway fetches whole frames, each at most once |
| An update is lost | Updates are numbered, so the gateway starts a new attempt |
| A selection or a resume needs a complete area | The spatial index names the cells that every region had confirmed when it was built |

### Attempts

Each request carries the filter, the gateway's latest frame and its covered slots, so a leader needs no earlier state. A request is repeated
every 40 ms until it is answered, and a repeat transfers no data a second time. One version of the filter is in flight at a time, so a late leader gets fewer changes; [an entity that a view was following](slow-leader-and-gateway.md#roaming-avatars) can add a second, and comes with its recent frames.

| Event | The leader's first update |
| --- | --- |
| Lost update or new leader | Up to 40 missing frames, and the states of the entities that have started to match |
| New subscription, or a longer gap | A **keyframe**: the state of each matching entity, and, if there is one, the last 10 whole frames, which save a resume its fetch |

An update has up to 320 KiB of states. The rest follows in further updates, beside the ticks, and the filter is confirmed with the last.

### Counters

| Counter | Meaning |
| --- | --- |
| `mirroredAvatars`, `mirrorEntities` | The avatars in the spatial index, and the avatars and objects |
| `streamSubscriptions` | The subscribed regions |
| `streamBytes`, `streamUpdates` | The received bytes and entity versions |
| `streamGaps`, `streamLeaderChanges` | New attempts, by cause |
| `streamKeyframes`, `streamReplayedRanges` | Keyframes, and answered fetches |
