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
