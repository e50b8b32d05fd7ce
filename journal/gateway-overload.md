# Overloaded gateways

## Problem

Gateways admitted by a configured number. With 80% of the CPU that they needed, they delivered 11% of their bytes and refused nobody. A session's cost doubles with voice or objects, so no number is safe.

## What to measure

| Option | Result |
| --- | --- |
| The threads' CPU time | Rejected without a run: two gateways that share a CPU are saturated at half of it each |
| The longest backlog, which shedding used | Rejected: it jumps to its cap at saturation, so it shows neither headroom nor relief |
| The elapsed time of the polls that send frames | With six session threads on one CPU, it admitted 1,369 sessions at a p99 of 250 to 1,900 ms. A thread waited for the CPU first, and then finished within one time slice |
| The same from the mirror's wake-up, up to 30 ms, less a reserve of a quarter | Six cold gateways that were 40% busy refused 140 to 258 groups of 12,000 logins in 20 s, in three runs of three. Another run refused at 318 sessions, while the compiler had the CPU |
| **30 ms in one burst or 40 ms in all, no reserve, at least 500 sessions, and 30 s for cold code** | The run with 12,000 logins was not repeated. `GatewayOverloadTest` admits 200 to 295 where 300 saturate, and nobody misses a deadline |

The mirror is on another thread, so its cost is not divided among the sessions. Admission uses the sum over all gateways, so a few machines with steal refuse nobody.
The 30 s cover the main job's logins. Their price is that a ramp which passes the capacity of new gateways sooner is stopped only by 150 ms of work.

The reserve for the two largest gateways left a third of three. It is now at most a quarter, and applies only to the configured capacities.

## Shedding

The measured work replaced the backlog, so a step's effect shows, and a gateway stops after one without relief. In `SessionBalancerTest`, a gateway with 60 ms of work that its sessions do not cause sheds at most half of them.

| Tried | Result |
| --- | --- |
| Overloaded from 45 ms | Noise made gateways at 47 ms late now and then, and each such event suspended the budget. A permit now ends only when a gateway that has gained sessions becomes late |
| Without the smaller steps while five gateways are late | Gateways stayed saturated after the cause had ended, so the rule stays |

## Real processes

The commands are in [benchmarks/overload](../benchmarks/overload). The machine was shared, with a load of 30 to 140 on 32 CPUs, and **the runs below are void**, since the bots fell behind too. Each ran once.

| Case | Result |
| --- | --- |
| 4,000 logins in 70 s. From 20 s on, with 1,100 online, two gateways share one CPU | Refusals start within 5 s, and 1,299 are admitted. Inputs take up to 843 ms until second 28, and at most 423 ms afterwards, at a p99 of 165 to 313 ms. The build still had the reserve |
| One gateway with 700 sessions, whose session thread gets 65% of its CPU time for 20 s | No reset, fallback, resume or split. Inputs take up to 966 ms, and about 420 ms in the steadiest 10 s. Second tiers slow. The last missed deadline is in the cut's last second |
| Two gateways with 2,000 sessions at 62% | No reset. The gateways' `build` p99 is 375 and 696 ms. One sheds 96 sessions to the other. The bots' own lag of 2.4 s hides the rest |
| A power cut of everything, 400 avatars, seven servers on two CPUs | All play 9 s after the last server is ready. There are four splits, probably because the nodes return seconds apart; 28 in a run whose nodes were 1.6 times as full |

So the goal of 500 ms at 60% is met only in the simulator, which charges no more for a late frame than for a punctual one. A starvation of all servers has no valid run.

Reading a packet is a third of a session's tick, and has priority over frames. Clients therefore send three inputs in one message while their gateway stays late. That gateway of 700 received
282,000 datagrams for 418,000 inputs in 30 s, which include 10 s without the limit. The gain in latency was not measured apart. One report is ignored, since a single stall would otherwise cost every client 100 ms for a second.

**A wrong lead.** Three runs showed a total collapse, with inputs that waited for the whole 20 s. The script had stopped and continued the processes in a fixed order, and Linux then gave the first almost nothing:
0.15 s against 2.25 s for two busy loops. It now rotates the order. The run with two gateways above still had the fixed order.

## Lateness that made work

The runs above were void, so these used an otherwise idle EPYC virtual machine: `steady-crowd.json` with 2,000 avatars and TLS, five nodes and two gateways on four CPUs, and the bots on four others.
Stop signals had starved the processes unevenly, so a real-time process now takes the CPU instead, as a host does. Profiles of a starved gateway and of a failover showed these loops:

| Loop | Change |
| --- | --- |
| A late frame had every due second-tier list. Lists are most of its bytes, and after 14 ticks they need snapshots | From 200 ms between frames a view is slowed: a frame has three lists less one for each tick that it is late, and at least one a second |
| A late selection drew a random phase, so a late thread selected up to twice as often | It keeps its phase |
| A cycle read all sockets but sent only 64 frames. Clients without frames then checked their path, left UDP and dialled | A late thread gives its frames as much time as the sockets have had |
| A view that waited to migrate encoded three lists a tick by itself, for up to 3 s. That was a tenth of a shedding gateway's session threads | Such views share their samples |
| A gateway that had just taken failovers was late, and shed them again | It is not overloaded while its sessions have grown by a fifth within 3 s |
| Area moves went on between starved gateways, 20 a second with a TLS handshake each | None leaves or reaches a gateway with 50 ms of work or delay |
| Each session without a view got a heartbeat every 70 ms | A late thread sends only those that report its lateness |

The file now has 1,900 avatars, below the count at which area moves begin. The changes were not timed one by one. Each row is one run, and the second build lacked the rule for area moves, which caused its resumes and fallbacks.

| Share of the needed CPU time, for 20 s | Build | Longest input delay in each 5 s, ms | Fallbacks | All deadlines hold again after |
| --- | --- | --- | --- | --- |
| Gateways, 60% | 7a43578f | 17,057; 13,941; 11,077; 7,998 | 2,975 | 3 s |
| | Changed | 1,485; 549; 745; 410 | 331 | 0 s |
| Gateways, 45% | Changed | 19,066; 18,050; 12,589; 7,996 | 2,101 | 3 s |
| Nodes, 60%, all on one CPU | Changed | 16,309; 16,837; 12,307; 8,046 | 445 | 5 s |
| All servers, 60%, on two CPUs | 7a43578f | 17,456; 20,651; 13,438; 7,786 | not recorded | 5 s |
| | Changed | 18,020; 20,774; 15,100; 10,272 | 2,640 | 7 s |

So the "wrong lead" above was partly right: the collapse was real. It remains at 45%, where handshakes took a fifth of the gateways' time, and for starved nodes, whose compilers kept a quarter of theirs.
The nodes' loops were [found later](starved-nodes.md). One run had a split, and the last one a reset. Whether these loops caused the rise to 3 s in `steady-field.json` was not tested.

## Cold gateways

With the 30 s in which a gateway refused only beyond 150 ms of work, `login-ramp.json` put 1,776 sessions on one CPU, which was saturated from about 1,000 on. Their inputs took up to 558 ms.
The warm-up has made that excuse unnecessary: at full size, the median gateway had 22 ms of work at the end of the logins, and 19 ms afterwards. A cold gateway now admits up to 50 ms, and ignores its bursts and stalls.
The ramp has not run on real processes since. Neither has a valid power cut: in one attempt, seven warm-ups of 20 s shared four CPUs and took up to 40 s, and the bots fell behind.

## A slow pool

A gateway that was a pool of its own never shed. If its whole pool is slow, it now compares itself with all gateways. It must exceed its own shortest round trip by 40 ms in eight consecutive samples, so a distant site and a stall of 1 s move nothing.
In one run at full size, 8 of 154 gateways reported such a delay at some time, because of steal. Their sessions would not have returned, so `pool-exit` can turn this off.

## Acknowledgements instead of frames

A profile of starved gateways, on a contended machine, showed 4,246 separate acknowledgements a second against 933 frames. Each costs a system call, and had replaced the frame that would have carried it.

| Loop | Change | Its own effect |
| --- | --- | --- |
| A session without a packet for 110 ms got an acknowledgement | After a stall it gets none, since its frame follows. A late thread sends `Late` instead, every 250 ms | 6,915 acknowledgements became 52 in `GatewayOverloadTest` |
| After a stall, every session was swept before its frame, left the fast path and resent its inputs | A sweep waits up to 100 ms for the due frames | Not timed alone |
| A thread was late for 150 ms after a poll. A starved one then read for seconds, was no longer late, sent 64 frames and told nobody | It is also late while it has not polled for 100 ms | None at 60%, below |

The first two ran against b6d869c7 on an idle EPYC virtual machine, once each. Two gateways with 1,900 sessions shared two CPUs, which were both taken for about 55 ms of every 130, as by a host
(`limit_cpu.py --cpus 0,1 --fraction 1.7 --period 0.13`).

| | Before | After |
| --- | --- | --- |
| Longest input, in the first 4 s; afterwards | 436; 137 ms | 252; 136 ms |
| Worst window | 194 ms | 170 ms |
| P3 and P4 findings | 3,839 | 0 |
| Separate acknowledgements; resent inputs | 843; 3,322 | 144; 530 |

The p99 of a second then stays at 105 to 111 ms in both builds, below the sum of a stall and the usual 65 ms. So less work after a stall cannot make such a machine meet the goal.

**At 60%, those two changes did not prevent the collapse.** With a warm-up of 10 s instead of 20 and no steal, inputs took up to 18.3 s, with 2,039 fallbacks and no reset, and deadlines held again after 3 s. Almost no frame left, which led to the third row.
The session threads had 31% of their usual CPU time, since the compiler and the handshakes took two fifths of the gateways'. A run with 950 sessions and much steal had no fallback, and inputs of up to 596 ms.
**The third change did not prevent it either.** At fc95a346, with the README's command and 1% steal, inputs took up to 15.8 s, with 688 fallbacks and no reset, and deadlines held again after 5 s. The session threads had 0.23 of their usual 0.62 CPUs.
That run shared the machine with other work. On the idle machine, one run each, inputs took up to 1.7 s at 5a6e24ab and 1.4 s at e85291da, both without a fallback. So the collapse occurs in some runs only, and no regression is shown.
Four further runs at 60% and 45%, and the ramp, exceeded their benchmark's timeout and gave no result.

A power cut of 2,000 avatars, with seven servers on four CPUs, had not recovered when its shortened scenario ended 35 s later. When the servers were ready was not recorded, so it shows nothing about the 10 s. There was no split.
