package dev.throng.replication.log;

import java.util.List;

/** A shard's committed state up to the entry at {@code index}. Index 0 is the initial state, which has no chunks. */
public record Snapshot(long index, long term, Membership membership, List<byte[]> chunks) {
    public Snapshot withChunks(List<byte[]> otherChunks) {
        return new Snapshot(index, term, membership, otherChunks);
    }
}
