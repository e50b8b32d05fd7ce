# A soak with surges, logouts and faults

## Question

Do memory, disk use, descriptors, leaves, shards and the p99 level off over hours? `benchmarks/soak.py` runs `benchmarks/three-hours.json` on real processes, adds actions, voice and reconnects to it,
and samples every server each minute. The full run [passed in the simulator](#three-simulated-hours), and **has not been made on real processes**:

```sh
benchmarks/soak.py --output-directory .throng/soak -- --nodes 10 --gateways 2 --node-capacity 200
```

## The run: 86 minutes with 168 avatars

One run at 7a43578f, with `--minutes 86` and `--nodes 7 --gateways 1 --scale 0.12 --node-capacity 50`. It had all 18 surges, 6 waves of logins and logouts, and 54 faults: 18 kills, 16 slow CPUs, 10 partitions and 10 drains.
90 to 168 avatars were online, with 47,434 handoffs and 2,557 splits.

All processes shared two CPUs of an oversubscribed virtual machine, with builds and tests beside them, and two heap dumps paused the gateway.
**The run is void**, since the bots fell behind, and it missed about 207,000 deadlines. It broke no safety rule, and nobody was refused.

The columns are sixths of the run, and the values medians. The heap is ZGC's old generation after a major collection, which the script forces each minute.

| | 1 | 2 | 3 | 4 | 5 | 6 | Levels off |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A node's heap, MB | 58 | 64 | 64 | 66 | 66 | 64 | Yes |
| A node's resident memory, MB | 427 | 432 | 432 | 434 | 436 | 443 | Nearly: 4% more |
| A node's disk, MB | 48 | 49 | 57 | 49 | 57 | 66 | Its maximum does, at 82 |
| A node's descriptors | 118 | 118 | 120 | 119 | 120 | 120 | Yes, as do its threads |
| The gateway's heap, MB | 54 | 56 | 55 | 56 | 58 | 58 | Nearly: 4 MB more |
| The gateway's resident memory, MB | 384 | 388 | 388 | 390 | 391 | 391 | Yes |
| The gateway's descriptors | 195 | 195 | 195 | 196 | 196 | 196 | Yes |
| Shards | 8 | 8 | 8 | 8 | 8 | 9 | One more region |
| Leaves | 58 | 162 | 280 | 336 | 382 | 479 | **Not within the run** |
| p99 of a second, ms | 160 | 144 | 304 | 520 | 1,152 | 91 | Not judged |
| The same while the bots were within 10 ms of their schedule | 79 | 82 | 85 | 89 | 169 | 77 | No trend |
| Such seconds, of 860 | 396 | 389 | 241 | 105 | 11 | 528 | |
| CPU steal, mean | 1% | 4% | 3% | 15% | 24% | 7% | |

The gateway ran throughout. The kills restarted the nodes, so they show a slow leak less well: by minute 74, none had run for more than 48 minutes.

## Why the leaves grew

The first guess was that a split moves empty leaves and restarts their age. It does not: `LeafAssigner` keeps them. Heap dumps of the gateway's directory at 35 and 74 minutes showed the cause.
Nearly every leaf of a venue was marked as a route, which keeps its cut for 30 minutes instead of 10, even where the crowd had left by teleport.
Probably one group that wanders out of a leaf sets that mark at this scale, since its threshold is 5% of a capacity of 50, and a venue is 12 m wide.

No leaf was found to leak. The first venue's leaves were joined within two minutes of their marks' end, and at 74 minutes every venue that had been unused for over 35 minutes was gone.
The tree therefore holds the cuts of about the last 30 minutes, which here are six or seven surges instead of three. A surge left about 30 leaves early in the run and about 60 later, when the servers were short of CPU.
The count peaked at 533 and was 387 at the end. The same scenario in `simulation/crowd-run`, without actions or stalls, stayed between 142 and 172 leaves from minute 50 on.

## Three simulated hours

All runs have 7 nodes of capacity 50 at scale 0.12, with the actions, voice and reconnects that `soak.py` adds; `crowd-run` sends none of those. Each is one seed. The columns are the maxima of the half hours.

### The whole simulator

`throng simulate --scenario FILE --seed 1640003 --nodes 7 --gateways 1 --scale 0.12 --node-capacity 50` **passed**, with no violation or refusal, through 18 surges, 54 faults, 561 splits and 85,000 handoffs. The slowest recovery took 211 ms.
It had the bound below, and never reached it. Computation takes no virtual time, so its p99 shows a trend in the protocol and none in CPU cost.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Leaves | 77 | 105 | 114 | 106 | 94 | 93 |
| p99 of a 10 s window, ms | 63 | 63 | 65 | 60 | 61 | 61 |

Seven class histograms from 2,061 to 10,543 s show no trend in the objects of `world` (296 to 499 KB, with the visitors), `gateway` (792 to 1,178 KB) or `replication` (556 to 720 KB).
They say nothing about arrays, which the servers share with the bots' history. The whole heap grew from 146 to 366 MB, mostly in arrays, and its growing classes were those of the history, the invariants and ended clients.

### The growth, reproduced

Healthy nodes did not reproduce it: `crowd-run` had 66, 94, 103, 97, 89 and 79 leaves. The real run made 2,557 splits in 86 minutes, ten times as many, which suggested that its starved nodes had lowered their usable capacity.
`THRONG_JAVA_OPTIONS=-DframeCostMicros=6000` makes the simulated nodes measure 6 ms for each frame, whatever their load. These runs play the schedule at twice its speed, twice.

| | 1 | 2 | 3 | 4 | 5 | 6 | Splits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Leaves, retained by time alone (seed 1640002) | 579 | 733 | 865 | 810 | 860 | 998 | 19,554 |
| **Leaves, with the bound** (the same seed) | 219 | 203 | 215 | 217 | 218 | 206 | 18,263 |
| The same, if the crowd never leaves its venue (seed 1640004) | 251 | 277 | 290 | 265 | 277 | 275 | 17,489 |
| A node's disk in that run, KB | 844 | 697 | 743 | 951 | 902 | 920 | |
| Its regions' checkpoints, KB | 63 | 68 | 69 | 64 | 71 | 69 | |
| Its home shard's checkpoint, KB | 28 | 51 | 77 | 103 | 128 | 154 | |

Every run kept 8 shards. The home shard grows by 13 KB with each wave of 78 new accounts, and not between them.

About 80% of the leaves were on a route, and about 25 had an avatar. A cut was kept for a fixed time, so the tree's size was the rate of cuts times that time, and nothing bounded the rate.

| Option | Result |
| --- | --- |
| Mark fewer routes, or keep them for less time | Not built. It lowers the factor, bounds nothing, and makes a slowly swaying crowd split again |
| A limit for each region | Not built. The region around a venue holds the dormant leaves of all the venue's nodes |
| **Above 32 leaves per node, join siblings that have been vacant for 65 s** | The table. Joining leaves of one region moves no avatar. No earlier healthy run had over [29 per node](one-placement-operation.md), so those behave as before |

The tree can exceed the bound by the leaves that were occupied in the last 65 s, and the cuts above them. The price is that a crowd that returns to a joined venue is cut again: 49,466 avatars moved instead of 46,911, or 5% more.

These starved clusters also gave some venues back late: 2 of 18 after 156 and 175 s without the bound, and 4 of 18 after 149 to 172 s with it, where P7 allows 120 s. That was not analysed. The healthy run took at most 70 s.

## An overload

From 66 to 72 minutes, the bots' threads waited for a CPU up to 96% of the time, and fell 57 s behind. The only gateway accepted 11,600 connections from 168 clients, and reset 447 sessions.
No session was lost. About 90 s after the visitors had left, the p99 was back at 100 ms.
