# A soak with surges, logouts and faults

## Question

Do memory, disk use, descriptors, leaves, shards and the p99 level off over hours? `benchmarks/soak.py` runs `benchmarks/three-hours.json` on real processes, adds actions, voice and reconnects to it,
and samples every server each minute. This is the full run, which **has not been made**:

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

## An overload

From 66 to 72 minutes, the bots' threads waited for a CPU up to 96% of the time, and fell 57 s behind. The only gateway accepted 11,600 connections from 168 clients, and reset 447 sessions.
No session was lost. About 90 s after the visitors had left, the p99 was back at 100 ms.
