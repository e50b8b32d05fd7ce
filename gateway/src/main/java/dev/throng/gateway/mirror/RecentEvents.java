package dev.throng.gateway.mirror;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A ring of the latest steps with events that other clients see. A head names one by its number, which saves each view the search
 * through the retained frames. The mirror's thread writes, and any thread reads.
 */
public final class RecentEvents {
    /**
     * @param stepField as in {@link Heads#getStepField}
     * @param eventFields the result of {@link EventCodes#encodeSharedEvents}
     * @param frameBytes has all events of the version, private ones too, from {@code eventsOffset} on
     */
    public record Entry(
            int number, int step, long stepField, long[] eventFields, byte[] frameBytes, int eventsOffset) {}

    static final int NO_NUMBER = 0;
    static final int NUMBER_BITS = 30;

    /** Ten ticks of 60,000 watched avatars who each act every four seconds. */
    static final int CAPACITY = 8_192;

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(CAPACITY);
    private int latestNumber = NO_NUMBER;
    private int sweptNumber = NO_NUMBER;

    /** Returns null if the entry has been overwritten, or {@code number} names none. */
    public @Nullable Entry findEntry(int number) {
        Entry entry = entries.getAcquire(number % CAPACITY);
        return entry != null && entry.number == number ? entry : null;
    }

    /** Removes the entries that the previous call found, so that a quiet world retains none. */
    void removeOldEntries() {
        int newCount = Math.floorMod(latestNumber - sweptNumber, 1 << NUMBER_BITS);
        for (int age = newCount; age < CAPACITY; age++) {
            entries.setRelease(Math.floorMod(latestNumber - age, CAPACITY), null);
        }
        sweptNumber = latestNumber;
    }

    /** Returns the new entry's number. */
    int addEntry(int step, long stepField, long[] eventFields, byte[] frameBytes, int eventsOffset) {
        latestNumber = latestNumber % ((1 << NUMBER_BITS) - 1) + 1;
        entries.setRelease(
                latestNumber % CAPACITY,
                new Entry(latestNumber, step, stepField, eventFields, frameBytes, eventsOffset));
        return latestNumber;
    }
}
