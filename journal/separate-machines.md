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

[docs/benchmarks.md](../docs/benchmarks.md) has the runs. A first attempt at the six small scenarios, with 180 bots on each load machine of two cores, was void in five and failed in the sixth (142 to 1,441 ms): such small bot processes
ran without C2, beside the tunnel. With four cores and C2 the bots' lag had a p99 of at most 29 ms in the first of three rounds.

The runs that miss the goal have many regions: `procession.json` 53 to 60 on 12 nodes, `sold-out.json` 50 to 83 on 12, and `flash-mob.json` 444 on 60. A fairly full cluster sheds load in small parts, each to another node, and every
part is one more stream for each gateway that sees it, and one more commit to wait for. Among the three seeds of `sold-out.json`, p99 rose with the region count (123, 148 and 201 ms for 50, 60 and 83). That is a correlation; [area-pooling.md](area-pooling.md) has the change that followed.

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
