package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One client's {@link Observation}s. The fields that every update needs lie in one array, which a frame reads in
 * order; an object per entity would cost a cache miss per update. See journal/bot-cost.md.
 */
final class ObservationTable {
    /** An entity's attachment. All clients share the instances, so reading one is a cache hit. */
    record Slot(int index) {}

    static final int FIRST_TIER = 1;

    static final int FIRST_TIER_AVATAR = 2;
    static final int MARKED_STALE = 4;

    private static final Slot[] SHARED_SLOTS =
            IntStream.range(0, 2_048).mapToObj(Slot::new).toArray(Slot[]::new);
    private static final int VERSION = 0;
    private static final int FINGERPRINT_AND_FLAGS = 1;
    private static final int UPDATED_US = 2;
    private static final int FIELD_COUNT = 3;
    private static final int FLAG_SHIFT = SharedEntity.FINGERPRINT_BITS;
    private static final long FINGERPRINT_MASK = (1L << FLAG_SHIFT) - 1;

    private static final long REGULAR_UPDATE_MASK = (long) FIRST_TIER << FLAG_SHIFT | SharedEntity.OWNER_BITS;

    private final IntArrayList freeIndexes = new IntArrayList();
    private @Nullable Observation[] observations = new Observation[16];
    private long[][] recentVersions = new long[observations.length][];
    private long[] fields = new long[observations.length * FIELD_COUNT];
    private int endIndex;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    /** Loads what the next version of the first entity needs, which is normally the own avatar. */
    long prefetchOwnAvatar() {
        return endIndex == 0
                ? 0
                : SharedEntity.getRecentVersion(recentVersions[0], getVersion(0) + 1)
                        + (observations[0] instanceof Observation own ? own.entity.id : 0);
    }

    /** Returns the index after the last one that was ever used. An unused index has no flag. */
    int getEndIndex() {
        return endIndex;
    }

    Slot add(SharedEntity entity, boolean firstTier) {
        int index = freeIndexes.isEmpty() ? endIndex++ : freeIndexes.removeAt(freeIndexes.size() - 1);
        if (index == observations.length) {
            observations = Arrays.copyOf(observations, index + index / 2);
            recentVersions = Arrays.copyOf(recentVersions, observations.length);
            fields = Arrays.copyOf(fields, observations.length * FIELD_COUNT);
        }
        observations[index] = new Observation(this, index, entity);
        recentVersions[index] = entity.recentVersions;
        setFlag(index, FIRST_TIER, firstTier);
        return index < SHARED_SLOTS.length ? SHARED_SLOTS[index] : new Slot(index);
    }

    void remove(int index) {
        observations[index] = null;
        fields[index * FIELD_COUNT + FINGERPRINT_AND_FLAGS] = 0;
        freeIndexes.addInt(index);
    }

    Observation get(int index) {
        return Objects.requireNonNull(observations[index]);
    }

    void forEachFirstTierAvatar(Consumer<Observation> consumer) {
        for (int index = 0; index < endIndex; index++) {
            if (hasFlag(index, FIRST_TIER_AVATAR)) {
                consumer.accept(get(index));
            }
        }
    }

    /** Reads each cache line of the fields in a short loop, so that the misses overlap. */
    void prefetchFields() {
        long checksum = 0;
        for (int offset = 0, endOffset = endIndex * FIELD_COUNT; offset < endOffset; offset += Long.BYTES) {
            checksum += fields[offset];
        }
        prefetchChecksum = checksum;
    }

    /** Loads what the versions at the first {@code count} of {@code indexes} are compared with, so that the misses overlap. */
    void prefetchComparisons(int[] indexes, int count) {
        long checksum = 0;
        for (int position = 0; position < count; position++) {
            int index = indexes[position];
            checksum += SharedEntity.getRecentVersion(recentVersions[index], getVersion(index));
        }
        prefetchChecksum = checksum;
    }

    /** Loads what the staleness checks of the whole first tier read, so that the cache misses overlap. */
    void prefetchSubjects() {
        long checksum = 0;
        for (int index = 0; index < endIndex; index++) {
            Session subject = hasFlag(index, FIRST_TIER_AVATAR) ? get(index).entity.session : null;
            checksum += subject == null ? 0 : subject.findSupersededTimeUs(getVersion(index));
        }
        prefetchChecksum = checksum;
    }

    /** Returns {@link SharedEntity#recentVersions} without loading the observation and the entity. */
    long[] getRecentVersions(int index) {
        return recentVersions[index];
    }

    long getVersion(int index) {
        return fields[index * FIELD_COUNT + VERSION];
    }

    /** Returns 0 before the first {@link #setVersion}. */
    long getFingerprint(int index) {
        return fields[index * FIELD_COUNT + FINGERPRINT_AND_FLAGS] & FINGERPRINT_MASK;
    }

    long getUpdatedUs(int index) {
        return fields[index * FIELD_COUNT + UPDATED_US];
    }

    void setVersion(int index, long version, long fingerprint, long updatedUs) {
        int offset = index * FIELD_COUNT;
        fields[offset + VERSION] = version;
        fields[offset + FINGERPRINT_AND_FLAGS] =
                (fields[offset + FINGERPRINT_AND_FLAGS] & ~FINGERPRINT_MASK) | fingerprint;
        fields[offset + UPDATED_US] = updatedUs;
    }

    /** Stores a regular update: the next version of a first-tier entity, from the same owner. Returns false for any other. */
    boolean tryAdvanceVersion(int index, long version, long fingerprint, long updatedUs) {
        long[] words = fields;
        int offset = index * FIELD_COUNT;
        long previous = words[offset + FINGERPRINT_AND_FLAGS];
        long expected = fingerprint | ((long) FIRST_TIER << FLAG_SHIFT);
        if (words[offset + VERSION] != version - 1 || ((previous ^ expected) & REGULAR_UPDATE_MASK) != 0) {
            return false;
        }
        words[offset + VERSION] = version;
        words[offset + FINGERPRINT_AND_FLAGS] = (previous & ~FINGERPRINT_MASK) | fingerprint;
        words[offset + UPDATED_US] = updatedUs;
        return true;
    }

    /** As {@link #tryAdvanceVersion}, for any later version of a second-tier entity whose previous update is not overdue. */
    boolean tryAdvanceSample(int index, long version, long fingerprint, long updatedUs) {
        boolean regular = getVersion(index) < version
                && ((fields[index * FIELD_COUNT + FINGERPRINT_AND_FLAGS] ^ fingerprint) & REGULAR_UPDATE_MASK) == 0
                && updatedUs - getUpdatedUs(index) <= DeadlineKind.MAX_SECOND_TIER_AGE_US;
        if (regular) {
            setVersion(index, version, fingerprint, updatedUs);
        }
        return regular;
    }

    boolean hasFlag(int index, int flag) {
        return (fields[index * FIELD_COUNT + FINGERPRINT_AND_FLAGS] & (long) flag << FLAG_SHIFT) != 0;
    }

    void setFlag(int index, int flag, boolean value) {
        int offset = index * FIELD_COUNT + FINGERPRINT_AND_FLAGS;
        long bit = (long) flag << FLAG_SHIFT;
        fields[offset] = value ? fields[offset] | bit : fields[offset] & ~bit;
    }
}
