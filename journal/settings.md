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

## How a change spreads in 0.4.0

1. The first home shard commits the new version. Reads go through its log too, so they are never outdated.
2. Gossip floods it to every node and gateway. After a restart of the whole cluster, each shard's leader advertises the version that it has stored.
3. Each shard's leader puts it first into its next entry, so all replicas switch at one log position. An idle shard writes an entry for it, and a new shard starts with it.

Shards switch within about a tick of each other. A shard takes no message from a shard with newer settings before it has switched,
so an avatar never returns to older ones. The statistic `settingsVersion` is the oldest version among the shards that a node leads.
