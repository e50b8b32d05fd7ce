package dev.throng.replication.log;

/** An entry for the state machine or, with {@code membership}, an encoded {@link Membership}. */
public record LogEntry(long term, boolean membership, byte[] payload) {
    /** Approximates an entry's cost beyond its payload, so that byte limits also bound the number of entries. */
    private static final int OVERHEAD_BYTES = 128;

    public int getSizeBytes() {
        return payload.length + OVERHEAD_BYTES;
    }
}
