# A crowd's cost for nodes and gateways

## Problem

At full size the median machine's p99 is 81 to 86 ms, and about 100 at the field's peak. The aims were a median commit of 4 ms instead of 6.5, a stream of 3 instead of 6.7, and 3 µs of node CPU instead of 5.7.
**None is reached.** This entry has what the samples of the full-size runs show, four small changes, and the designs that were rejected. None of the changes has run at full size.

## Where the late samples come from

A least-squares fit explains each 5 s's share of samples over 100 ms by the share of slow commits and of slow frames, both estimated from each server's p50 and p99.

| Run | Over 100 ms | From nodes | From gateways | Neither | Correlation |
| --- | --- | --- | --- | --- | --- |
| Seed 32009 | 1.8% | 0.4 | 1.3 | 0.1 | 0.91 |
| Seed 32014 | 3.8% | 0.9 | 2.4 | 0.5 | 0.96 |

A node's CPU goes mostly into packets. These are medians of seed 32014, from 290 to 325 s:

| A node that leads | Nodes | Packets a second | Tunnel, CPUs | World thread; I/O threads | Commit, p50 and p99 in ms |
| --- | --- | --- | --- | --- | --- |
| Towns | 43 | 5,400 | 0.33 | 0.30; 0.14 | 7.0; 13.5 |
| And a home shard | 12 | 10,600 | 0.49 | 0.33; 0.20 | 6.6; 13.5 |
| A part of the field | 30 | 13,700 | 0.60 | 0.31; 0.24 | 7.5; 16 |
| And a home shard | 9 | 17,700 | 0.76 | 0.37; 0.30 | 7.5; 17 |

Two slower machines of the last row used 2.1 of their 3 CPUs with little steal, and had a median commit of 17 and 25 ms. About 30% of a field leader's outgoing packets are TCP's acknowledgements.
In a test on loopback, Linux sent none while the two directions alternated within 40 ms, and one for each update beyond that.

A commit's 7 ms are the round trip of 2, an fsync of 0.6, and 2.2 of applying the entry and cutting its updates. The stream stage starts before that cut, so the two stages overlap by about 1 ms.

## Changes

| Change | Its own gain |
| --- | --- |
| **A filter's change scans the region only for added cells**, and tests a group's cell once | 152 gateways that add cells hold a leader for 4.8 to 5.5 ms instead of 13.7 to 15.9. Removing cells takes 1.0 to 1.6 instead of 14.4 to 17.8 (`FilterBenchmark`). At full size, a node's longest cycle had doubled to about 40 ms when it got a part of the field |
| **A town's update overtakes the crowd's** in the mirror | Not measured. It waits for at most 4 updates instead of up to 50, which take 5.6 ms in all. 24 seeds pass with every subscriber treated as a crowd's |
| **Huge pages for the heap** | The test machines offered them, but a server never asked, and ZGC's heap is shared memory. In `ViewBenchmark`, a field view took 4 to 15% less in all four pairs, and applying an update from 4% more to 14% less. Equal runs on that machine differed by as much |
| [Fewer probes of a late peer](link-relay.md#probes-of-a-late-peer) | A third of the packets |

## What failed, and what was not built

| Option | Result |
| --- | --- |
| Applying a block's steps in three loops without branches: loads, unwatched rows, watched rows | 50 and 51 ns an update, against 43 and 53. No line of the profile has over 9% |
| The JVM's default inlining in a gateway | 52 to 67 ns an update, against 50 to 58 |
| Applying unwatched rows after the burst | It would take about 3 ms out of a burst of 45, but every second-tier sample would be a tick older, and a promoted entity could be behind its region's progress |
| Applying an unwatched row only when its second-tier list is due, or sending it at 2 Hz | The rows are about a fifth of the mirror's 5.6 ms, and the tunnel's cost does not grow with a packet's size. A promotion needs the current version at once |
| Applying an entry while it commits | It would hide about 1.3 ms. An entry that does not commit needs a rollback, and the only copy of the earlier state is a checkpoint on disk |
| Emptying a node within 5 s of slow commits | Replayed on the samples, it removes 38 and 50% of the slow commits, with 37 and 36 evacuations of 5,000 avatars. That is 0.2 to 0.5 points of the late samples |
| `TCP_QUICKACK` off before each read | 31 acknowledgements instead of 80 for 80 updates. The others would leave 40 ms later, among the input batches |

## Open

- A keyframe has 10 whole frames. If 152 gateways subscribe to a region after the field's first avatars have arrived, that is about 38 MB at once (calculated). The advertisement normally precedes the arrivals by two ticks, and the samples show no such burst.
- A renewal and a subscription without inputs each cost acknowledgements of TCP and of the link.
