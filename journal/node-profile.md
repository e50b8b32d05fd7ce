# Where a node's time goes

## Problem

On the full field, a tick took 5.7 ms to commit (p99 13 ms) and 5.3 ms more to reach the gateways (p99 19 ms). The goals are 2 to 3 ms of fixed CPU time per node and tick,
and 3 µs per avatar and tick over all five replicas. Neither has been shown.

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
| `-XX:-ZProactive` | Not adopted. On its own machine a node ran a proactive collection of 120 ms every 7 to 8 s, but a run of 80 s cannot show that the heap stays bounded without them |
| `TCP_QUICKACK=0` before each read of a peer | Not built. It could save part of the 9%, but changes the sender's round-trip estimate, so it needs a test between machines |
| The clients' direct TLS path for peers | Not built. Netty's handler itself has 1 to 3% of the samples |
