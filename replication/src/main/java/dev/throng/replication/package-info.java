/** Replicated shards, write-ahead log, snapshots and channels. */
package dev.throng.replication;
