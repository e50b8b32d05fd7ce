# Online backup

## Problem

A backup needed a stopped cluster, stored each shard five times, and restored only the same nodes. Copies of running nodes are no substitute: an item that moves between two copies is in both or in neither.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pause all channels, drain them, and snapshot | Handoffs wait for the slowest shard, and an unavailable one stops the world |
| Chandy-Lamport markers in each channel | A shard would need a channel to every other, and would have to record messages until the last marker |
| Its own epoch, with its own gossip | The settings already are such an epoch: one shard commits a version, gossip floods it, and no shard takes a batch from a later version |
| **A version of the settings as the marker** | It costs a version, so a `PATCH` with `version` can get a 409 from a backup |

Outboxes and high-water marks are replicated state, so no message needs recording. Three details were not in the first sketch:

- **Acknowledgements, redirects and admission replies** also carry the sender's version. Otherwise a source discards a message that its target applied beyond the cut.
- **Followers take the snapshot, and the leader does not.** It is then the same work as a checkpoint, in the background window, and four copies survive a failover. Home splits need no suspension, since their steps are replicated state too.
- **The cuts say which shards belong to the backup.** The directory can lack a new region, and lists abandoned children that may be lost for good. The collector starts with the initial shards and follows each cut's channels.
  It also checks both ends of every channel, so an inconsistent cut would fail and write nothing.

A region can be in the backup although the first home shard defined it after its own cut. The restored world would define that identifier a second time, so its definition lists the restored shards.

## Simulated

`BackupTest` takes a backup after each whole one, through a campaign seed's workload and faults. It restores the one with the most unacknowledged messages on another node count, wipes two disks, lets every session and object expire,
and requires each avatar and item once.

Seeds 1 to 16 passed with 4,571 backups and 85 home splits. The restored cuts held 50 to 318 unacknowledged messages. Three of the seeds are judged for deadlines too, and kept them through 830 backups.

With the check of acknowledgements, redirects and admission replies removed, seeds 1 and 2 still passed. Probably the marker's flood precedes them on the same link in clusters this small. `SettingsAdoptionTest` covers the first two directly.

## Real processes

[`experiments/online-backup`](../experiments/online-backup) has the scripts. All ran on a shared machine, with 300 avatars.

**`market-faults.json` has not passed here with backups, nor was it run without them.** Three runs on seven nodes took three backups each, and had no violation of P1 or P2.

| Run | Verdict | Notes |
| --- | --- | --- |
| Whole, on four CPUs | Fail | The p99 exceeded 1 s before the first backup. Two nodes also got a stop signal from outside the scenario |
| Its first 345 s, on ten CPUs | Void | The bots fell behind, at a steal of up to 23%. The worst p99 was 517 ms, while killed nodes restarted |
| Whole, on three CPUs | Void | The bots fell behind from 79 s on. Its backup at 203 s, just after two kills, restored on five nodes with each of the 2,400 items once |

The first run's second backup, taken just after two nodes were killed, was restored on five nodes. It had all 300 avatars and each of their 2,400 items once, 1,809 of them with another owner than their first.

### At scale 0.01, with dedicated gateways

Both runs had 600 avatars on 7 nodes and 3 gateways, and one backup at 205 s, just after two kills. **Neither passed.** Each missed one deadline, at the 400 ms pause of a gateway, 155 s after the backup.

```sh
experiments/online-backup/market-run ./throng OUTPUT_DIRECTORY 205 scenarios/market-faults.json --nodes 7 --gateways 3 --scale 0.01 --seed 1640037
```

| Commit, steal | Backup | Verdict | Recovery from the pause, p99 | Restore on five nodes |
| --- | --- | --- | --- | --- |
| 1c00eb39, 4% | 2.9 s | Fail, with a worst window of 69 ms | 537 ms | Ended by the run's time limit |
| 6a838d82, 1%, but 7% around the pause | 2.7 s | Void, with a worst window of 141 ms | 627 ms | All 600 avatars, and each of their 4,800 items once; 3,672 had changed their owner |

The second run had 12 CPUs for the servers and 4 for the bots, and a change that makes clients trust a late gateway for less time. Its bots lagged by 132 ms in the second of the pause, and by at most 10 ms in every other after the warm-up.
It is not known whether their first failover or the steal stalled them. The median recovery was 428 ms, so most clients waited for the pause to end.
Its windows around the backup had a p99 of at most 62 ms, and every node fault's recovery took at most 228 ms.

### A million stored accounts

The accounts took 308 MB, and the archive 202 MB. Each figure is from one run, which reached its time limit before the second backup. Steal was about 1%.

| Step | CPUs | Time |
| --- | --- | --- |
| `restore` of eight directories, and their start until all were ready | 10 | 4.9 s and 21.6 s |
| `backup`, after the accounts had split into eight home shards | 10 | 12.0 s |
| `restore` of that archive on five nodes, and their start | 2 | 5.7 s and 59 s |

The longest tick was 1 ms in the 10 s before the backup and 5 ms during it, with no overrun. The last cluster had all 1,000,300 avatars. A repetition on eight overloaded CPUs with 20% steal had about 160 elections, and was stopped before the first home split had ended. A region of thousands of avatars, whose followers' snapshots take longer, was not measured.
