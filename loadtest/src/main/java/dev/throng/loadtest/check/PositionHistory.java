package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** The recent {@link Snapshot}s of the bots' own positions. */
final class PositionHistory {
    private static final int RETAINED_SLOTS = 64;

    /** A latency sample, which is the last user of a spatial index, is written about 3 s after its input. */
    private static final int INDEXED_SLOTS = 20;

    private final AvatarRegistry avatars;
    private final Map<Long, Snapshot> snapshots = new ConcurrentHashMap<>();
    private volatile long sealedSlot = -1;

    PositionHistory(AvatarRegistry avatars) {
        this.avatars = avatars;
    }

    /** Makes room for every known avatar. Call it before {@link #learnActivity}. */
    void reserveAvatars() {
        snapshots.forEach((slot, snapshot) -> {
            if (slot > sealedSlot) {
                snapshot.reserveAvatars(avatars.getAll().size());
            }
        });
    }

    /** Stores the positions of the second from {@code startUs}. Calls for different avatars may be concurrent. */
    void learnActivity(Avatar avatar, Activity activity, long startUs) {
        long firstSlot = Snapshot.toSlot(startUs + Activity.SLOT_US / 2);
        int x = 0;
        int y = 0;
        for (int index = 0; index < Activity.SLOTS_PER_SECOND; index++) {
            x += activity.coordinates().get(2 * index);
            y += activity.coordinates().get(2 * index + 1);
            if (firstSlot + index > sealedSlot) {
                getOrCreate(firstSlot + index).put(avatar.index, x, y, (activity.currentSlotMask() >> index & 1) != 0);
            }
        }
    }

    /** Returns the snapshot of the next slot to judge, and evicts the oldest. Unlike the getters, it is not thread-safe. */
    Snapshot advanceTo(long slot) {
        snapshots.remove(slot - RETAINED_SLOTS);
        if (snapshots.get(slot - INDEXED_SLOTS) instanceof Snapshot older) {
            older.releaseIndex();
        }
        return getSnapshot(slot);
    }

    /** Returns a slot's complete snapshot. It is empty before the start and for a slot that is no longer retained. */
    Snapshot getSnapshot(long slot) {
        if (sealedSlot < slot) {
            sealThrough(slot);
        }
        Snapshot snapshot = snapshots.get(slot);
        return snapshot != null ? snapshot : new Snapshot(slot, 0);
    }

    /** Returns the snapshots that enclose the interval. */
    List<Snapshot> getSnapshots(long startUs, long endUs) {
        return LongStream.rangeClosed(Snapshot.toSlot(startUs), Snapshot.toSlot(endUs + Activity.SLOT_US - 1))
                .mapToObj(this::getSnapshot)
                .toList();
    }

    private synchronized void sealThrough(long lastSlot) {
        for (long slot = sealedSlot + 1; slot <= lastSlot; slot++) {
            seal(slot);
            sealedSlot = slot;
        }
    }

    /** An avatar whose bot wrote nothing stays where it was, as part of the crowd but at an uncertain position. */
    private void seal(long slot) {
        Snapshot snapshot = getOrCreate(slot);
        Snapshot previous = snapshots.get(slot - 1);
        if (previous != null) {
            snapshot.reserveAvatars(avatars.getAll().size());
            snapshot.fillFrom(
                    previous, index -> snapshot.getTimeUs() < avatars.getAll().get(index).inWorldUntilUs);
        }
    }

    private Snapshot getOrCreate(long slot) {
        Snapshot snapshot = snapshots.get(slot);
        return snapshot != null
                ? snapshot
                : snapshots.computeIfAbsent(
                        slot, _ -> new Snapshot(slot, avatars.getAll().size()));
    }
}
