# The event feed

No backend could learn of a trade. The main job has about 100,000 events a second, and the tick has no time to spare.

## Where events are kept

| Option | Outcome |
| --- | --- |
| Read the Raft log | Not built. It holds inputs, not outcomes, and is cut at each checkpoint |
| Send events through channels to retention shards, as first planned | Not built. Each event would take a second log, five more replicas and an acknowledgement in the region's entry, and an unavailable retention shard would grow every outbox |
| Keep them in the shard that decides them | Chosen. It adds no message and no log byte per event, and a sequence survives a failover since it is state. A split needs nothing, since shards are never deleted |

The price is heap and checkpoint size: up to 4 MiB per replica by default. Its effect on a full-size run was not isolated. Closed segments are immutable, so a snapshot shares them and a hash does not read them again.

## Ordering one item's moves

A counter per item would have changed every inventory, trade and message. Instead each shard has a Lamport clock. A channel batch carries its source's,
and the leader logs the greatest, if it is ahead, in the entry that applies the batch. With that step removed, `FeedTest` fails at a drop that sorts before its item's creation.

An item that a stall takes and passes on in one use would have two moves with one order, so the event reports the net move.

## Measurements

All on a 32-core machine that other work shared. The commands are in `experiments/feed`.

| | Result |
| --- | --- |
| Appending, with warm caches (`AppendCost.java`, load average 85) | 47 to 285 ns per event and replica. At 0.2 events per avatar and second, five replicas spend at most 0.015 µs per avatar-tick (extrapolated) |
| Retention of 4 MiB, with chats of 22 bytes and trades | 145,000 events |
| Following 6,000 bots that chat in every tick (`measure-throughput`, 10 CPUs, load average 25 to 40, steal 0.9%, one run) | 118,000 and 124,000 events a second in the two full windows, over two consumers in Node.js. Each shard's sequences were consecutive |
| Reading the backlog of 5,166,000 events | 206,000 a second with one consumer, and 366,000 with two |

The third consumer of that run got none of the six shards, since partitions are hashed. The bots' p99 latency was 0.6 to 1.3 s at the end, with 20 actions per avatar and second on those CPUs, so the run says nothing about latency.

## The show's cost

`measure-cost.mjs` makes one judged run of `field.json`, either with the defaults or with the show's settings, tickets for the fans, the consumer with PostgreSQL, and a cue every 30 s. Events are recorded in both.
Three clusters ran at once on an otherwise idle 32-CPU EPYC virtual machine, and then three more with the modes swapped. Each had 2,455 avatars, five nodes and two gateways on seven CPUs, and its bots on three.

| Round, seed | Mode | Servers' CPU seconds: all; 40 to 260 s | Consumer and database | Worst-window p99 | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1, 36100 | Show | 888; 453 | 14 | 114 ms | Void |
| 1, 36101 | Default | 857; 441 | | 103 ms | Void |
| 1, 36102 | Show | 883; 454 | 14 | 108 ms | Fail |
| 2, 36100 | Default | 783; 400 | | 105 ms | Void |
| 2, 36101 | Show | 816; 424 | 12 | 107 ms | Void |
| 2, 36102 | Default | 788; 407 | | 110 ms | Fail |

Within a round the show cost the servers 3.3 and 3.9% more, and 4.9 and 5.4% with its consumer and database. The rounds differ by more than that, since the first had 0.5% steal and the second none.
No run had a violation or a refusal, and each database had all 19,640 items and no gap. **None of the six met the latency goal**, with or without the show. In four the bots fell behind, probably since three CPUs are too few for 2,455 that all audit their views.

**With the show it passes** at 89a99115, at the same size with ten CPUs for the servers and six for the bots (seed 36202, 1% steal): a worst window of 81 ms, no violation, all 19,640 items in the database, and 836 + 12 CPU seconds.
The only other run of that setup, at e85291da (seed 36201), had 38% steal and was void, with a worst window of 1,077 ms.

A further run with the show, of 215 avatars on three CPUs of a busy shared machine, was void too, with 31 violations and a worst window of 347 ms.

An earlier version toggled the settings every 15 s under a steady load of 145 avatars on two shared CPUs, and gave +7%, from −2 to +19% in a pair.

## Tests that assumed no retention

`BoundedGrowthTest` and `AbusiveClientTest` require memory to level off within two to four minutes, and the default retention is ten. Both now set a shorter one, and keep their limits.
