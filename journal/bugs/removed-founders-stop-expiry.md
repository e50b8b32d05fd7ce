# Avatars never expired after a scale-down and a full restart

Found by the operations tester and the world tester, both models. With five of ten founders decommissioned and the rest restarted, an avatar without a client was still present after 1,020 s.

## Cause and fix

Removals lived only in gossip. Each start added all founders as active, and `SessionRenewal` took the missing ones for the other side of a partition.

- Each node stores its peers and their removals in `peers.json`. A removal returns as a suspicion with its sequence number, so one copy overrides the founders of every other node, and a reused identifier refutes it.
- That does not help a cluster whose removals predate the file, or nodes that were lost without one. So while every shard is available, a missing node that is no shard's member
  counts for at most 15 minutes, and not at all if it has not run since the full restart.

## Tests and cost

`SessionRenewalTest.givesUpOnNodesThatNoShardNeeds`, `PeerStoreTest`, `GossipTest.storedRemovalSpreadsAfterFullRestartUntilItsIdentifierIsReused`, and the restart at the end of `DecommissionTest`.
The file is rewritten, with two fsyncs off the world thread, when a peer restarts or is removed. Founders that an earlier build removed are listed as unreachable, as before.
