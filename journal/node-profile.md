# Where a node's time goes

## Problem

On the full field, a tick took 5.7 ms to commit (p99 13 ms) and 5.3 ms more to reach the gateways (p99 19 ms). The goals are 2 to 3 ms of fixed CPU time per node and tick,
and 3 µs per avatar and tick over all five replicas. The second is met, at 1.9 µs. The first is not: the fixed cost is about 5 ms, and 7 ms on a busy host.

## Profiles

One run had 5 nodes with C2, one gateway, TLS and about 900 avatars, with the bots on the same four CPUs of a shared machine. The world thread took 3.6 ms per tick on the busiest node
and 2.3 to 2.5 ms on the others, and the log thread 0.4 to 0.5 ms. C2 still took 0.6 to 1.9 ms per tick a minute after the start, so short runs overstate a node's cost.

A profile of one node on its own machine has only 135 samples of the world thread:

| Work | Share |
| --- | --- |
| Applying followers' entries, state hashes included | 20% |
| `recv` | 14%, of which 9 points send TCP acknowledgements |
| `epoll_wait` | 13% |
| Encrypting and sending | 12% |
| Decrypting and dispatching | 12% |
| Applying the leader's entry | 7% |
| Planners | 5% |

Half of the time is therefore a cost per message. Peer connections are one-way, so no reply carries their acknowledgements.

## Options

| Option | Result |
| --- | --- |
| An avatar keeps its roster's encoding for hashes and snapshots | Hashing had 91 of 3239 world samples before and 70 of 3543 after, in one run each; the second also had `-XX:-ZProactive`. The thread's total did not fall (2.4 to 3.7 ms per tick). Removed again, since it cost one array per avatar for no measured gain |
| `-XX:-ZProactive` | On its own machine a node ran a proactive collection of 120 ms every 7 to 8 s. [Adopted later](jvm-options.md#each-option-measured-again) |
| `TCP_QUICKACK=0` before each read of a peer | Not built. It could save part of the 9%, but changes the sender's round-trip estimate, so it needs a test between machines |
| The clients' direct TLS path for peers | Netty's handler itself has 1 to 3% of the samples. Built later, without a gain; see below |

## Flat rows

`experiments/node-load` loads real node processes without bots or views. All figures below are from a shared machine: 5 nodes and the load on 5 CPUs, TLS, 5 synthetic gateways, and the CPU time of all a node's threads, kernel included,
15 to 60 s after the last login. The machine's speed varied by a factor of 1.8 within an hour, so each comparison is between nodes of one cluster.

With 24,000 dancers a node took 17.6 ms per tick: 44% for applying entries, 11% for ZGC's workers, 7% for planners and 6% for state hashes. A tick passed over each avatar's 232-byte object six times, after a hash map lookup. Now:

- The fields that a tick uses are an 80-byte row in one array per region (`EntityRow`). An avatar that only moves is never loaded as an object. An offline avatar has an array of its own, so the rules exist once.
- The index from identifier to row holds only offsets, is at most a third full, and is prefetched with the rows. With Agrona's `Long2LongHashMap` in its place, lookups were 17% of the world thread; now they are 6%.
- The [state hash](state-hash.md) encodes an avatar's other fields only after an access.
- The frame encoder caches each row's slot, instead of predicting the inputs' order. Frames and snapshots keep their pinned digests.

Three clusters of each size mixed old (3dac82e) and new nodes, in alternating positions. The new nodes also had the zero-filled segments and the [new JVM options](jvm-options.md#each-option-measured-again).

| ms per node and tick | Old | New |
| --- | --- | --- |
| 24,000 avatars, all threads | 28.6 to 34.2 | 15.8 to 18.5 |
| The world thread alone | 22.9 to 26.9 | 12.8 to 14.4 |
| 1,800 avatars, all threads | 8.1 to 9.8 | 7.5 to 8.4 |
| The slope between the two, per avatar over five replicas | 4.9 µs | 1.9 µs |
| Extrapolated to no avatar | 7.4 | 7.3 |

`ApplyBenchmark` isolates the rows and the encoder: 357 to 402 ns per avatar and replica before, and 183 to 301 ns after, with the former JVM options. Without the trap limits it takes 138 to 236 ns, and without the inlining limits too, 87 to 137 ns.
The roofline is about 15 ns, for reading 150 bytes per avatar in sequence. The first access to a row is still a fifth of the profile despite the prefetch, probably because ZGC's heap has 4 KiB pages here.

## The fixed cost

A tick has about 13 wake-ups of the world thread, 16 sends, 20 receives and 2 or 3 fsyncs. With 1,800 avatars, the world's own code is 46% of that thread, the kernel 23%, BoringSSL 7%, and Netty and the links the rest.
No method stands out, so the likely cause is that each wake-up starts with cold caches. The kernel's part and the log thread alone are about 1.4 ms, which is the roofline of this message pattern here.
The compilers still take 0.8 ms a minute after the start, and ZGC's director, which wakes 100 times a second, 0.2 ms.

| Option | Result |
| --- | --- |
| Zero-filled segments while the log grows | Kept. In a C probe, 8 KiB and an fsync take 270 µs of CPU and 0.78 ms when appended, and 180 µs and 0.48 ms when overwritten. The log thread fell from 0.85–1.02 to 0.65–0.82 ms per tick. Recycled segments already had this gain |
| `O_DIRECT` | 170 instead of 180 µs in the probe. Not built |
| A leader's own entry waits up to 1 ms to share an fsync, and outdated timers are cancelled (`shared-fsync.patch`) | 7% fewer fsyncs, and 0.1 ms less on the log thread. Not worth a delay in the commit path |
| The clients' direct TLS path for peers (`direct-peer-tls.patch`) | World thread 3.84 against 3.88 ms, and 4.23 against 4.27 with the positions swapped. The estimate from the profile had been 8%. Not kept |
| Prefetching the avatars' objects before the leaves are measured | 6.5 and 7.0% of the world thread, against 7.1 and 6.6%. Not kept |
| Keeping each peer's replication buffer over a heartbeat | It changed the order in which batches leave, and one seed's repartition moves rose to 5.125%, above the limit. A pool keeps the buffers and the order |

While 240 avatars a second log in, a home shard commits every 10 ms, which triples the log thread's time on its five nodes.
