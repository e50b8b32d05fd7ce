package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import java.util.Arrays;

/**
 * The part of the {@link Mirror} that views read for every entity, in flat arrays indexed by slot. These fit the processor's
 * cache, while an object per entity would cost a miss per entry.
 */
final class SlotTable {
    private static final int SAMPLE_GAP_SHIFT = 56;
    private static final int COORDINATE_BITS = 24;
    private static final int COORDINATE_MASK = (1 << COORDINATE_BITS) - 1;
    private static final long AVATAR = 1L << 48;
    private static final long PERFORMER = 1L << 49;

    /** The room for a cached entry, whose first byte is its length. Only a custom state makes one longer. */
    private static final int ENTRY_BYTES = 40;

    /** How many of the latest steps are kept. An overloaded gateway's views are this few versions behind. */
    static final int RECENT_STEP_COUNT = 8;

    /** Two values per slot: the low 32 bits of the version above its step; then the longest valid gap above a sample. */
    long[] encodings = new long[0];

    /** The steps of each slot's latest versions, at {@link #getRecentStepIndex}. One before a missing step is outdated. */
    int[] recentSteps = new int[0];

    Source[] sources = new Source[0];

    /** The list entries and interests that keep the entity, and its slot, in the mirror. */
    int[] referenceCounts = new int[0];

    private long[] positions = new long[0];

    /** The identifier and snapshot by which the latest version enters a list, and the version that each encodes. */
    private byte[] entries = new byte[0];

    private int[] entryVersions = new int[0];

    static int getVersionBits(long firstEncoding) {
        return (int) (firstEncoding >> Integer.SIZE);
    }

    /** Returns how many versions a client may be behind for {@code sample} to bring it up to date. */
    static int getMaxGap(long sample) {
        return (int) (sample >>> SAMPLE_GAP_SHIFT);
    }

    static int getRecentStepIndex(int slot, int versionBits) {
        return slot * RECENT_STEP_COUNT + (versionBits & (RECENT_STEP_COUNT - 1));
    }

    void grow(int capacity) {
        recentSteps = Arrays.copyOf(recentSteps, RECENT_STEP_COUNT * capacity);
        encodings = Arrays.copyOf(encodings, 2 * capacity);
        sources = Arrays.copyOf(sources, capacity);
        referenceCounts = Arrays.copyOf(referenceCounts, capacity);
        positions = Arrays.copyOf(positions, capacity);
        entries = Arrays.copyOf(entries, ENTRY_BYTES * capacity);
        entryVersions = Arrays.copyOf(entryVersions, capacity);
    }

    void clearSlot(int slot, Source source) {
        sources[slot] = source;
        encodings[2 * slot] = 0;
        entries[slot * ENTRY_BYTES] = 0;
    }

    /** Stores the latest version. {@code step} is {@link EntryEncoding#NO_STEP} if the version has more to it. */
    void setVersion(int slot, EntityRecord head, int step, long sample, int maxSampleGap) {
        recentSteps[getRecentStepIndex(slot, (int) head.version)] = step;
        encodings[2 * slot] = head.version << Integer.SIZE | Integer.toUnsignedLong(step);
        encodings[2 * slot + 1] = (long) maxSampleGap << SAMPLE_GAP_SHIFT | sample;
        positions[slot] = head.x
                | (long) head.y << COORDINATE_BITS
                | (Ids.isAvatar(head.id) ? AVATAR : 0)
                | (head.performer ? PERFORMER : 0);
    }

    int getVersionBits(int slot) {
        return getVersionBits(encodings[2 * slot]);
    }

    int getX(int slot) {
        return (int) positions[slot] & COORDINATE_MASK;
    }

    int getY(int slot) {
        return (int) (positions[slot] >> COORDINATE_BITS) & COORDINATE_MASK;
    }

    boolean isAvatar(int slot) {
        return (positions[slot] & AVATAR) != 0;
    }

    boolean isPerformer(int slot) {
        return (positions[slot] & PERFORMER) != 0;
    }

    /** Writes the cached entry of the latest version, and returns false if there is none. */
    boolean writeCachedEntry(int slot, ByteWriter writer) {
        int length = entries[slot * ENTRY_BYTES];
        if (length == 0 || entryVersions[slot] != getVersionBits(slot)) {
            return false;
        }
        writer.writeRaw(entries, slot * ENTRY_BYTES + 1, length);
        return true;
    }

    /** Caches the entry that {@code writer} holds from {@code offset} on, if it fits. */
    void cacheEntry(int slot, ByteWriter writer, int offset) {
        int length = writer.size() - offset;
        if (length < ENTRY_BYTES) {
            entries[slot * ENTRY_BYTES] = (byte) length;
            System.arraycopy(writer.array(), offset, entries, slot * ENTRY_BYTES + 1, length);
            entryVersions[slot] = getVersionBits(slot);
        }
    }
}
