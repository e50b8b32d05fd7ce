# The size of `gateway`

## Problem

Group streams and reversible expiry were to leave `gateway` smaller, apart from what the main job adds. Its main sources had 16,844 lines at 7b2b9d14, and have 21,008 at b01a60b1.

## Where the difference is

Each file is counted whole under the mechanism that it mostly serves, so the rows are approximate. The assignment is model-labelled.

| Work | Files | 7b2b9d14 | b01a60b1 | Change |
| --- | --- | --- | --- | --- |
| [Group streams](group-streams.md) | `group`; the chat notices, filters and searches; members, own history and resume checks in `view` | 2,588 | 1,239 | −1,349 |
| Reversible expiry | `EvidenceQueries`, `InputEvidence` | 237 | 0 | −237 |
| Main job: [cell subscriptions](cell-subscriptions.md) | `stream`, `mirror` | 4,353 | 6,401 | +2,048 |
| Main job: [area logins](area-logins.md) and timed input batches | `area`, `SessionPlacement`, `GatewayAdvertiser`, `InputBatcher`, `InputTargets`, `BatchLeads` | 294 | 981 | +687 |
| Main job: [the flat session path](flat-view-path.md) | the rest of `view` and `datagram`, the session table and worker, voice | 5,156 | 6,004 | +848 |
| Main job: [tickets](resumption-tickets.md) | `Ticket*` | 0 | 501 | +501 |
| Main job: [overload](gateway-overload.md) | capacity, shedding, migration | 519 | 894 | +375 |
| A studio's controls | access areas, cues, the queue, hints | 0 | 355 | +355 |
| Zones and token keys | `token`, failure domains, standby candidates | 311 | 575 | +264 |
| Shared by all | `Session`, `ClientChannel`, `Gateway`, `GatewayTiming` and others | 3,386 | 4,058 | +672 |

The main job adds 4,459 lines. Without those the module has 16,549, which is 295 fewer than before, although it has gained the last three rows.

| Package | 7b2b9d14 | b01a60b1 |
| --- | --- | --- |
| The root package | 5,091 | 6,974 |
| `view` | 6,468 | 5,410 |
| `mirror` | 3,073 | 3,655 |
| `stream` | 1,397 | 2,588 |
| `datagram` | 561 | 993 |
| `group` | 0 | 612 |
| `token` | 158 | 350 |
| `area` | 0 | 316 |
| `metrics` | 96 | 110 |

## The search for dead code

The guess was that replaced mechanisms had left much behind. They had not. A scan of the class files of `gateway`, `world`, `protocol` and `replication` for methods without a caller and fields without a reader
found two methods, which are deleted. Its other findings were JSON and wire fields, map keys, prefetch checksums and conveniences of tests.
A search for six or more repeated lines found no repeated logic in `gateway`: the matches are constructors, constants and one parameter list. In `world`, only the [frozen replayer](format-migration.md) repeats logic, on purpose.

## The final count

The module has 21,414 lines at 2218fd02. Of the 406 since b01a60b1, about 85 are outside the main job's rows, mostly for blocks, groups and logins. Without the main job it has about 16,630, or 210 fewer than at 7b2b9d14.

An attempt to delete 300 more found 65: `ConnectionTable` mostly forwarded to `SessionTable`, `BlockList` was a set, and one counter repeated another. A second search found no unused member and no repeated logic.
The largest rules without a known gain, those for a burst of failovers, [have one](gateway-loss.md#where-a-recoverys-time-goes). The subpackages keep their own durations, since gathering them would add an import to about 30 files.
