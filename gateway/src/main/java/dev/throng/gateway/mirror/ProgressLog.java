package dev.throng.gateway.mirror;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;

/** A ring of the regions whose {@link RegionMirror#progress} has changed, so that a reader examines only those. The mirror's thread writes. */
public final class ProgressLog {
    private static final int CAPACITY = 256;

    private final AtomicReferenceArray<RegionMirror> regions = new AtomicReferenceArray<>(CAPACITY);
    private final AtomicLong count = new AtomicLong();

    /** Returns the number of changes so far. */
    public long getCount() {
        return count.get();
    }

    /** Visits the changes from {@code fromCount} up to {@code toCount}, and returns false if the ring may have lacked one. */
    public boolean tryVisitRegions(long fromCount, long toCount, Consumer<RegionMirror> visitor) {
        if (fromCount < 0 || toCount - fromCount >= CAPACITY) {
            return false;
        }
        for (long index = fromCount; index < toCount; index++) {
            visitor.accept(regions.get((int) (index % CAPACITY)));
        }
        return getCount() - fromCount < CAPACITY;
    }

    void appendRegion(RegionMirror region) {
        regions.set((int) (getCount() % CAPACITY), region);
        count.incrementAndGet();
    }
}
