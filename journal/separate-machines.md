# Runs on separate machines

All machines were virtual, with 4 cores unless stated, and joined by a software tunnel with a 2 to 3 ms round trip. Every connection used TLS.
The tunnel runs on the machines' own cores, at about 100 µs per client-tick at each end, and the hosts took up to 18% of the CPU time.
Each row is one run. The field runs are `field.json`, with the surge shortened to 70 or 100 s where marked.

## The field

| Commit | Avatars | Servers + load machines | Worst-window p99 | Outcome |
| --- | --- | --- | --- | --- |
| a2d0519, short | 11,695 | 10 + 4 of 8 cores | 3,056 ms | Only 4,896 logged in: the accept backlog collapsed |
| 798575d, short | 11,695 | 16 + 16 | 1,315 ms | 8,723 logged in: pings and new connections kept the gateways overloaded |
| 37971bd, short | 11,695 | 28 + 28 | 715 ms | All logged in. Void. Over 100 handshakes a second on a gateway |
| 6329eb3, short | 11,695 | 32 + 36 | 126 ms | 70 missed deadlines |
| e37d2e4, short | 7,705 | 32 + 36 | 102.4 ms | 14 late second-tier updates |
| ef888a5 | 11,695 | 50 + 52 | 120 ms | 12 missed deadlines: 2 second-tier, 9 of one-owner-per-group, 1 tick of 55 ms |
| 66b016a | 3,505 | 26 + 26 | 86 ms | Pass |
| 2e63b23 | 11,695 | 64 + 72 | 142 ms | At most 118 ms in each second from 40 to 240 s; missed deadlines from 249 s on. One view lacked ground objects: 642 lay within 100 m, and the limit was 512. It is now 2,000 |

Another run like that of ef888a5 has no result, because three load machines wrote no history; the cause is unknown.
[client-failover.md](client-failover.md) has the first two causes. Between the third and fourth rows, voice moved into the view frame's packet, the
standby list stopped changing with every split, and views and codecs became cheaper; their gains were not separated.

The 10,000 field has not passed, so the 60,000 field and the whole evening were not run. What limits it:

- A tick's frames leave in one burst, and one tunnel thread spends about 50 µs per client-tick. 400 clients then add up to 20 ms (estimated from its CPU share).
- More servers shorten the burst but add borders. With 50 servers the field's p50 rose from 50 to 59 ms as it filled.
- The tail is avatars that have just teleported: p99 in a handoff is 145 ms against 97 overall.

## Other crowds

The hosts took up to 40% of some machines' CPU time. Seeds are 101 to 103, at commits 4130706 to 6f3b5ce. The goal is 103 ms with the round trip. No run had a safety violation.

| Scenario | Avatars; servers, capacity | Worst-window p99 per seed, ms | Missed deadlines per seed | Also |
| --- | --- | --- | --- | --- |
| `festival.json` | 2,300; 12, 400 | 86, 100, 86 | none | |
| `auction.json` | 1,840; 10, 400 | 111, 87, 84 | none | |
| `corner-pit.json` | 2,000; 10, 400 | 127, 80, 90 | none | |
| `tides.json` | 1,900; 12, 400 | 119, 94, 124 | none | 210 to 219 kbit/s per client |
| `carousel.json` | 2,000; 12, 400 | 107, 111, 128 | none | 218 to 224 kbit/s |
| `procession.json` | 2,200; 12, 400 | 109, 135, 165 | none | |
| `drift.json`, scale 0.1 | 5,000; 20, 600 | 280, 206, 182 | 3,795, 100, 29 | P7's limit on repartition moves held, but 3, 3 and 0 ticks overran. 341,000 to 359,000 handoffs; 215 kbit/s |
| `sold-out.json`, scale 0.1 | 5,140 to 5,148 admitted; 12, 500 | 201, 148, 123 | 105, 1, 1 | 86% of the seats filled; only whole groups were refused |
| `flash-mob.json`, seed 101 | 20,000; 60, 480 | 2,173 | 204,000 | Both landings had no refusal. 138 ticks overran, the longest taking 87 ms; teleport p99 4.1 s |

Adjacent regions stayed within 1.6 ms of each other in all of them.

A first attempt at the six small scenarios, with 180 bots on each load machine of two cores, was void in five and failed in the sixth (142 to 1,441 ms): such small bot processes
ran without C2, beside the tunnel. With four cores and C2 the bots' lag had a p99 of at most 29 ms in the first of three rounds.

The runs that miss the goal have many regions: `procession.json` 53 to 60 on 12 nodes, `sold-out.json` 50 to 83 on 12, and `flash-mob.json` 444 on 60. A fairly full cluster sheds load in small parts, each to another node, and every
part is one more stream for each gateway that sees it, and one more commit to wait for. Among the three seeds of `sold-out.json`, p99 rose with the region count (123, 148 and 201 ms for 50, 60 and 83). That is a correlation; [area-pooling.md](area-pooling.md) has the change that followed.

## Moving 15,000 avatars, at 6225c93

Both runs had 60 servers, and both miss P3's, P4's, P5's and P7's deadlines. Neither broke a safety rule or refused anyone. The hosts took a median of 1 to 5% of a machine's
CPU time in the intervals examined, and up to 23% of a server's and 44% of a load machine's.

### `flash-mob.json`

The seed was 101 and `--node-capacity` 480, as in the earlier run. **The run is void:** the bots on one of 70 load machines were ready 8 s after `--start-at`, and exited.
So 1.4% of the load was missing, and items were not audited. They had been started 15 s ahead; the next run allowed 25 s and left that machine out.

| | Earlier run | 6225c93 |
| --- | --- | --- |
| Avatars | 20,000 | 19,716 |
| Peak regions | 444 | 273 |
| Worst-window p99 | 2,173 ms | 1,730 ms |
| Median of each second's p99, at 70 to 110 s and 130 to 200 s | 222 and 184 ms | 159 and 190 ms |
| Longest input delay | 5,614 ms | 4,829 ms |
| Teleport p50, p99 | 459, 4,102 ms | 1,338, 3,598 ms |
| Tick overruns; longest tick | 138; 87 ms | 101; 79 ms |
| Missed deadlines of P3, P4, P5, P6, P7 | 70,400; 1; 133,362; 136; 59 | 57,421; 1; 108,264; 4; 70 |

These are single runs on different machines, so small differences mean nothing. Of the missed deadlines, 99% fall in the 10 s after a landing starts. The region count fell by 39%
and the landings still take seconds, so it was not their main cause. The median teleport is three times as slow; the new bound on teleports per tick may explain that, but was not isolated.

### `evacuation.json`

Seed 4301 ran with `--node-capacity 1200` and 68 load machines. At 60 s the 30 busiest nodes got `POST /api/drain` within 0.25 s; 28 of them owned all 15,000 dancers. **The run fails.**

| Time | Avatars on the drained nodes | Sessions on them | Most sessions on one node |
| --- | --- | --- | --- |
| 58.8 s | 15,000 | 15,000 | 764 |
| 62.4 s | 0 | 7,201 | 552 |
| 65.4 s | 0 | 251 | 983 |
| 72.4 s | 0 | 0 | 805 |

Thirteen ticks overran, the longest taking 62 ms. The longest input delay was 5,423 ms and the worst-window p99 2,404 ms. Of 177,542 missed deadlines, 96% fall in the 15 s after the drain.
All 120,000 items were conserved.

The machines were over their limit before the drain: the tunnel allows about 400 sessions on one, and the median of each second's p99 was already 191 ms. Delays of seconds
went on for over 10 s, long after ownership had moved. That points to the move of the sessions rather than of the regions, but no profile was taken. The run does not show what
machines without the tunnel would do.

## Power loss

`market-faults.json` without its faults at scale 0.025 (1,500 avatars), plus two audit clients of 100 avatars each, ran for 240 s at 1de5cc0. The 36 nodes were on
12 machines of 8 cores, three on each, and a machine was a failure domain.

| At | Fault |
| --- | --- |
| 50 s | Power loss on two machines, restarted after 10 s |
| 90 s | Two machines destroyed, one of them a ZooKeeper member |
| 140 s | Two machines partitioned for 10 s |
| 180 s | Power loss on all ten, restarted after 4 s |

Neither checker found a safety violation. 12,000 items were conserved through 35,821 trades and 45,597 handoffs, and at the end all 227 shards had five healthy replicas.
Two machines are six nodes, which the checker counts as an outage, so it judged no recovery time. The run is no latency result: it was void from the bots' lag after the last
power loss, its worst-window p99 was 288 ms, and one tick took 60 ms. An earlier run at e95e620, on 4-core machines, lost nothing either.

[independent-check.md](independent-check.md) has the audit's runs with power loss on ten machines; both pass at 6225c93.
