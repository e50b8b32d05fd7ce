# The shared write-ahead log

## Problem

A node has about 20 replicas and one disk. A commit should cost one fsync, an idle shard must not keep old segments
alive, and recovery must tell a torn tail from corruption. Mistaking a torn tail for corruption would delete replicas on
every node after a power cut.

## Decisions

- **One frame in flight.** That is the group commit, and it makes the distinction exact: an intact frame after a damaged
  one proves that the damaged one had been fsynced. Frames start on 4 KiB boundaries, so a torn write cannot reach an
  earlier frame. Padding costs up to 4 KiB per fsync.
- **A checkpoint file is a replica's existence.** Creation, snapshot installation and compaction are one operation, and
  deletion is an unlink. The alternative, create and delete records in the log, has to be carried forward when segments
  are dropped.
- **`Storage` stores opaque bytes.** Framing and recovery are above it, so the simulators exercise the real formats.
- **A damaged replica is deleted, not truncated.** Truncation is a rollback, the one fault that can fork a shard when
  more than two nodes fail.
- **Checkpoints have their own thread**, so that a 5 MB write is never queued ahead of a commit.

## Recycling segments

`experiments/wal-recycling/RecyclingProbe.java` times a 60 KiB write with fdatasync through `FileStorage`, 136 times per
segment, alternating between new and recycled segments. The virtual machine was shared, with a load average of 12.

| Pair | New, p50 / p99 (ms) | Recycled, p50 / p99 (ms) |
| --- | --- | --- |
| 1 | 1.79 / 4.9 | 1.18 / 4.6 |
| 2 | 1.27 / 5.7 | 0.93 / 4.6 |
| 3 | 1.57 / 8.0 | 0.59 / 4.7 |
| 4 | 0.87 / 7.7 | 0.46 / 3.1 |
| 5 | 0.94 / 5.3 | 0.42 / 2.7 |

Recycling won every pair and stayed. While the log grows, no segment is free, so the next one is [filled with zeros](node-profile.md#the-fixed-cost) in advance.
