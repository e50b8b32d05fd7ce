# The shedding budget

## Problem

A full-size run on 58 gateways made 146,000 redirects for 70,000 sessions ([stationary-gateway.md](stationary-gateway.md)). A fifth of the gateways could shed at once, and an emptied
gateway freed its slot immediately. That limited the rate but not the total, and nothing observed whether the targets became late.

## The model

`SessionBalancerTest` runs the real monitor, balancer and pacer on 58 gateways of 1,660 sessions, 96,280 in all. Their machines are 70 to 96% busy, partly with work that the backlog does not show.
A resume costs 0.3 ms. A migrated session costs its target twice as much as before and its source half as much, as over a software tunnel. These costs are assumptions.
Optionally a saturated machine also stalls its cluster thread, so that it looks slow whatever its load.

The figures cover 340 s, as ranges over three seeds each with and without those stalls. The causes are: 8 gateways at half their CPU for 3 s; 20 for 30 s; two with 80 ms of delay for 15 s; and
one gateway in 30 at 70% of its CPU, drawn anew every 3 s for 180 s.

| Cause | Redirects before | After | Saturated gateways at the end, before | After |
| --- | --- | --- | --- | --- |
| 8 for 3 s | 22,541 to 30,445 | 7,143 to 14,573 | 35 to 48 | 1 to 11 |
| 20 for 30 s | 24,105 to 34,482 | 6,745 to 13,863 | 40 to 58 | 3 to 10 |
| Two slow | 25,954 to 35,599 | 7,490 to 16,116 | 39 to 56 | 2 to 11 |
| Random | 25,564 to 30,970 | 6,923 to 12,402 | 45 to 56 | 3 to 10 |

Without the lasting cost the cluster never saturates for good, so the old mechanism kept redirecting:

| Cause | Redirects before | After |
| --- | --- | --- |
| 8 for 3 s | 17,425 to 76,154 | 4,526 to 6,128 |
| 20 for 30 s | 48,605 to 125,795 | 8,212 to 11,925 |
| Two slow | 6,123 to 6,138 | The same |
| Random | 172,388 to 432,467 | 5,535 to 49,761 |

Halving all gateways' CPUs moves no session in either version. Two slow gateways are empty within 4 s, also during a suspension.

## Real processes

On a shared machine, three gateways had two CPUs, five nodes one and the bots two, over UDP. `taskset` left the gateways one CPU from 76 to 106 s. Both runs are void, since the bots fell behind too.

| Bots | The gateways' CPUs before | Worst-window p99 | Afterwards |
| --- | --- | --- | --- |
| 720 | 57% busy | 1,444 ms | The last missed deadline was in second 108. Later windows had a p99 of up to 116 ms |
| 900, on a later commit | 90% busy, with a window p99 of 414 ms | 4,211 ms | The p99 was 274 ms in second 110. Deadlines were missed before the halving and until the end, so the run proves no recovery |

During the halving, 4 and 234 resets hit clients that had been away for under 5 s, which breaks P3. A further run confined three gateways with 1,800 sessions to one CPU for 18 s,
and logged each reset's cause. The p99 was 76 ms again within 4 s of the end. There were three causes, which [bugs/late-gateway-resets.md](bugs/late-gateway-resets.md) fixes:

- Views fell behind the retained frames.
- The WebSocket's flow control judged a downlink too slow 103 times, although only the gateway was. It times pongs when it reads them.
- A first-tier entity stayed absent from the mirror for 900 ms.

## Options

| Option | Result |
| --- | --- |
| A budget of sessions for all shedding | Rejected without a run: P5 and P6 together demand that two slow gateways are emptied about every 15 s, which no useful budget allows. Hence the exemption |
| Refund a gateway that is still slow when empty | Rejected without a run: a tunnel keeps an emptied machine busy too |
| Two permits, and one more every 120 s | 11,000 to 23,000 redirects with stalls, and up to 33 saturated gateways. A gateway that had lost its permit was still emptied by balancing, toward its lowered usable capacity. With that fixed, up to 16 |
| Cheap permits, and a suspension after a failure (chosen) | Up to 11. Six gateways that saturate one after another are all relieved, which two permits would not do |
| Suspend refills too | Fewer saturated gateways with the lasting cost, for example 0 to 2 instead of 3 to 6. Without it, up to 4 stayed saturated 10 s after the cause had ended, against none. Dropped for P6 |

## Costs

- Fifteen slow gateways are emptied in pairs, at about 3 s a pair, where eight had shed at once.
- An overloaded gateway stays overloaded during a suspension.
- A gateway whose load stalls its cluster thread cannot be told from a slow one, and uses the exemption. That is the upper end of each range above.
- Nothing returns a session to the gateway that it came from, so a lasting cost of migration stays.

## The exact rules in 0.4.0

A gateway samples its work and its **delay** every 200 ms, and advertises the median of five samples. The delay is the cluster thread's longest stall, or its shortest round trip to five nodes.
It is judged against the median of its pool, so no session moves when all are late.

| A gateway is late if | It sheds |
| --- | --- |
| Its delay exceeds the median by 30 ms and by half | All its sessions, within 4 s of becoming slow |
| Its work is 49 ms or more, and the median's under 40 ms. Its sessions have not grown by a fifth within 3 s | The fraction that exceeds the median, at most half, every 1.6 s. At most 8% while five or more are late |

The sessions that it keeps are its **usable capacity**. That rises by 5% a second after 10 punctual seconds, or after up to 80 if the lateness recurs.
A shedding gateway redirects its logins, and answers a `Ping` 50 ms late.

A migration costs its target a resume and a view fill, so shedding is bounded:

| Bound | Rule |
| --- | --- |
| Targets | Gateways that are not late, up to 40 ms of work. Sessions that fit nowhere stay |
| Senders | Two at once, first those that are late by their delay |
| Relief | A gateway stops for 80 s if shedding a fifth of its sessions or more has not reduced its work by 30% of that share |
| The pool's budget | Six permits, and one more every 30 s. A permit ends when a target becomes late. If that happens within 5 s of the shedding, none is available for 2 minutes. Two gateways that are late by their delay need none |

The gauges are `delayMs`, `workMs`, `measuredCapacity` and `usableCapacity`. `sheddingSuspended` is 1 while the relief rule or the budget stops shedding, which means that the cluster needs more gateways.
A gateway that is always 30 ms further from the nodes than most others stays empty. A delay toward clients alone is not detected.
