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

## The disk format, version 2

| File | Content |
| --- | --- |
| `NNNNNNNNNN.wal` | A segment of about 8 MiB: two sync marks, then frames, all at multiples of 4,096 bytes |
| `NNNNNNNNNN.newest` | Empty. It names the newest segment, and is durable before any record of that segment is acknowledged |
| `NNNNNNNNNN.checkpoint` | That shard's term, snapshot and later entries, replaced by rename. A replica exists if this file does |
| `NNNNNNNNNN.spare` | A deleted or zero-filled segment that awaits use, since overwriting costs less than appending |
| `wal.lock` | The directory lock, and the end of the last fsynced write, for emulating a power cut |

A frame holds the records of all shards that arrived during the previous fsync. After an fsync of 4 ms or more, a tick's first write waits 2.5 ms for the other leaders' entries.
Each record has a log sequence number (LSN) and the `RecordCodec` encoding: `02 82 01 06` is tag 2 (term), shard 65 and term 3, as zigzag varints. Headers are big-endian.
Entries and snapshots have the [world's format](../docs/formats.md).

| Offset | Frame field | Checkpoint field |
| --- | --- | --- |
| 0 | Magic `THWL` | Magic `THCP` |
| 4 | CRC-32C of bytes 8 to 51 | CRC-32C of the rest of the file |
| 8 | Format version, 2 | Format version, 2 |
| 12 | Segment number | Shard identifier |
| 16 | | Metadata: LSN, term, membership, entries, chunk lengths. The snapshot's chunks follow |
| 20 | The segment's random salt | |
| 28 | LSN of the first record | |
| 36 | Oldest LSN that any replica needs | |
| 44 | Payload length | |
| 48 | CRC-32C of the payload, which starts at 52 | |

A sync mark is a frame without records, whose LSN says how far the log is fsynced. The older mark is overwritten between each fsync and its acknowledgements, and the next fsync makes that durable.
Version 1 of both files is still read; it has no sync marks, `.newest` file or shard identifier.

A replica takes a checkpoint after a random 80 to 100% of 1,200 records or 16 MiB of entries, or when it needs a segment older than the newest eight. A segment is deleted once no replica needs it.

| Found | Result |
| --- | --- |
| A damaged last frame that no sync mark covers | Dropped as a torn write. If it was corruption, the restart rule covers it as a rollback |
| Other damage at the log's end, or a newest segment that is missing, truncated or without either mark | All of the node's replicas are rebuilt from their peers |
| A damaged earlier frame, or a missing earlier segment | Each replica with an older checkpoint is rebuilt |
| A damaged or misnamed checkpoint, or one that the log does not continue | That replica is rebuilt |
| One damaged sync mark, or no `.newest` file | Nothing is lost |
| A read that fails three times, a later format version, or a locked directory | The node names the file, changes nothing and does not start, since the storage may return. If the file stays unreadable, move it away while the other nodes serve every shard |
| A failed write or fsync, or a full disk | The node stops, and names the directory and the cause. Linux then marks the pages clean, so every start copies and fsyncs the newest segment before reading it |

A network batch starts with its version byte, 2. One of another version is dropped, logged and counted.
