package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.VOICE_RETENTION_NS;

import org.jspecify.annotations.Nullable;

/**
 * One group's latest voice frames on a gateway, numbered in order of arrival. The cluster thread appends each frame once, and every
 * listener reads from its own sequence number when its session thread sends it a view frame.
 */
final class VoiceLog {
    /** {@code local} is whether the speaker's session is on this gateway. */
    record Entry(long sequence, VoiceFrame frame, boolean local, long receivedNs) {}

    /** Holds {@link GatewayTiming#VOICE_RETENTION_NS} of a full group at 20 frames a second. */
    private static final int MAX_CAPACITY = 1024;

    private static final @Nullable Entry[] NO_ENTRIES = new Entry[1];
    private static final int MIN_CAPACITY = 32;

    /** A ring whose length is a power of two. Entries are immutable, so a reader needs only to check their sequence numbers. */
    private volatile @Nullable Entry[] entries = NO_ENTRIES;

    private volatile long endSequence;

    /** Returns the sequence number of the next frame. Any thread may call it. */
    long getEndSequence() {
        return endSequence;
    }

    /** Returns null if the frame is no longer retained. Any thread may call it. */
    @Nullable
    Entry findEntry(long sequence) {
        @Nullable Entry[] ring = entries;
        Entry entry = ring[(int) sequence & (ring.length - 1)];
        return entry != null && entry.sequence == sequence ? entry : null;
    }

    /** Returns the sequence number of the first retained frame that arrived at or after {@code timeNs}, or the end. */
    long findSequenceSince(long timeNs) {
        long sequence = endSequence;
        while (findEntry(sequence - 1) instanceof Entry previous && previous.receivedNs >= timeNs) {
            sequence--;
        }
        return sequence;
    }

    void addFrame(VoiceFrame frame, boolean local, long nowNs) {
        long sequence = endSequence;
        int capacity = entries.length;
        if (capacity < MIN_CAPACITY
                || (capacity < MAX_CAPACITY
                        && findEntry(sequence - capacity) instanceof Entry oldest
                        && nowNs - oldest.receivedNs < VOICE_RETENTION_NS)) {
            growRing(Math.max(MIN_CAPACITY, 2 * capacity));
        }
        entries[(int) sequence & (entries.length - 1)] = new Entry(sequence, frame, local, nowNs);
        endSequence = sequence + 1;
    }

    /** Releases the frames of a group that has become silent, and returns whether none is retained. */
    boolean tryReleaseFrames(long nowNs) {
        if (findEntry(endSequence - 1) instanceof Entry newest && nowNs - newest.receivedNs < VOICE_RETENTION_NS) {
            return false;
        }
        if (entries.length >= MIN_CAPACITY) {
            entries = NO_ENTRIES;
        }
        return true;
    }

    private void growRing(int capacity) {
        @Nullable Entry[] grown = new Entry[capacity];
        for (Entry entry : entries) {
            if (entry != null) {
                grown[(int) entry.sequence & (capacity - 1)] = entry;
            }
        }
        entries = grown;
    }
}
