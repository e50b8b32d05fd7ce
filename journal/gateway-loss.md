# Losing and restarting gateways under load

## Problem

`field-faults.json` at scale 0.1, cut off at 265 s, ran with 12 nodes and 6 gateways on an idle 32-core machine, at a8b8b1b with seeds 7611 to 7613.
Cut links, a slow network and two killed nodes recovered within 250 ms. Three things failed:

| Event | Result |
| --- | --- |
| Two gateways are killed, with a third of all sessions | Recovery p99 of 978 to 1,110 ms |
| They restart | Six seconds later, the p99 is 776 to 2,306 ms |
| `slowCpu` on a gateway | Recovery p99 of 759 and 885 ms in two runs |

## Causes

- **The restart.** The first guess was that balancing fills a cold gateway too fast. But the delays began before it served. Each JVM sized its compiler threads
  for all 16 server CPUs, and the gateways' C2 threads took up to five cores.
- **The kill.** The surviving gateways build frames within 35 ms (p99), while the bots read theirs 400 to 570 ms late. A resume costs a bot about 1.2 ms, four fifths of it for
  the large frames that bring a new second tier. Each bot thread has 150 resumes and is already 45% busy, and recompilation competes with it.
- **The slow gateway.** A late view cost three times as much per tick as a punctual one ([view-cache-misses.md](view-cache-misses.md)), and its clients' pings added
  to that ([gateway-cpu.md](gateway-cpu.md)).

## Changes

`benchmarks/short-gateway-faults.json --nodes 10 --gateways 6 --scale 0.115`, with seeds 7621 to 7623. Rows 1 and 2 ran alternately, and so did rows 3 and 4.
In a starred run the CPUs waited over 140 s for their host. No run passed, and all but one were void.

| | Change | Kill: recovery p99, ms | Restart: worst second's p99, ms | `slowCpu`: longest recovery, ms |
| --- | --- | --- | --- | --- |
| 1 | `ActiveProcessorCount` for local gateways, on top of their inlining limits | 1,108; 1,098; 1,416 | 93; 97; 120 | 802; 752; 1,347 |
| 2 | 1, and no ping after a close | 949; 1,145; 1,933* | 80; 97; 722* | 262; 661; 799* |
| 3 | 1, and the four changes below | 1,679*; 621; 622 | 765*; 87; 93 | 509*; 396; 283 |
| 4 | 3, and no ping after a close | 1,136; 582; 567 | 94; 87; 93 | 287; 1,269; 202 |

Row 3 is the product. It defers second tiers in a burst of failovers, acknowledges inputs before a client checks its path, warms the bots up with a gateway's loss,
and runs their compilers at nice 19. With 2,160 avatars and one of three gateways killed, single runs gave 690 ms with that warm-up, 786 ms with the deferral too, and 443 ms with the
priority too. Only the first two had a profiler attached, so no change's own gain is established. Skipping the ping is in [experiments](../experiments/failover-without-ping).

## What remains

P5 is still missed when a third of 6,900 sessions fail over on one machine. A resume re-enters about 1,000 entities that the client already has.
Continuing its second tier from the cursor would remove most of the cost at both ends, and needs a new view format.

## With tickets

Profiles of 1,779 failovers, on a contended machine with 4,459 bots that all audit their views:

| ms for each resume | Gateway | Bot |
| --- | --- | --- |
| Two hellos and their answers; the switch | 0.09 | 0.19 |
| The cursor, and the first tier's missed versions | 0.32 | 0.2 |
| Selections | 0.13 | |
| Second-tier entries, without their datagrams | 0.11 | 0.24 |

No part dominates, and under 3% of either side's samples were interpreted. But a thread that these saturate made [more work](gateway-overload.md#lateness-that-made-work), and so did these rules:

| Rule | Change |
| --- | --- |
| A late thread delayed its answer to a hello by 150 ms. Clients repeat a hello after 100 ms, and dial after 200 | Only a stall of 100 ms delays it |
| In a burst, a new view waited for up to 500 ms while any other was due | For up to 100 ms |
| It selected its tiers several times, although no entry could leave before 300 ms | It selects nothing until then |
| The gateway's warm-up had one failure, of about 30 clients, and its compilers then took half a CPU for 1.5 s | It stalls a gateway every 700 ms |

`benchmarks/gateway-loss.json` ran on an otherwise idle EPYC virtual machine with TLS and a warm-up of 20 s. About 4,170 of 12,000 avatars were hit. Each row is one run.

| Build | Session threads; CPUs of servers and bots | Recovery: p50; p99, ms | In the second of the kill: the bots' lag; `build`, p99 in ms | Verdict |
| --- | --- | --- | --- | --- |
| 7a43578f | 2; 16 and 16 | 802; 1,150 | 254; 347 | Void |
| Without the postponed selection | 2; 16 and 16 | 563; 1,130 | 301; 426 | Void |

The second run delayed the survivors' own clients more: their worst window had 435 ms against 295. One pair does not show whether that is the earlier turn of the new views, or chance.

## Where a recovery's time goes

A resumed view read each first-tier entity's missed versions from the retained frames. Views now share them through the `CatchUpCache`, which writes only what any stranger may see.
The runs had an idle EPYC virtual machine, TLS and a warm-up of 20 s. Half the size is one of three gateways with 2,000 sessions each, on 16 CPUs. The new build also has the first two changes to
[a late thread](gateway-overload.md#acknowledgements-instead-of-frames). **All runs were void**, by the bots' lag in the second of the kill.

| Size | Build | Recovery: p50; p99, ms | The bots' lag; `build`, p99 in ms |
| --- | --- | --- | --- |
| Half | b6d869c7 | 423; 706 | 317; 304 |
| Half | New, two runs | 403; 566 and 376; 577 | 205; 227 and 198; 271 |
| Half | New, without a burst's queue and postponed selection | 659; 1,033 | 197; 511 |
| Full | New | 425; 791 | 240; 280 |

So the rules for a burst stay. Temporary timestamps in the client gave these times since the failed gateway's last message, as the range over the bots' processes:

| ms | Killed, full size: p50 | p99 | Paused, 600 avatars: p50 | p99 |
| --- | --- | --- | --- | --- |
| The client suspects its gateway | 136 to 155 | 253 to 337 | 243 to 249 | 252 to 259 |
| A ticket is answered | 193 to 244 | 464 to 545 | 258 to 278 | 285 to 316 |
| The owner has confirmed the resume | 278 to 321 | 616 to 673 | 289 to 329 | 302 to 351 |
| The first frame, with any subscription | 412 to 444 | 654 to 802 | 323 to 330 | 354 to 432 |

After the suspicion, a failover takes 80 ms with 220 sessions, and 280 ms with 4,200. The rest is queueing at both ends. A killed process's sockets close at once, so the first row is mostly the bots' own lag, about a third of the total.

## A paused gateway

`market-faults.json` at scale 0.01 recovered from its pause of 400 ms in 537 and 627 ms. The silence timeout takes half of the 500 ms. It stays, since a shorter one would turn more of a host's stalls into mass failovers. Two things took the rest:

- **Cold code.** Under 700 bots had no warm-up against a cluster, so their first failover delayed their own thread by over 100 ms. That limit is now halved if the scenario has a fault of a gateway.
  Four pauses in one run took 498, 539, 414 and 394 ms (p99) before. With that and the servers' warm-up of 20 s instead of 4, they took 366, 394, 382 and 455 ms, and the run passed. The two warm-ups were not timed apart.
- **A recent `Late`.** One stall of 100 ms made a thread's clients wait out any silence in the next 1.5 s. On a machine with steal, 196 clients did so in one pause. A single report now counts for 750 ms. A failure just after a stall is still noticed late.
