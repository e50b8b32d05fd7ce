/** Replicated shards: Raft, the shared write-ahead log and snapshots. */
package dev.throng.replication;
