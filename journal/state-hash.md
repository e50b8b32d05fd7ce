# What the state hash covers

## Problem

A region hashed a chosen list of fields, which lacked inventories and trades. A home shard hashed four sizes. Replicas could
disagree on who owns an item without any report. This was found by reading the code.

## Decision

The hash is computed from the snapshot encoding, so a new field is covered as soon as it is stored. Channels are included.

- A region encodes all its entities at every 20th entry. Nearly every avatar changes in every tick, so an incremental hash would
  encode 20 times as much. That holds only for the fields in an avatar's row. The hash of the others, rosters above all, is cached until the table hands
  the avatar out for a change, so a region too notices their corruption only then. On a node with 24,000 avatars, hashing fell from 6% of 17.6 ms per tick to 3% of 12.7 ms.
- A home shard has no bound on its size, and an entry touches few values. Each table keeps the sum of its values' hashes. A sum does not
  depend on iteration order, which differs between a replica that replayed the log and one that read a snapshot.
- Each value's hash is a CRC-32C, for which processors have an instruction, mixed so that changes to two values do not cancel.

A home shard notices memory corruption in a stored value only when that value is next replaced or read from a snapshot.
Entries of format 2 store the old partial hash, so that function remains for their replay.

`StateHashTest` changes each byte of each shard's snapshot in turn, and requires a report whenever the result is another valid state.

## The exact rules in 0.4.0

Replicas compare state hashes at every 20th entry, which is once a second in a ticking region, or at every 400th while commits take longer than a tick.
The hash covers everything in a snapshot but the retained frames. A home shard updates its hash with each change. A region keeps the fields that every tick uses in one array, and hashes an entity's other fields again only after an access.
