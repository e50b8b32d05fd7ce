# What a node does when, within a tick

## Problem

Everything between a tick and the write of its last frame adds to the latency. The world thread did other work there, or at a random phase:

| Work | When it ran | Cost |
| --- | --- | --- |
| The state hash | Before every 20th proposal, and again before the leader applied it | About 1.5 µs per avatar each time, from a profile |
| Planners and the advertiser | Between a proposal and its write to the sockets | 5% of the thread on a full field |
| Followers' entries | 135 ms after the commit was known, so about 13 ms before a tick, all regions at once | Up to twelve entries of over 1 ms each |
| Heartbeats and status requests | At any phase | One more message per busy follower and tick |
| A home snapshot | On a heartbeat | 140 ms for 230,000 stored avatars |

## Design

This work now runs from 15 to 38 ms after the tick, once the node's regions have committed (`BackgroundWindow`). A follower applies about 8 KiB of entries, then returns to its sockets.
The leader hashes in the window and sends the result with its next entry, since nothing else changes the state; it no longer checks its own hash. Other threads were rejected, because they would need locks or copies of the state.

A home shard already encoded each value for its hash. It now keeps only that encoding, in copy-on-write buckets of about 48 values, and a snapshot is the list of buckets. Each lookup decodes.

## Each change's gain

All figures are from a shared 32-core machine at load averages of 35 to 85. Clusters had 5 nodes, 2 gateways, TLS and 1,800 avatars in two regions. CPU time is the world thread's, in ms per tick.

| Change | Before | After | Conclusion |
| --- | --- | --- | --- |
| The window, and polls only for replicas with an event; runs in the order before, after, after, before | Proposal delay p99 10.1 and 6.0 ms, commit p99 24.5 and 17.5 ms; follower CPU 2.5 and 2.7 | 5.6 and 5.8 ms, 16.0 and 15.1 ms; CPU 2.9 and 2.8 | A shorter tail, but within this machine's noise. No CPU gain, and perhaps a loss of 4 to 18% |
| Encoded home tables; 230,000 avatars, three alternate runs | Snapshot 131 to 143 ms, heap 178 MB, insertion 2.3 µs | 1.4 to 1.9 ms (the first 5 ms), 16 MB, 2.6 µs | Kept |
| Shared empty event and trade lists, and the group identifier inside the avatar; old and new nodes in one cluster, twice | Leader CPU 3.59 and 3.79, follower 2.49 and 2.71 | 3.38 and 3.73; 2.49 and 2.63 | 0 to 6% |
| Checkpoints: the checksum on the checkpoint thread, and an fsync per 512 KiB | | | Not measured |

The largest gain came from the [JVM options](jvm-options.md).

## Not built

| Idea | Why |
| --- | --- |
| Zero-filled log segments | 500 alternate writes of 16 KiB: p50 0.9 and p99 8.0 ms when appending, 1.0 and 6.6 ms when overwriting |
| One fsync for all entries of a tick | On a full field the median fsync takes 1.0 ms, and the median transit from a gateway 2.0 ms. Waiting for the last leader's entry would probably cost more than a second fsync |
| Sleeping between socket reads | It would delay each hop of a home shard's commit, and distort the gateways' clock estimates |
| The clients' direct TLS path for peers | An estimated 7% of the world thread; it would first need handshakes on another thread |

Restoring a snapshot still decodes it in one step on the world thread, and a region's snapshot still encodes its avatars there.
