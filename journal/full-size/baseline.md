# The main job at full size, at 7b2b9d14

One run of `scenarios/headliner-ramp.json`, seed 31003: the headliner with its logins spread over 120 s, the surge from 140 to 320 s, and no exit.
It had TLS, UDP, 96 nodes of 3 CPUs and capacity 8,000, and 160 machines of 8 CPUs, each with a gateway on four and its 2,875 bots on the others.
No machine was selected, and no fault was injected. Heaps were raised to 1.5 and 4 GiB. The machines are virtual, differ in speed by a factor of two
and more, and are joined by a software tunnel with a round trip of 2 ms.

**It failed.** 458,783 of 460,005 avatars were online at the peak. The p50 was 350 ms, and the p99 of the worst window 42 s; the bots of the slowest machines
fell that far behind too. No window met the goal: the best had 142 ms, at 130,000 avatars, and it was 423 ms at 230,000 and 2.8 s at 340,000. Nobody was refused.
No version had two owners, and none of 3.6 million audited items was lost or doubled. The P2 findings are actions that were unanswered at the end.

## Where the time went

| | Logins, 0 to 140 s | Surge, 140 to 330 s |
| --- | --- | --- |
| Limit: the schedule's last request | 120 s | 320 s |
| Half of the machines finished | 124 s (all its bots online) | 300 s (a node's load within 5% of capacity of its last) |
| 90% | 132 s | 325 s |
| The last | Never: about 1,200 logins stayed open | 325 s; the loads never settled, and 57,412 were on the field |
| A node's 3 CPUs: computing; kernel; JIT and GC; disk | 0.45; 0.11; 0.10; 0.05 | 0.55; 0.14; 0.04; 0.05 |
| Its tunnel; idle; stolen | 0.88; 1.39; 0.03 | 1.00; 1.19; 0.02 |
| A gateway machine's 8 CPUs: computing; kernel; JIT and GC | 1.50; 0.47; 0.15 | 2.19; 0.70; 0.08 |
| Its bots; tunnel; idle; stolen | 1.52; 0.94; 3.34; 0.56 | 2.34; 1.32; 0.96; 0.71 |
| A gateway's threads waiting for a CPU | 0.60 | 0.84 |
| The bots' own sampled p99: best, median, 90th-percentile and worst machine | 110; 174; 450; 3,392 ms | 187; 700; 12,780; 87,032 ms |

CPU figures are means over each whole phase, since the 90% marks lie near their ends.

| | Measured | Limit | How the limit was counted |
| --- | --- | --- | --- |
| Input to visible, p50 and p99 | 350 and 14,885 ms | 30 and 54 ms | The wait for a 50 ms tick, two round trips and one fsync |
| Server CPU in the surge | 547 cores, 60 µs per avatar-tick | 69 cores, 7.5 µs | The clients' sockets alone (`experiments/socket-transports`) |
| Login and teleport, p99 | 18 and 75 s | About 0.1 s | Two ticks |

The mean stages, in ms: bots' lag 1,200, input 124, transit 49, tick wait 23, commit 23, stream 209, build 17, bots' read 140. 86% of inputs missed their tick.

**Machines were busy, in this order:**

1. **The gateway's one cluster thread.** It mirrors the whole world and also sends the input batches. It took 46% of a CPU at 120,000 avatars and 77% at 270,000,
   where it saturated, sharing four CPUs with the session threads. Every gateway received 29 MB/s.
2. **The nodes' world threads**, at 68%. Simulating their 5,000 avatars should take about 19%. Each also encrypted and sent 60 MB/s, in 13,000 packets.
3. **The session threads**, at 73% each with 1,000 sessions, and **the bots**, at 39 µs a tick.

**The last were slower machines.** A frame cost the fastest fifth 28 to 36 µs and the slowest fifth 45 to 109 µs. Their median p99 was 0.4 and 3.5 s.

**Lateness then made work**, without any fault:

| | Whole run |
| --- | --- |
| Elections won | 717 |
| Splits; repartition moves | 2,411; 1,549,417 |
| Link probes per node and second: its own; forwarded, on the median and the worst node | 3,000; 3,600 and 26,000 |
| Redirects; resumes; UDP fallbacks; resets | 95,000; 236,000; 167,000; 135,000 |
| The median node's usable capacity, while it held only 1,262 avatars | 4,408 of 8,000 |

Leads, not established: 713 voice frames came from a speaker outside the listener's roster (the three in the report are from its own party, so the roster was
probably late), and 1,336 group chats were missing at the end, perhaps only in clients that were still behind. The bots counted 21,645 more P3 violations without describing them.

## The field alone, with faults

One run of `field.json` with faults late in the surge: 70,005 avatars, 40 nodes of 3 CPUs, and 40 gateway machines as above, unselected. **It failed too**, with a worst p99 of 12.6 s and 65 µs
per avatar-tick. In the surge the median machine's p99 was 122 ms, with half its CPUs idle, and the best machine's 97 ms. Two slow machines decided the result. Their gateways shed sessions, whose
bots stayed on the same machine and now had to cross its tunnel, which saturated. They never recovered. Two killed nodes had a recovery p50 of 347 ms (those machines spoil the p99), and two killed gateways a p50 of 906 ms and a p99 of 2.3 s.

## What these machines require

- **Idle virtual CPUs wake slowly**: up to 39% steal. Guest halt polling removes that, but polling on every CPU exhausts the host's quota. The field run's nodes polled on all
  three CPUs and lost 0.3; with a fourth CPU offline they lost under 0.01 (medians). Gateway machines polled on all eight and lost 0.4 to 0.7, which is part of both results.
- **A tunnel is one thread**, and saturates at about 35,000 packets a second each way, or 900 sessions of remote bots. So bots must share their gateway's machine, and their
  sessions must stay there. Test the loss of full gateways over loopback, or give the gateways that will fail at most 800 sessions from separate load machines.
- **A start takes time.** With 256 machines, starting them took 200 s, one command up to 55 s, and the bots' warm-up about 80 s. A second run, with the bots divided by area, was
  lost because half of its bots missed a fixed start time.
- **The check took 11 minutes and 23 GB**, for 5.5 GB of histories. Release every other machine first.
- The full-size run cost about 350 core-hours with its start, and the field 85.

`*-machines.txt` has the median and maximum over machines of every sampled figure, by interval.
