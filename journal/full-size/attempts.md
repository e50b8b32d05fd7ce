# Runs of the main job on separate machines

Every attempt since the [baseline](baseline.md), with the question that it was to answer.

| Question | Cluster |
| --- | --- |
| Does the coordinator work between machines, and how many sessions can a machine of 8 CPUs carry within 90 ms? | 5 nodes, 3 gateways |
| With cell subscriptions and I/O threads, what is the bottleneck at a quarter of the size? | 28 nodes, 30 gateways |
| What limits the redesign at full size? Do gateway machines gain from a CPU offline, or from a fourth session thread? | 110 nodes, 144 gateways |
| What fails when `headliner.json` logs in 104 sessions a second on each cold gateway? | 28 nodes, 36 gateways |
| Are a machine's stalls its own, or caused by polling on its CPUs, and can a test before the run predict them? | 40 machines of 8 CPUs, without the product |
| On selected machines, which promises other than latency does `headliner.json` miss? | 16 nodes, 21 gateways, of which 2 and 4 are spare |
| When a neighbour saturates the host, does the same work suffer less on fewer CPUs, or without polling? | 56 machines of 8 CPUs, without the product |
| With tickets and polled bots, do 3,300 sessions fit a machine with 5 or 6 CPUs online? | 7 nodes, 8 gateways |
| With bots that need no collection, are 6 or 7 CPUs better? | 7 nodes, 8 gateways |
| With a concentrated field, tickets and fewer messages, what limits `headliner.json` at full size? What does the exit cost, after which every gateway follows most regions? | 115 nodes, 140 gateways, of which 5 and 7 are spare |
| Do failovers by ticket and a zone's loss meet their deadlines between machines? | 18 nodes, 22 gateways of 800 sessions |
| Does the whole of `headliner.json` pass on few machines, with spread home shards and cheaper catching up? | 7 nodes, 8 gateways |
| Does it at full size, with more gateways and fewer nodes? Do unpinned session threads, or short time slices for the I/O threads, help under steal? | 96 nodes, 159 gateways, of which 2 and 4 are spare |
| Does `headliner.json` pass at a twentieth of the size, on selected machines and with unpinned threads? | 8 nodes, 10 gateways, of which 1 and 2 are spare |
| Does it with the logins' fix, and 2,000 sessions on five CPUs, which a busy host serves better? | 8 nodes, 12 gateways, of which 1 and 2 are spare |
| Do the logins hold at full size with their fix? Does a test by steal select better, and are 5, 6 or 7 CPUs best for 3,000 sessions? | 95 nodes, 160 gateways, of which 3 and 6 are spare |
| With the bots' timing wheel repaired, does a tenth of the size pass? Does anything else stay late after a stall? | 13 nodes, 24 gateways, of which 2 and 4 are spare |
| Some machines need 1.5 to 1.9 times the user time without any steal. Does their memory latency predict that? Does a run pass once it selects and weights them? | 18 nodes, 46 gateways |
| Does a tenth of the size pass with the cheaper sessions and streams of 0.4.0? | 12 nodes, 25 gateways, of which 2 and 5 are spare |
| At full size, what does the loss of two field nodes cost, and what do the changes for starved nodes gain? | 95 nodes and 160 gateways, of which 3 and 6 are spare |
| Does a quarter of the size pass on the release? | 29 nodes, 58 gateways, of which 5 and 11 are spare |
| With that repair, event-driven logins, home leaders off the field's nodes and four CPUs a node, what remains at full size? | 5 nodes and 3 gateways as a rehearsal; then 95 nodes and 160 gateways, of which 3 and 6 are spare |

## Rehearsals with three gateways

Nodes had 3 CPUs, and each gateway shared a machine of 8 with its bots. All bots audited their views, since there were under 20,000. Neither run had cell subscriptions or group streams.

| Run | Sessions a gateway | Result |
| --- | --- | --- |
| `headliner-ramp.json` at 0.025, seed 32001 | 1,778. The rest were refused, because admission keeps two gateways in reserve | p50 48 ms, p99 79 ms, worst window 98 ms. Nodes took 7 µs per avatar-tick and gateways 21 |
| The same in 130 s, seed 32002, with `session-capacity` 16,000 | 3,835 | Void: the bots took 34 µs a tick and fell up to 713 ms behind. While they kept up, p50 was 59 ms and the best machine's p99 88 ms. Nodes took 6 µs and gateways 22, of which 9 was the kernel |

## A quarter of the size, at 0d1b037d

`headliner-ramp.json` at scale 0.25, seed 32003: 115,005 avatars on 28 nodes, and 36 machines with a gateway and about 3,200 bots each, divided by area. TLS, UDP, default JVM options, no machine selected.
The build had cell subscriptions, group streams, I/O threads and the batched datagram path.

**It was void**, because the host took up to four of one machine's eight CPUs for 40 s, and its bots fell 9 s behind. The p50 was 57 ms and the p99 136 ms. Nothing collapsed: that machine recovered
within 5 s each time, and the others' p99 did not change. There were two elections. P1 and P2 held. Nine pinned avatars entered their first tier late, on healthy machines.

| | Logins, 0 to 140 s | Surge, 140 to 330 s |
| --- | --- | --- |
| Half, 90% and all of the machines finished | 120; 121; 121 s (bots online) | 225; 285; 315 s (nodes' loads settled) |
| A node's CPUs: computing; kernel; JIT and GC; disk; tunnel; stolen | 0.26; 0.03; 0.06; 0.03; 0.20; 0.09 | 0.36; 0.03; 0.03; 0.02; 0.23; 0.10 |
| A gateway machine's: computing; kernel; JIT and GC; bots; tunnel; stolen | 0.48; 0.34; 0.06; 1.15; 0.25; 0.25 | 0.71; 0.55; 0.03; 1.60; 0.27; 0.26 |
| The bots' p99: best, median, 90th-percentile and worst machine | 82; 92; 112; 406 ms | 87; 96; 117; 7,099 ms |
| Server CPU per avatar-tick: nodes; gateways | 7.9; 24.2 µs | 5.3; 20.1 µs |

| ms | Input | Transit | Tick wait | Commit | Stream | Build |
| --- | --- | --- | --- | --- | --- | --- |
| Mean | 23.1 | 1.8 | 11.4 | 8.3 | 4.0 | 6.7 |
| p99 | 50.7 | 11.6 | 26.0 | 18.3 | 15.4 | 27.0 |

- The largest mirror held 22,300 avatars on average over the last 90 s, and the median world thread was 31% busy with 4,200.
- **The last machines were last because of steal, which the speed test did not predict.** The two worst had 0.9 and 1.3 CPUs stolen on average, and speeds of 0.93 and 1.00 times the median.
- Half of the nodes had their fourth CPU offline. Their median steal was 1.5% of a CPU, against 15% for those that polled on all four. Their commits' p99 was the same, 14 ms.

## Full size, at 04f36cb1

`headliner-ramp.json`, seed 32004: 110 nodes of 3 CPUs and capacity 8,000, and 144 machines with a gateway on four CPUs and about 3,200 bots on the others. TLS, UDP, default JVM options.
The bots were divided by spawn position and weighted by their machine's speed, each machine was a pool, and a tenth of the groups audited their views. No machine was selected, and no fault was injected.
Three servers were profiled for 30 to 40 s. The topology probe was not run. [full-seed-32004-machines.txt](full-seed-32004-machines.txt) has every sampled figure.

**It was void**: the bots of several machines fell up to 27 s behind. All 460,005 avatars were admitted, P1 and P2 held, and 3.7 million items were conserved. Every finding is a missed deadline, apart from
349 resets in the 15 s in which one machine's bots were over 10 s behind.

| | Baseline | This run | Limit |
| --- | --- | --- | --- |
| Input to visible: p50; p99; worst window | 350; 14,885; 42,000 ms | 58; 337; 4,915 ms | 30; 54 ms: the wait for a 50 ms tick, two round trips and one fsync |
| Server CPU in the surge, per avatar-tick | 60 µs | 33 µs: nodes 7.4, gateways 25.6 | 7.5 µs: the clients' sockets alone |
| Login and teleport, p99 | 18 and 75 s | 998 and 681 ms | About 100 ms: two ticks |
| Largest mirror | 459,000 | 79,839 | |
| Median world thread in the surge | 68% | 35 to 38% | |
| Elections won; repartition moves | 717; 1,549,417 | 77, with 42 transfers started; 492,558 | |
| Resumes | 236,000 | 19,000, of which 17,000 are the scenario's | |
| The field: nodes; largest share | 7.6% on one | 88; 4.3% | |
| The check | 11 minutes, 5.5 GB of histories | 134 s, 1.5 GB | |

| | Logins, 0 to 140 s | Surge, 140 to 330 s |
| --- | --- | --- |
| Limit: the schedule's last request | 120 s | 320 s |
| Half, 90% and all of the machines finished | 121; 121; 121 s (bots online) | 265; 320; 325 s (nodes' loads settled) |
| A node's 3 CPUs: computing; kernel; JIT and GC; disk | 0.30; 0.05; 0.07; 0.02 | 0.47; 0.08; 0.03; 0.02 |
| Its tunnel; idle; stolen | 0.35; 2.14; 0.03 | 0.57; 1.74; 0.05 |
| A gateway machine's CPUs: computing; kernel; JIT and GC | 0.54; 0.38; 0.06 | 0.94; 0.67; 0.03 |
| Its bots; tunnel; idle; stolen | 1.16; 0.37; 5.34; 0.16 | 1.65; 0.56; 4.04; 0.25 |
| A gateway's threads waiting for a CPU | 0.22 | 0.52 |
| The bots' p99: best, median, 90th-percentile and worst machine | 78; 98; 179; 2,211 ms | 90; 132; 573; 25,695 ms |

| ms | Bots' lag | Input | Transit | Tick wait | Commit | Stream | Build | Bots' read |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean | 21.0 | 19.4 | 3.4 | 11.4 | 9.9 | 8.9 | 6.0 | 8.1 |
| p99 | 39.9 | 47.6 | 30.2 | 37.7 | 31.1 | 40.4 | 25.9 | 138.3 |

**Machines mostly waited, in bursts.** They were over half idle, but all work of a tick falls into the same 20 ms.

**The last were slower machines, and on them the bots first.** From 240 s on, the 15 machines with over half a CPU stolen had a median p99 of 1,005 ms, and the 51 with under a tenth 134 ms. The worst machine's bots were
26 s late while its gateway's stream and build stages had a p99 of 270 ms each. The speed test does not predict steal.

**The median machine misses the goal too, and the cause is the number of messages.**

| Median server | A quarter of the size, end of the surge | Full size, before the surge | Full size, end of the surge |
| --- | --- | --- | --- |
| Regions that a gateway subscribes to | 15 | 42 | 93 |
| A gateway's tunnel, packets a second each way | 1,800 | 3,000 | 4,600 |
| A node's | 1,450 | 2,600 | 5,600 |
| Transit; commit; stream, p99 in ms | 9; 14; 12 | 9; 16; 14 | 24; 21; 27 |

- The field took 88 nodes, because each split levels onto nodes that already carry towns. Every one of them exchanges a frame and a batch with every gateway in each tick. The contract needs only 36.
- Why a gateway has 42 subscriptions before the surge, against 5 at a quarter of the size, is not known. A gateway also sent 500 separate link acknowledgements and probes a second.
- The median node judged its capacity to be 6,700 of 8,000, which causes part of the repartition moves. In virtual time at a tenth of the size, without lateness, the logins alone moved 48% of the avatars.

| Gateway machines, 36 of each | Median p99 at 120 to 160 s; at 240 to 330 s | Machines over 200 ms | Median build p99 | Median steal |
| --- | --- | --- | --- | --- |
| 8 CPUs, 3 session threads (the default) | 94; 135 ms | 0; 7 | 21; 27 ms | 0.26; 0.37 CPUs |
| 8 CPUs, 4 session threads | 102; 142 ms | 1; 9 | 20; 25 ms | 0.27; 0.37 |
| 7 CPUs, 3 session threads | 102; 163 ms | 5; 12 | 21; 26 ms | 0.01; 0.04 |
| 7 CPUs, 4 session threads | 99; 147 ms | 4; 12 | 16; 21 ms | 0.02; 0.02 |

Taking a CPU offline was a wrong guess for these machines: it removes the steal, but bots on three CPUs fall behind. A fourth session thread shortens the burst by up to 5 ms, and changes no p99 measurably.
The run cost 324 core-hours with its start, and the quarter 64.

## Fast logins and the exit at a quarter of the size, at 57e93372

`headliner.json` at scale 0.25, seed 32005, on 28 nodes of 3 CPUs and 36 machines of 8: 106 logins a second on each gateway, as at full size, after the warm-up over sockets.

**It was void**: one machine had about two CPUs stolen for over two minutes, and its bots fell 9 s behind. The p50 was 54 ms and the p99 297 ms; the median machine's p99 was 92 ms in the surge. P1 and P2 held.

- All 115,005 logins were admitted without a stall and without a P6 finding: p50 184 ms, p99 520 ms.
- The standbys' handshakes followed from 30 to 60 s, 160 a second on each gateway. The median machine's p99 was then 99 to 118 ms, and 85 ms afterwards. That overlaps the judged time, which starts at 40 s.
- The exit changed the median machine's p99 by under 5 ms, and the field went from 17 nodes to 1. The largest mirror held 31,025 avatars.
- Repartition moves were 85% of the avatars. The run cost 74 core-hours.

## What stalls a machine

Forty machines of 8 CPUs ran no product code, only a burst of 2,500 loopback datagrams every 50 ms on five CPUs, for 20 to 25 s with each setting in turn. The figure is a machine's p99 from a tick to the end of its burst, in ms.
The median burst took 13 to 14 ms throughout. The test cost 20 core-hours.

| Setting, in order | Median machine | 90th percentile | Worst | Worst without the slowest fifth of the first row | Steal in CPUs: median; most |
| --- | --- | --- | --- | --- | --- |
| No polling | 24 | 47 | 109 | 37 | 0.26; 1.89 |
| Polling on 8 CPUs | 19 | 38 | 87 | 40 | 0.10; 1.26 |
| On 7 | 17 | 31 | 66 | 31 | 0.03; 0.60 |
| On 6 | 18 | 21 | 54 | 21 | 0.03; 0.42 |
| On 8 | 19 | 25 | 72 | 23 | 0.09; 0.62 |
| On 7 | 17 | 23 | 40 | 23 | 0.03; 0.42 |
| On 6 | 18 | 23 | 45 | 25 | 0.03; 0.31 |

The stalls belong to the host: the same four machines were among the worst for three minutes, with any setting. A test with busy CPUs misses them, because they delay a CPU's wake-up.
Bursts without polling find them, so that is now the harness's test, and `--spare-fraction` leaves the worst out.

## Selected machines, at 5cd39485

`headliner.json` at scale 0.115, seed 32006: 13 nodes of 3 CPUs and 17 machines of 7, each with a gateway on four and 3,100 bots on three. The test had left out 3 and 4 machines. It cost 37 core-hours.

**It was void.** The nodes were well within their budget: a commit's p99 was 13.5 ms, one tick overran, and no skew was reported. Without distant pins and voice presence, a gateway had 5 subscriptions before the surge and sent 30 link control packets a second.

- **The test cannot predict a neighbour that starts later.** Two machines that were among the best in it lost 1.5 and up to 5 of their 7 CPUs, from 100 and 185 s on. The second one's bots never caught up.
- Each collection of the bots' heap, every 35 s, put their machine's p99 at 400 to 700 ms for 2 to 3 s.
- The standbys' handshakes put the median machine's p99 at 120 to 167 ms from 25 to 60 s. It was 86 to 97 ms afterwards, of which the gateway's burst was the largest part after the wait for the tick: a mean of 9 ms.

## Fewer CPUs on a busy host

Fifty-six machines of 8 CPUs ran the same work in six settings, 4 s each, in eleven rounds: a gateway's 30 ms of datagrams in each tick on three threads (two with 4 CPUs), and 0.9 CPUs of bots' work in slots of 1 ms on two. It cost 42 core-hours.

| CPUs online | Bursts over 30 ms: all rounds; the ten with most steal | Bots' slots over 30 ms late | Steal in CPUs |
| --- | --- | --- | --- |
| 7 | 0.75; 17% | 0.20; 6.1% | 0.17; 1.76 |
| 6 | 0.53; 13% | 0.22; 9.6% | 0.14; 1.53 |
| **5** | 0.23; 7% | 0.05; 2.5% | 0.08; 0.90 |
| 4 | 0.98; 19% | 0.03; 1.2% | 0.05; 0.60 |
| 5, without polling | 1.39; 20% | 0.21; 6.4% | 0.19; 1.27 |
| 5, polling for 2 ms | 1.32; 16% | 0.11; 2.3% | 0.14; 1.00 |

Fewer CPUs are each served better, and polling helps on a busy host too; the guess had been that it wastes the machine's share there. Within five minutes, 17 of the 56 machines had a round with over half a CPU stolen, and
only three had that at the start. So no selection avoids such episodes. Even with 5 CPUs, the worst burst took 237 ms.

## Rehearsals with tickets and polled bots

`headliner.json` at scale 0.058 on 7 nodes and 8 gateways, stopped after about 110 s. They cost 9 core-hours each.

| Commit, seed | CPUs online: gateway's + bots' | Result |
| --- | --- | --- |
| 7db2a80c, 32007 | 3 + 2 and 4 + 2 | The bots took 22 to 25 µs and saturated two CPUs. The test's speed misled: machines at 0.65 of the median cost as much per session as the others, so it now counts half |
| 2f3c17a2, 32008 | 3 + 3 and 4 + 3 | No violation, and a worst window of 79 ms. Nodes took 4.4 µs and gateways 18.2 |

A bot and its session cost about 1.3 times as much on the field as in a town ([bots](../bot-cost.md), [sessions](../session-path.md)), so machines in the largest towns now get fewer bots.

## Full size, at e4a451ee

`headliner.json`, seed 32009, stopped after 329 of 420 s: 110 nodes of 3 CPUs, and 133 machines with a gateway and about 3,460 bots on three CPUs. Half of the gateways had three CPUs and half four. The test had left out 12 machines.
TLS, UDP, default JVM options, no fault. Three servers were profiled. It cost 290 core-hours. [full-seed-32009-machines.txt](full-seed-32009-machines.txt) has every sampled figure.

**It failed**, and is void only because it was stopped. All 460,005 avatars were admitted, and P1, P2 and P8 held.

| | At 04f36cb1, with slower logins | This run | Limit |
| --- | --- | --- | --- |
| Input to visible: p50; p99; worst window | 58; 337; 4,915 ms | 50; 124; 220 ms | 30; 54 ms |
| The median machine's p99 over 5 s | 98 to 132 ms | 78 to 92 ms | |
| Server CPU at the peak, per avatar-tick | 33 µs | 29 µs: nodes 5.7, gateways 23.4 | 7.5 µs |
| Regions that a gateway follows: before the surge; at the peak; after the exit | 42; 93 | 7 to 11; 71; 106 | 7; 47; 100 (modelled) |
| Elections; repartition moves | 77; 493,000 | 185; 449,000 | 10; 230,000 |

- **The logins failed.** The 13 home shards were on consecutive nodes, so each of those applied five of them. Their commits' p99 was 100 to 600 ms, they had most of the first 113 elections, and one home shard
  held up 23,000 logins for 15 s. Those nodes stayed the slowest, from the groups' chat.
- **The exit costs little**, against the guess: following all regions instead of 71 changed no stage's mean by more than 1 ms.
- **What remains is steal.** From 50 s on, 1.85% of the samples were over 100 ms, where 1% may be:

| CPUs stolen from a gateway's machine in 5 s | Share of the time | Its samples over 100 ms | Share of all samples |
| --- | --- | --- | --- |
| Under 0.1 | 85% | 0.9%, from other machines | 0.73% |
| 0.1 to 0.5 | 12% | 3% | 0.36% |
| 0.5 to 1 | 2.3% | 16% | 0.38% |
| Over 1 | 1.0% | 41% | 0.39% |

Gateways with four CPUs had 1.6% over 100 ms, and those with three 2.1%. The test predicted little: the twelve worst machines' tails in it were 3 to 22 ms, around a median of 8.
The check took 147 s with 20 GB, and 185 s with a heap of 7 GB.

## Faults between machines, at 1095106f

Scale 0.25, which is 17,505 avatars, on 18 nodes of capacity 2,400 and 22 machines with a gateway on three CPUs and 800 bots on two, in three zones. Both runs were stopped after about 305 s, and cost 61 core-hours together.
P1 and P2 held. Between the faults the p99 was 66 to 72 ms.

| `field-faults.json`, seed 32010 | Avatars hit | Recovery: p50; p99, ms |
| --- | --- | --- |
| A link cut between gateways; between nodes; between both | 1,755; 3,066; 885 | p99 74; 110; 246 |
| A node with a slow network | 1,679 | 217; 276 |
| A node and a gateway with a slow CPU | 2,530 | 116; 222 |
| Two nodes killed | 2,916 | 207; 259 |
| **Two gateways killed** | 1,756 | **2,277; 3,478** |

- The killed gateways' bots saturated their own two CPUs: their failover code was still interpreted, and every packet now crossed the tunnel. Such a run needs load machines apart from the gateways that fail.
- The slow gateway kept its sessions, since it was a pool of its own, so the p99 stayed at 103 to 135 ms until its fault ended.

`zone-loss.json`, seed 32011, killed 6 nodes and 7 gateways. Recovery had a p50 of 424 ms, a p99 of 3.2 s and a maximum of 4.5 s, which is within the promise. **It failed** on the latency afterwards, a p99 of 92 to 115 ms, since a third
of the sessions stayed behind a tunnel; on 214 late second-tier updates; and on five groups that had two owners for over 2 s, four of them before the fault. Servers sent 982 bytes across zones per avatar and second.

## Full size, at e1887485

This build had 21 evenly spaced home shards, which commit twice a tick and take 24 messages in each poll. A rehearsal at 7d439ee9 (scale 0.052, seed 32012, stopped after 109 s) had taken 800 logins a second on its one home shard.
It had a worst window of 114 ms, from one machine's steal. Its nodes took 3.8 µs and its gateways 16.2.

The runs had 94 nodes of 3 CPUs and capacity 8,400, and 155 machines with a gateway on four CPUs and about 2,970 bots on three. The test had left out six. With the probe they cost 457 core-hours.

**`headliner.json`, seed 32013, collapsed in its logins** and was aborted after 75 s: 56,000 avatars were online after 10 s, and then 70 more each second. A home leader spent 85% of its time walking all
pending logins in every poll. Reservations were answered too late and discarded, and over 1,000 fallbacks a second followed. The pacing was the wrong guess, and the small rehearsal could not show it.

**`headliner-ramp.json`, seed 32014, was void** on the same machines: 2.0% of the inputs in one window left over 50 ms late. Everybody was admitted, P1, P2 and P8 held, and 70 logins were late.
[full-seed-32014-machines.txt](full-seed-32014-machines.txt) has every sampled figure.

| | At 04f36cb1 | This run | Limit |
| --- | --- | --- | --- |
| Input to visible: p50; p99; worst window | 58; 337; 4,915 ms | 52; 239; 533 ms | 30; 54 ms |
| A machine's p99 over 5 s: the median, and that without steal | | 86 and 81 ms | |
| Server CPU in the surge, per avatar-tick | 33 µs | 33 µs: nodes 5.9, gateways 26.7 | 7.5 µs |
| The field: nodes; largest share | 88; 4.3% | 45; 4.9% | 36; 5% |
| Regions that a gateway follows: before the surge; at its end | 42; 93 | 6; 55 | 7; 47 |
| Elections; repartition moves | 77; 493,000 | 90; 263,000 | 10; 230,000 |

| | Logins, 0 to 140 s | Surge, 140 to 330 s |
| --- | --- | --- |
| Half, 90% and all of the machines finished | 121; 121; 121 s (bots online) | 255; 315; 325 s (nodes' loads settled) |
| A node's 3 CPUs: computing; kernel; JIT and GC; disk | 0.30; 0.06; 0.08; 0.03 | 0.41; 0.09; 0.04; 0.03 |
| Its tunnel; idle; stolen | 0.40; 2.04; 0.05 | 0.55; 1.77; 0.07 |
| A gateway machine's 7: computing; kernel; JIT and GC | 0.50; 0.34; 0.06 | 0.96; 0.59; 0.03 |
| Its bots; tunnel; idle; stolen | 1.03; 0.24; 5.55; 0.10 | 1.63; 0.42; 4.32; 0.15 |
| The bots' p99: best, median, 90th-percentile and worst machine | 71; 84; 125; 881 ms | 78; 116; 219; 6,699 ms |

| ms | Bots' lag | Input | Transit | Tick wait | Commit | Stream | Build |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50 | 0.4 | 19.0 | 1.4 | 7.1 | 6.5 | 6.7 | 4.6 |
| p99 | 43.6 | 49.1 | 31.2 | 37.1 | 32.0 | 43.7 | 29.8 |

**The hosts were busier than an hour before**, with twice the steal, and the last machines were those that lost most. Machines were short of over one CPU for 2.7% of the time, against 1.0%.
A gateway took as much CPU time for 2,970 sessions as it had for 3,460, so more gateways raised the cost per avatar. Whether the hosts or the build caused that was not separated. One node overran 129 ticks with 1% steal.

**The probe misses the goal on these machines too.** Directly after the run, `topology_probe.c` exchanged the field's messages between 44 regions of 1,400 avatars and all 159 gateway machines, without any other work.
Its five windows had a p50 of 43 ms and a **p99 of 115 to 121 ms**, or 111 to 113 without the slowest tenth of the machines. It sends its batches a fixed 5 ms before the tick, so it is no strict lower bound.

| Gateways, about 39 of each | Samples over 100 ms | Build p99 without steal; with over one CPU stolen | Mean steal |
| --- | --- | --- | --- |
| Pinned session threads | 8.8% | 16; 192 ms | 0.25 CPUs |
| The same, and time slices of 0.1 ms for the I/O and mirror threads | 4.4% | 15; 240 ms | 0.11 |
| **Unpinned** | 2.3% | 18; 88 ms | 0.09 |
| Unpinned, and those slices | 2.6% | 16; 60 ms | 0.09 |

The eight worst machines all had pinned threads, so pinning is now off by default. They also had more steal, which pinning should not cause, so part of the difference is chance. The slices changed nothing measurable.

## A twentieth of the size, at eb160cee

The whole of `headliner.json` at scale 0.052, seed 32015: 23,925 avatars on 7 nodes and 8 gateways with unpinned threads, after the test had left out three machines. It cost 20 core-hours.

**It was void.** The median machine's p99 stayed at about 72 ms, but one machine's was 140 to 700 ms for most of the time from 100 s on, and the worst window had 263 ms. Its steal was not examined.
The only findings were late acknowledgements and seven late second-tier updates. Nodes took 3.8 µs per avatar-tick and gateways 17 to 18.

## The first pass, at b6250a69

The whole of `headliner.json` at scale 0.045, seed 32016: 20,705 avatars on 7 nodes of 3 CPUs and 10 machines of 5, each with a gateway of two session threads on three CPUs and about 2,070 bots on two. The test had left out three machines.
It cost 23 core-hours. **It passed**, with a p50 of 45 ms, a p99 of 75 ms and a worst window of 94 ms. Nodes took 4.3 µs per avatar-tick and gateways 20.

This is one run, and the third attempt at about this size, counting the rehearsal at 7d439ee9. It does not show whether the five CPUs or quieter hosts made the difference. Its field fitted one node, and its one home shard says little about
the logins at full size, where their fix has not run.

## Full size, at 7a43578f

`headliner.json`, seed 33002, stopped after 244 of 420 s: 92 nodes of 3 CPUs and capacity 8,400, and 154 machines with a gateway and about 2,990 bots. A test by steal had left out nine machines. TLS, UDP, default JVM options, no fault.
The gateway machines had four different settings, and four servers were profiled. It cost 308 core-hours. [full-seed-33002-machines.txt](full-seed-33002-machines.txt) has every sampled figure.

**It failed**, with a p50 of 58 ms, a p99 of 306 ms and a worst window of 713 ms. **The logins no longer collapse**: all 460,005 avatars were online after 32 s. Their p50 was 254 ms and their p99 3.1 s, and 1,255 missed a deadline.
P1 and P8 held. The P2 findings, and 434 missing group chats, are all at the final audit, when the bots of one machine were 20 s behind. Nodes took 5.8 µs per avatar-tick and gateways 25.0. There were 173 elections and 318,000 repartition moves.

| | Logins, 0 to 40 s | Surge, 40 to 220 s |
| --- | --- | --- |
| Limit: the schedule's last request | 30 s | 220 s |
| Half, 90% and all of the machines finished | 31; 31; 32 s (bots online) | 165; 205; 215 s (nodes' loads settled) |
| A node's 3 CPUs: computing; kernel; JIT and GC; disk | 0.44; 0.09; 0.23; 0.04 | 0.42; 0.09; 0.05; 0.03 |
| Its tunnel; idle; stolen | 0.51; 1.60; 0.06 | 0.55; 1.76; 0.07 |
| A gateway machine's: computing; kernel; JIT and GC | 0.67; 0.39; 0.15 | 0.90; 0.56; 0.03 |
| Its bots; tunnel; idle; stolen | 1.31; 0.31; 3.77; 0.09 | 1.58; 0.40; 3.32; 0.13 |
| The bots' p99: best, median, 90th-percentile and worst machine | 73; 132; 264; 2,825 ms | 87; 156; 286; 17,423 ms |

| Gateway machines, about 38 of each: the gateway's CPUs + the bots'; session threads | Samples over 100 ms: all; without steal | Median p99 over 5 s | Build p99 without steal |
| --- | --- | --- | --- |
| 3 + 2; 3 | 13.6%; 4.2% | 129 ms | 26 ms |
| 3 + 3; 2 | 10.1%; 2.9% | 113 ms | 24 ms |
| 3 + 3; 3 | 7.2%; 2.7% | 109 ms | 24 ms |
| **4 + 3; 3** | 3.1%; 1.7% | 94 ms | 18 ms |

- **Five CPUs were the wrong guess for 3,000 sessions.** They lose less to the host, but have no room for the tick's burst, in which the tunnel, the mirror and the session threads all run.
- **The test by steal predicts no better than the earlier one.** The worst machine lost 0.16 CPUs in it, and 2.2 to 4.1 throughout the run.
- The worst node without much steal led both a field region and a home shard. It overran 104 ticks.

## A tenth of the size, at 37b38550

The whole of `headliner.json` at scale 0.1, seed 33006: 46,005 avatars on 11 nodes of 4 CPUs and 20 gateway machines of 7, after the test had left out six. It is the first run with the [bots' timing wheel repaired](../bot-cost.md#a-stall-left-slots-late-for-minutes),
and also has event-driven logins, heaps on huge pages and two input batches a tick. It cost 46 core-hours.

**It failed**, with a p50 of 41 ms, a p99 of 77 ms and a worst window of 320 ms. Nodes took 4.0 µs per avatar-tick and gateways 20.3. The logins had a p99 of 250 ms, and the first 10 s one of 68 ms.
Without steal every machine's p99 was 67 to 74 ms, and none stayed late after a stall. The three episodes with findings were a gateway machine that lost 1.6 CPUs, two nodes that lost 0.6 to 0.8, and a node that lost 2.3 of its 4 and was emptied within 5 s.

## Full size, at e06ff3b7

The whole of `headliner.json`, seed 33009: 92 nodes of 4 CPUs and capacity 8,400, and 154 machines with a gateway on four CPUs and about 2,990 bots on three. The test had left out nine machines. TLS, UDP, default JVM options, no fault, no profiler.
It cost 387 core-hours. [full-seed-33009-machines.txt](full-seed-33009-machines.txt) has every sampled figure.

**It failed.** It is the first run of the redesign at this size that was neither stopped nor void. Everybody was admitted, and P1, P2 and P8 held through the final audit. Every finding is a missed deadline, apart from 0.103% of stale marks, where P4 allows 0.1.

| | At 7a43578f | This run | Limit |
| --- | --- | --- | --- |
| Input to visible: p50; p99; worst window | 58; 306; 713 ms | 47; 139; 245 ms | 30; 54 ms: the wait for a 50 ms tick, two round trips and one fsync |
| Gateways with four CPUs: samples over 100 ms; the same without steal | 3.1%; 1.7% | 2.1%; 0.8% | 1% |
| Their median p99 over 5 s; the same without steal | 94; 87 ms | 81; 77 ms | |
| Server CPU in the surge, per avatar-tick | 30.8 µs | 28.5 µs: nodes 5.0, gateways 23.5 | 7.5 µs: the clients' sockets alone |
| Logins: p99; missed deadlines | 3,101 ms; 1,255 | 850 ms; 107 | About 100 ms: two ticks |
| Elections; repartition moves, up to second 260 | 171; 320,000 | 54; 180,000 | |
| The same in the whole run | | 117, with 72 planned transfers; 280,000 | 10; 230,000 |
| The median world thread in the surge | 31% | 25 to 28% | |

The two runs differ in the product, in the bots' timing wheel, in the machines' CPU counts and in the hosts' load, so **no change has a full-size gain of its own**. The rows for four CPUs remove only the gateways' CPU count from that.

| | Logins, 0 to 40 s | Surge, 40 to 220 s | Exit, 260 to 420 s |
| --- | --- | --- | --- |
| Limit: the schedule's last request | 30 s | 220 s | 290 s |
| Half, 90% and all of the machines finished | 31; 31; 31 s (bots online) | 170; 205; 215 s (nodes' loads settled) | 280; 315; 380 s |
| A node's 4 CPUs: computing; kernel; JIT and GC; disk | 0.37; 0.07; 0.12; 0.04 | 0.37; 0.07; 0.04; 0.03 | 0.45; 0.10; 0.03; 0.03 |
| Its tunnel; idle; stolen | 0.47; 2.83; 0.06 | 0.52; 2.90; 0.05 | 0.73; 2.57; 0.06 |
| A gateway machine's 7: computing; kernel; JIT and GC | 0.61; 0.38; 0.13 | 0.82; 0.55; 0.03 | 0.97; 0.59; 0.02 |
| Its bots; tunnel; idle; stolen | 1.33; 0.27; 4.97; 0.10 | 1.58; 0.36; 4.66; 0.10 | 1.61; 0.51; 4.21; 0.11 |
| The bots' p99: best, median, 90th-percentile and worst machine | 68; 87; 163; 966 ms | 72; 84; 146; 3,341 ms | 74; 104; 192; 562 ms |

**Machines mostly waited for the next tick, and the last were those whose hosts took their CPUs.**

| CPUs stolen from a gateway's machine in 5 s | Share of the time | Its samples over 100 ms | Share of all samples |
| --- | --- | --- | --- |
| Under 0.03 | 58% | 0.8% | 0.47% |
| 0.03 to 0.25 | 28% | 1.4% | 0.39% |
| 0.25 to 1 | 13% | 6% | 0.77% |
| Over 1 | 1.1% | 42% | 0.50% |

- The best window had 94 ms, and 5% of the windows met the goal.
- **The time after the exit is the worst phase.** Every gateway then follows 83 regions instead of 57, since its former fans are in all towns, and a node's tunnel is busiest. The worst window was at 371 s.
- The check took about 280 s with its heap of at most 8 GB, against the aim of 180.

## How often a host takes a machine's CPUs

A pass allows no input over 500 ms and no overrun during a handoff, on any machine. These are the machines with at least one such 5 s after second 40:

| Run | Gateway machines: all; over one CPU stolen; over two | Nodes: all; over half a CPU stolen; with an overrun |
| --- | --- | --- |
| 32009 | 133; 18; 3 | 110; 13; 38 |
| 32014 | 155; 19; 6 | 94; 5; 30 |
| 33002 | 154; 14; 3 | 92; 7; 34 |
| 33003 | 25; 5; 2 | 24; 1; 5 |
| 33004 | 25; 2; 0 | 24; 3; 3 |
| 33009 | 154; 24; 4 | 92; 26; 35 |
| 32016, the pass | 10; 0; 0 | 7; 0; 0 |

Every machine that was examined with over two CPUs stolen had inputs over 500 ms. Such steal hit 18 of 656 machines. If they are independent, 155 machines avoid it in about 1 run of 75 (calculated), and no test before a run has predicted it.

## Slow machines without steal

Steal is not the only way in which a host slows a machine. In four runs, some gateway machines needed 1.5 to 1.9 times the median's user time for each bot, with under 0.1 CPUs stolen, and their session threads slowed alike.
Most were slow from the first seconds on, and the loopback test did not find them: its correlation with that cost was 0.07 to 0.63. These are all 5 s samples of `field.json` at scale 2.5 with under a quarter of a CPU stolen:

| The busiest session thread | Samples of 5 s | Latencies over 100 ms | Share of all late ones |
| --- | --- | --- | --- |
| Under 40% busy | 1,086 | 0.03% | 1% |
| 40 to 50% | 1,003 | 0.2% | 7% |
| 50 to 60% | 231 | 2.5% | 15% |
| Over 60% | 51 | 29% | 41% |

So a session thread holds the goal up to about half of a CPU, and the median machine has a margin of 1.2 times. In run 33009 such machines gave about 6% of the late samples.

The guess was slow memory, such as a host without huge pages. A chain of dependent loads over 512 MB for each CPU was added to the test, before 55 s of `headliner.json` at scale 0.24 on 46 gateways (6a838d82, seed 34005, 35 core-hours).
Its correlation with the cost was 0.18, and the one machine with twice the latency had a normal cost. No machine of that run was as slow as the earlier ones. The test was removed again, and the cause is unknown.

## Passes at a tenth and a quarter of the size

Both played the whole of `headliner.json` with TLS, UDP and default JVM options, on machines of four and seven CPUs, after the test had left out a fifth of them. Each is the only attempt at its commit.
The hosts were quieter than an hour before, so the passes do not show a gain of the product over the miss at 37b38550.

| | Scale 0.1, seed 34007, ebae7ebd | Scale 0.25, seed 34009, fc95a346 |
| --- | --- | --- |
| Avatars; nodes; gateways | 46,005; 10; 20 | 115,005; 24; 47 |
| Verdict | **Pass** | **Pass** |
| p50; p99; worst window | 40; 69; 72 ms | 40; 69; 73 ms |
| The longest input | 255 ms | 406 ms |
| CPU per avatar-tick in the surge: nodes; gateways | 3.6; 20.3 µs | 3.8; 19.6 µs |
| Core-hours | 46 | 109 |

## Full size with two nodes killed, at 326743d3

The whole of `headliner-faults.json`, seed 34008, on the same numbers and sizes of machines as at e06ff3b7. The test had left out nine. It cost 384 core-hours, and [full-seed-34008-machines.txt](full-seed-34008-machines.txt) has every sampled figure.

**It failed**, although its p99 over the whole run was under 100 ms for the first time. One gateway machine lost 1 to 3.8 of its 7 CPUs to its host throughout, after 0.001 in the test. From second 305 on its bots no longer caught up, and they ended 70 s behind.
Everybody was admitted, and P1, P4 and P8 held. **The final audit was incomplete**: 527 actions and one group chat had not been answered or delivered by then, which counts against P2 and P3. The listed actions had waited 66 to 73 s, as that machine's bots had.
No finding shows an item that was lost or doubled. The bots' lag would have made the run void, if those findings had not failed it.

| | At e06ff3b7, without a fault | This run | Limit |
| --- | --- | --- | --- |
| Input to visible: p50; p99; worst window | 47; 139; 245 ms | **44; 93; 200 ms** | 30; 54 ms: the wait for a 50 ms tick, two round trips and one fsync |
| Samples over 100 ms: all; without steal | 2.1; 0.8% | 0.95; 0.3% | 1% |
| Windows that met the goal | 5% | 62% | All |
| Server CPU in the surge, per avatar-tick | 28.5 µs | **27.0 µs**: nodes 4.9, gateways 22.1 | 7.5 µs: the clients' sockets alone |
| Recovery of the 12,023 avatars that the fault hit: p50; p99; maximum | | 316; 442; 476 ms | 500 ms are allowed, and the aim is 300 |
| Logins: p50; p99; missed deadlines | 200; 850 ms; 107 | 151; 1,401 ms; 1 | About 100 ms: two ticks |
| Elections; repartition moves | 117; 280,000 | 28; 240,000 | 10; 230,000 |
| Largest mirror; the median world thread | 87,567; 25 to 28% | 81,357; 26 to 29% | 100,000; 35% |

The commits differ in [starved nodes](../starved-nodes.md), [streams and late peers](../late-clusters.md) and [the views](../session-stages.md). But the nodes' machines also had a fifth of the steal, so **the gain cannot be attributed to any change**.

| | Logins, 0 to 40 s | Surge, 40 to 220 s | Exit, 260 to 420 s |
| --- | --- | --- | --- |
| Limit: the schedule's last request | 30 s | 220 s | 290 s |
| Half, 90% and all of the machines finished | 31; 31; 31 s (bots online) | 185; 215; 215 s (nodes' loads settled) | 275; 285; 290 s |
| A node's 4 CPUs: computing; kernel; JIT and GC; disk | 0.35; 0.07; 0.12; 0.03 | 0.36; 0.06; 0.04; 0.03 | 0.42; 0.09; 0.03; 0.03 |
| Its tunnel; idle; stolen | 0.45; 2.92; 0.01 | 0.50; 2.98; 0.01 | 0.67; 2.72; 0.01 |
| A gateway machine's 7: computing; kernel; JIT and GC | 0.57; 0.36; 0.12 | 0.77; 0.52; 0.03 | 0.89; 0.55; 0.03 |
| Its bots; tunnel; idle; stolen | 1.26; 0.25; 5.23; 0.04 | 1.51; 0.33; 4.99; 0.04 | 1.50; 0.46; 4.66; 0.05 |
| The bots' p99: best, median, 90th-percentile and worst machine | 63; 71; 93; 815 ms | 67; 74; 88; 721 ms | 69; 76; 90; 60,543 ms |

**Machines mostly waited for the next tick, and the last were the one with steal and [slow ones without it](#slow-machines-without-steal).** This table leaves out the machines with most late samples, chosen afterwards, so it is a diagnosis and no result.
It uses the live samples in 38 fixed windows, which read lower than the checker's sliding ones.

| Gateway machines left out, of 154 | Their share of the late samples | Worst window | Windows within 100 ms |
| --- | --- | --- | --- |
| None | | 160 ms | 22 |
| 1 | 38% | 112 ms | 35 |
| 3 | 61% | 98 ms | 38 |
| 8 | 84% | 85 ms | 38 |

### What stands in the way

1. **Slow machines, with their bots on them.** A gateway can shed sessions, but bots that share its machine are late anywhere, and a tunnel cannot carry them to another. A pass needs 246 machines without a slow one, or a real network.
2. **The first 3 s of the logins.** About 4,300 inputs took 500 to 909 ms while the cold cluster spread from one region to 91. That alone breaks P5, and the quarter-size run did not have it. Its cause was not examined.
3. **Tick overruns during handoffs**, five times in the judged time, where P7 allows none.
4. **Twice the limit in CPU time is out of reach with kernel sockets.** The gateways' kernel time is 8.7 µs and the nodes take 4.9, which leaves 1.4 of 15 for what now takes 13.4 ([by part](../session-stages.md#what-remains)).
