# Settings that change while the cluster runs

## Problem

Every limit was a constant or a server's option. A studio needs to close a stage or change a rate during a show, and replicas must switch at one log position, or they diverge.

## Options

None but the last was built, so there are no figures to compare.

| Option | Why not |
| --- | --- |
| ZooKeeper holds them | The world runs on without ZooKeeper, and a backup does not contain it |
| The owner sends each version over the channels | It would need a channel to each of hundreds of regions, and a list of them. A shard that is created later would be missed |
| Gossip only the version, and fetch the values | One more request with retries, to save at most about 100 kB a few times a day |
| **A home shard commits, gossip floods the whole value, and each leader commits it again** | |

A leader compares two numbers: the directory's version and its shard's. That one comparison covers idle shards, new shards and new leaders. The reverse
comparison advertises a shard's stored version, which covers a restart of the whole cluster without any file or special start-up step.

## What the first sketch got wrong

- **Adoption as an ordinary command, at the end of its entry.** A new region's first entry can also install avatars and apply their steps, which would have run for one tick without any access area.
  The switch now comes first in its entry.
- **Shards switch at different times,** so a handoff could take an avatar back to older settings. A channel batch now names its source's version, and a leader that has not heard of it drops the batch.
  The price is a resend after 200 ms, if a batch overtakes the flood. With a change every second, the seed of the `RECOVERY` workload in `SettingsTest` kept every deadline.
- **A retry could not tell its own success from a rival's.** Comparing values fails once a further change follows. Each version now carries the identifiers of the last 64 changes, and an identifier is a hash of the request.
- **`PUT` with defaults for omitted fields** would let a one-line file delete every access area. It is a `PATCH`.
