# Where stored avatars live

## Problem

Ten million accounts must leave ticks under 50 ms and nodes within 512 MB. An encoded account takes 364 bytes of heap, so 200 nodes hold 91 MB each, and a node with five replicas 142 MB.
The first guess was that this fits a heap of 272 MB.

## Runs

`experiments/home-storage`, one run each on a shared machine: five nodes and 600 bots on five CPUs. One shard of 390,000 accounts splits into four, and a node is wiped.

| Storage | Longest tick | Worst window's p99 | Violations | Collector's share of a CPU |
| --- | --- | --- | --- | --- |
| No accounts | 20 ms | 93 ms | 0 | not read |
| Heap, with a fixed soft maximum of 272 MB | 67 ms | 946 ms | 2,766 | 47%, in a run without bots |
| Spill file | 46 ms | 258 ms | 0 | 2% |

The last row also has the adaptive soft maximum of 2.5 times the live heap, so the gain is not the file's alone. With that rule the 179 MB that were live would mean
a heap of 450 MB, which was not run. With the file, the heap cycled between 105 and 240 MB.

Two runs that started from four shards had longest ticks of 17 and 31 ms. Both failed P4 (0.11% and 0.16% marked) and the latency goal at about the time of the wipe, which
hit the owner of all avatars and of which the checker was not told.

## Options

| Option | Result |
| --- | --- |
| A denser encoding | Not built. An estimated fifth less; most bytes are results and session identifiers that the promises need |
| Direct memory | Not built. It is resident too, and an empty node already has 450 MiB |
| An embedded database | Not tried. The log already gives durability and the table an index, so only storage for immutable arrays is missing |
| Reading from the checkpoint file | Not built. A burst of logins changes nearly every bucket between two checkpoints |
| A spill file | Chosen |

Snapshots now hold the buckets as they are, so a restore decodes nothing. Thread CPU time for a shard of 78,000 accounts, in ms, as the range of three rounds, of which the first is cold:

| | Heap | Spill file |
| --- | --- | --- |
| Take a snapshot | 1.2 to 5.3 | 0.7 to 6.9 |
| Restore it | 6.7 to 13.1 | 10.4 to 18.5 |
| The parent's longest step of a split | 1.3 to 20.4 | 3.6 to 33.5 |

## What remains

512 MB is missed. A restart holds every checkpoint and the log in the heap, and reached 1,005 MiB. With `ZUncommitDelay=10` nodes fell to about 490 MiB, and rose to
as much as 650 at checkpoints, each of which reads every bucket three times into new arrays. Streaming checkpoints through one buffer, in both directions, is the next step.

## Storage in 0.4.0

Offline avatars are encoded in immutable buckets of about 48. A node keeps them in an unlinked spill file in its data directory, and reads them through the page
cache; a miss blocks the world thread for one disk read. The file is rebuilt at each start, since durability comes from the log and the checkpoints.
Groups, grants and locations stay in the heap.

An account with full histories, 8 items, a party of five and no custom state takes 364 bytes per replica, and about 75 bytes of heap. These
figures for 10 million accounts are extrapolated from that:

| Nodes | Home shards | Size of a shard | Data per node | Heap per node | Needs |
| --- | --- | --- | --- | --- | --- |
| 200 | 128 | 28 MB | 91 MB | 19 MB | The default options |
| 50 | 32 | 114 MB | 364 MB | 75 MB | About 2 GB of memory for a restart |
| 5 | 4 | 910 MB | 3.6 GB | 750 MB | More nodes. Five are measured with 390,000 accounts |

Five real nodes and the bots shared five CPUs and one disk of a shared machine. Each node stored 390,000 accounts in four shards, which is five replicas' worth at 200 nodes.
600 bots logged in. [`experiments/home-storage`](../experiments/home-storage) has the commands.

| | No accounts | 390,000 accounts |
| --- | --- | --- |
| Longest tick without a fault | 20 ms | 8 ms |
| Longest tick while a wiped node is rebuilt | 8 ms | 31 ms |
| Longest tick while one shard splits into four | | 46 ms |
| Resident memory after a restart | 450 MiB | up to 1,005 MiB |
| Resident memory later, with `-XX:ZUncommitDelay=10` | | 470 to 650 MiB |

In simulated time, 3,000 logins within 10 s on 50 nodes (`HomeGrowthTest`, the worse of two seeds):

| Cluster | Home shards | Most logins on one node | Mean login | Longest login |
| --- | --- | --- | --- | --- |
| Founded with 50 | 6 | 508 | 55 ms | 127 ms |
| Founded with 5 and grown | 8 | 377 | 53 ms | 118 ms |
| The same, during its splits | 8 | 377 | 55 ms | 326 ms |

With 38,000 logins, one seed gave a mean of 52 ms on both clusters, and a maximum of 124 ms (founded) and 169 ms (grown). A cluster grown to 200 nodes reached 128 shards,
with at most five replicas on a node.
