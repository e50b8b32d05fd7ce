package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;

/** The recent {@link Snapshot}s of the bots' own positions. */
final class PositionHistory {
    private static final int RETAINED_SLOTS = 64;

    private final AvatarRegistry avatars;
    private final Long2ObjectHashMap<Snapshot> snapshots = new Long2ObjectHashMap<>();
    private long sealedSlot = -1;

    PositionHistory(AvatarRegistry avatars) {
        this.avatars = avatars;
    }

    void learn(Entry entry) {
        if (!(entry.record() instanceof Activity activity)) {
            return;
        }
        Avatar avatar = avatars.get(activity.avatarId());
        long firstSlot = Snapshot.toSlot(entry.toRunTimeUs(activity.second() * Run.SECOND_US) + Activity.SLOT_US / 2);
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

    /** Returns a slot's complete snapshot. It is empty before the start and for a slot that is no longer retained. */
    Snapshot getSnapshot(long slot) {
        while (sealedSlot < slot) {
            seal(++sealedSlot);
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

    /** An avatar whose bot wrote nothing stays where it was, as part of the crowd but at an uncertain position. */
    private void seal(long slot) {
        Snapshot snapshot = getOrCreate(slot);
        Snapshot previous = snapshots.get(slot - 1);
        if (previous != null) {
            for (Avatar avatar : avatars.getAll()) {
                if (!snapshot.contains(avatar)
                        && previous.contains(avatar)
                        && snapshot.getTimeUs() < avatar.inWorldUntilUs) {
                    snapshot.put(avatar.index, previous.getX(avatar), previous.getY(avatar), false);
                }
            }
        }
        snapshots.remove(slot - RETAINED_SLOTS);
    }

    private Snapshot getOrCreate(long slot) {
        return snapshots.computeIfAbsent(
                slot, (long _) -> new Snapshot(slot, avatars.getAll().size()));
    }
}
