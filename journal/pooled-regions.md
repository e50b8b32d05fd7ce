# A pool of spare regions

## Problem

The design created a Raft group for each split, and retired it after a merge with a seal and a tombstone. Creation needs a committed definition, five
replicas and an election, all on the critical path of a surge. Retirement needs every sender to readdress what its channel still holds, and tombstones
must expire without letting a late message through. Neither was built, so there are no figures for it.

## Decision

Regions are never destroyed. Each node leads at least two spare regions, which have no area and write nothing. A split claims spares in one round
trip and assigns their areas by a channel message. A merged child hands its avatars back and is spare again.

Channels then never end, so a late message meets a live region, which forwards it like any other. The first home shard defines new regions off the
critical path, when a node has fewer than two spares.

## Costs

- An idle region costs a few bytes in each batch of heartbeats. An idle node sends under 10 kB/s in all.
- A node's regions grow to its worst moment and stay, up to 63. A node without a spare takes no part of a split.
- A region's identifier does not name one assignment. An advertisement therefore carries the parent, and a descent of the tree stops at a mismatch.
- A claim is soft state, so two parents can assign one spare. The second gets its area back.

All of a node's regions share one replica set, its next four neighbours on a ring. That keeps replication to eight peers a node at any cluster size.
The price is that only those four can take over at a failure; they then split.
