package dev.throng.replication;

/**
 * The sizes that bound a host's disk and memory.
 *
 * @param segmentBytes the size at which the write-ahead log starts a new segment
 * @param retainedLogBytes the applied entries that a replica keeps in memory for lagging followers
 * @param messageBytes the size at which an append or a snapshot part takes no further entry or chunk
 */
public record ReplicationLimits(int segmentBytes, int retainedLogBytes, int messageBytes) {
    public static final ReplicationLimits DEFAULT = new ReplicationLimits(8 << 20, 2 << 20, 256 << 10);

    /** For simulators: many disks fit in one heap, and checkpoints and snapshot transfers are frequent. */
    public static final ReplicationLimits SMALL = new ReplicationLimits(256 << 10, 64 << 10, 16 << 10);
}
