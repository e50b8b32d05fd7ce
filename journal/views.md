# Views: per-client lists over an entity-ordered mirror

## Problem

A dense client needs about 120 entities at 20 Hz and 950 at 2 Hz within 200 kbit/s, which is 1,250 bytes a frame. The
goal of 2,400 clients a core leaves about 3 µs per client-tick beside the kernel. The first tier must have no gap through
handoffs, lost messages, leader changes and a move to a gateway that has never heard of those regions.

## Options for the frame

Only the last was built; the other figures are estimates.

| Option | Bytes a frame | Verdict |
| --- | --- | --- |
| Identifier, version and position in each entry | about 2,700 | Twice the budget |
| One body shared by a 4 m tile | about 1,250 before entries and events, with today's entry sizes | The superset has 200 entities in the first tier instead of 120. It is cheapest for the gateway, but leaves no slack and costs every client 45% more decoding |
| Lists that both sides keep, with entries encoded once per entity | 925, measured | Chosen |

SBE does not fit: entries are 3 to 7 bytes whose layout depends on their first byte.

## Options for recovery

The design had cursors of (region, frame) and replay of whole streams. With filtered subscriptions a replayed frame does
not say which entities a new filter would have covered, and a mirror that is already ahead must then be rewound. Instead
the cursor lists (entity, version, region), about 1 KB, and one request, "these versions of these entities", repairs every
kind of gap. The price is absolute records of about 20 bytes in place of deltas, in retention and between nodes.

Sending is driven by arriving frames, not by the tick phase: that also serves a distant friend whose region is out of phase.

## Measurements

`ViewBenchmark` under ZGC, µs per client-tick, range of six rounds in two runs. The four builds ran at the same time on a
busy machine, so the ranges are wide, and the best round is the better guide. Each row includes the earlier ones.

| Build | Mirror | Select and encode | Decode |
| --- | --- | --- | --- |
| First working version | 2.3 to 3.2 | 8.9 to 13.5 | 18.4 to 24.7 |
| Staleness without per-entry state in the usual case; history flag instead of a second array write; decoder prefetch | 1.8 to 2.7 | 7.7 to 11.2 | 12.7 to 17.4 |
| Prefetch of 16 views at a time | 1.7 to 3.2 | 5.8 to 9.6 | 12.1 to 18.9 |
| Prefetch of the previous frame's entities | 1.3 to 2.0 | 5.7 to 7.4 | 13.5 to 16.5 |

The wrong guess was 3 µs, from counting instructions. The profile showed the time in the first load from each object:
2,400 views do not fit any cache, so each costs dozens of dependent misses on every tick. Java has no prefetch
instruction, so short loops read the objects first and let the misses overlap. Transparent huge pages, with the serial
collector, changed nothing in the first version (11.8 to 14.4 against 11.3 to 11.7) and gave 4.6 to 6.4 against 8.2 to 8.5 in
the third; each is a single run.

The result is 7 to 9 µs on the busy machine and 4.9 at best when it was quieter, so the 3 µs goal is missed. Sending in
spatial order gained nothing (4.2 to 5.3 against 3.9 to 7.2 for encoding, run side by side). Selection is about 40% of
encoding. Not yet tried: sharing the second tier's selection within a tile, and one arena for all views' lists.

With everyone walking at 1.4 m/s the frames are 161 kbit/s.

## What the seeded tests found

- A seed with links delayed by up to 90 ms failed the staleness check while the gateway took its fastest message as
  instantaneous, which hides a link's least delay. It now bounds each update's send time by the request that the update echoes.
- The staleness oracle first counted versions, and failed on an avatar that crossed between regions out of phase on
  every tick, which makes more than one version in 50 ms. It now measures time, with a limit of 202 ms at each timer call.
- Found while reading that failure, not by a test: an entity that entered while a resumed view's age was unknown would
  have inherited the client's older timer. Selection now waits for the age, at most 150 ms.
- Found in design: a keyframe must name the node that owned the version, not the current leader, or an unchanged object
  has two owners for one version after a failover.

Three planted bugs were each caught: group chat sent to every group, an ignored sequence gap, and a 400 ms staleness timeout.

[view-speed.md](view-speed.md) continues the measurements.

## What the whole cluster found

| Where | Finding | Cause and fix |
| --- | --- | --- |
| Seeds 1 and 2, no faults | An entity entered at an older version than it had left with | Another gateway's copy was behind. The client remembers departed versions and hides such an entry until it has caught up |
| Seed 1, no faults | A lost chat | Checker error: it compared a version after the first of its two chats |
| `field.json` | An entity a second old entered the first tier unmarked | The mark followed later in the frame. A stale entity no longer enters |
| `market-faults.json`, a slow reader | Unmarked for 3.3 s | A promotion was reported before its mark. The trace also showed that an allowance of 1/64 for clock drift made frames 156 ms fresher after a 10 s pause, and a backlog behind `START` would have counted as fresh |
| Every scenario with teleports | No summary for 1.3 s | A teleport and then the migration each postponed it by 300 ms. It is now sent when the regions have answered |
| `flash-mob.json` | No second-tier update for 600 to 800 ms | An entry could be 450 ms old when its client migrated, and entries that the new gateway did not select stayed for 600 ms. The old gateway now sends every list before a redirect, and a resume ends after 250 ms |
| Real clusters only | A reset 50 to 600 ms after login | The client changed gateways between `Attached` and its first frame, and had no cursor. They are now sent together |
| The independent audit | A cell of the summary went 77, 33, 64, 77 | Avatars in handoff were in no region, and regions counted at different times |
| Seeds 113012 and 116151 at 43471c8 | A lost group chat | Checker error: the observer's own leave was committed, but had not reached its client. The first guess, a late speaker, was wrong |
| Seeds 202167, 219162 and 220011 at dea5996 | Group chat from a stranger | Checker error: the receiver was in the chat's group, but its session's rosters never listed the speaker. The receiver now checks the chat's group, and the speaker its own membership |
| Seeds 212124, 224114 and 235094 at dea5996 | A group counted twice in a summary | A tick fell between the answers of a handoff's source and target. They now name the avatars in handoff |
| Seed 216104 at dea5996 | The same after a split | A summary was merged between two answers of one round. It now waits for the round |
| Seed 206089 at dea5996 | The same after a pause | The deposed leader answered with counts that were 5 s old. Only the current leader's answer is taken |
| The independent audit | A picked-up object stayed in a resumed view for 20 s | Its departure was no longer retained, and an object has no home to ask. The view is now reset |
| Code review, not seen in a run | A live entity could count as gone in every view of one gateway | An entity was evicted while the resolver's queue still held it, and its 10 s timeout later hit the next entity in its slot. Eviction now waits until it has left the queue (`MirrorEvictionTest`) |

The staleness oracle's 202 ms at each timer call allowed 252 ms between calls. The client now runs its timer at the
deadline, and the oracle requires 250 ms before and after every timer call and before every frame.

## A resume that ended one index early

`market-faults.json` in the simulator (8 nodes, scale 0.01, capacity 200) lost two second-tier avatars from one view for 250 ms, 4 s after a partition
had healed. Sessions were returning to the healed gateway. An avatar that is in handoff during a keyframe appears only in the second spatial index after
it, so a resume waited 275 ms, but only if its area was not covered when it opened. The second session into an area did not wait, and `END_RESUME` dropped
those avatars. The index now says whether it is the first after a keyframe, and no resume ends on such an index within its 600 ms.

## The exact rules in 0.4.0

```
cluster thread                    session threads
MirrorWriter ──▶ EntityTable ───▶ SendScheduler ──▶ ViewTable ──────────▶ FrameSender ──▶ session
             └─▶ FrameRing ─────▶ HistoryReader ──▶ ClientView, unless punctual ──┘
```

### Invariants

1. The mirror has one row for each entity, under a **handle** that a handoff does not change. The row holds the greatest version,
   whichever region sent it, so no region waits for another.
2. A view holds, for each entry, the version that its client has. In the first tier it sends only the next one.
3. A region's progress makes an entry fresh only while that region [covers](cell-subscriptions.md#why-no-entity-is-hidden) the entity.
4. The mirror has one writer. Session threads read it without a lock. A handle is reused only after every view has selected again.

### A frame

A view is due once every region of its first tier has delivered the tick, 15 ms after the first of them, or after 70 ms without any. A later
region causes a frame of its own, and one that has missed a whole tick is not waited for.

| Part | Encoded once by | Each view |
| --- | --- | --- |
| First tier | The mirror, as a **head**, if a first tier has had the entity within 2 s | Copies it. The last 16 heads serve a late view |
| Second tier | The first view of a thread that needs it. An entity's handle decides its list, and a thread's views update the same list in a tick | Copies it, or after a handoff writes a snapshot from it |
| Crowd summary | The first view of a thread in each 50 m cell | Copies it |

Selections, summaries and renewals run when no frame is due, and their commands start the view's next frame. They use an immutable spatial index, which the mirror
builds every four ticks, 36 ms after the tick, and 20 ms after cells that a viewer waits for.

| State | Meaning | Next, apart from `CLOSED` |
| --- | --- | --- |
| `OPENING` | No frame has been sent | `RESUMING` with a cursor, otherwise `IRREGULAR` |
| `RESUMING` | Until `END_RESUME` | `IRREGULAR` |
| `IRREGULAR` | The own avatar has a private event other than a result, an entry is behind, marked or changes its region, or the client is unwritable or migrates | `PUNCTUAL` |
| `PUNCTUAL` | A frame needs only the `ViewRecord` and its entries, and allocates nothing. `viewFastFrames` counts these | `IRREGULAR` |

### Catching up

A view finds earlier versions in the retained frames, through the entity's slot; an arrival names the frame of the departure. A thread's views share them in its `CatchUpCache`.

| Event | Response |
| --- | --- |
| The new owner's frame overtakes the old one's | Only that entity's versions wait for the frame |
| Resume on another gateway | The gateway at once asks the cursor's first four regions for its entries, and then the regions of friends and trade partners. For other strangers it asks only regions that it follows anyway, such as those around the own avatar's positions since the cursor |
| Logout and new login while a view is behind | The entry continues up to the logout, which the mirror keeps for 12 s, and leaves. The new session enters separately |
| The client is not writable | Nothing is queued; it catches up later |
| A needed frame is no longer retained | The session is reset |

### Members and privacy

A member's chat and presence come from the [group's stream](../docs/home-shards.md#group-streams). A view that is behind, or a forged cursor, must not show where a member or trade partner was as a stranger:

| Case | Rule |
| --- | --- |
| It was a stranger in some of the missed versions | The entry ends before the first such version that is out of range, and enters again. The own avatar's state lists its roster's changes in the last 200 versions. A present member was no stranger while both avatars had the same group |
| The client is not reading 200 ms after its logout | All members count as former members, since no own version would show a removal. A distant one leaves after its last version before the logout |
| The client resumes after its logout | The home shard keeps the last roster and its changes for 10 s. The session gets no voice, and members that the present roster lacks count as former members |

The own avatar's last version closes the session. It waits for the end of a catch-up, and up to 1 s for a cursor's entries and for group chat.

### Overload

| Case | Why it does not feed itself |
| --- | --- |
| A late session thread | It sends fewer and larger frames. From 200 ms between frames, second tiers get only the time that is left, and at least one list a second |
| Over 100 new views in 500 ms on a thread | For that long, the further ones send only when no other view is due |
| Many views fill at once | First tiers enter at once, and second tiers share a budget. After a failover of over 8 views, they enter from 300 to 700 ms after the resume |
| A late or silent region | Inputs are resent only when its frames show their loss, or its leader changes. A session asks for its owner at most once a second |

### Limits

| What | Limit |
| --- | --- |
| Frames that a replica and a gateway retain | 200; a replica has 130 after a snapshot |
| A client's lag | 190 versions, or 10 s of being unwritable |
| Catch-up data in one frame | 4 KiB, and 32 KiB for each tick that the gateway is late, up to 1 MiB |
| First-tier data in one frame | Beyond 2 MiB, versions with events or a state wait |
| First-tier entries | 2,600, as in a cursor. No object enters beyond 2,400 |
| Second-tier entries added by one frame | 550; down to 64 while over 90 of a thread's views are filling |

### Cost

`ViewBenchmark` times the mirror and the views without sockets; [the journal](flat-view-path.md) has its results. Its arguments are a workload (`main-job`, `large-field`, `small-field` or `towns`) and any phases
(`steady`, `walkers`, `traders`, `cheer`, `objects`, `split`, `late`, `resume`).

```
mvn -q -pl gateway -am test-compile
"$JAVA_HOME/bin/java" -Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseZGC -XX:+UseCompactObjectHeaders -DframesFile=frames.bin \
  -cp gateway/target/test-classes:gateway/target/classes:protocol/target/classes:$HOME/.m2/repository/org/agrona/agrona/2.6.0/agrona-2.6.0.jar \
  dev.throng.gateway.view.ViewBenchmark small-field steady split
cd web && node --import tsx test/support/decoder-benchmark.ts ../frames.bin 1400    # the TypeScript decoder
```

`LateViewModel 1440 1000 75` shows whether a thread with 1,440 views, at 75% utilization, recovers from a split and a stall of 1,000 ms.
