package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityTable;
import dev.throng.protocol.game.Limits;
import java.util.Arrays;

/**
 * The second-tier lists of one thread's views, and their schedule. A round lasts a tick, and starts just before the regions' frames
 * arrive. In each round all views update the same list, so the arrays are ordered by list and then by view.
 */
final class SecondTiers {
    static final int LIST_COUNT = SampleEncoder.LIST_COUNT;

    /** A frame that is this many ticks late has missed the 2 Hz anyway, and slows the view's lists. */
    private static final int SLOWING_TICK_COUNT = 3;

    /** A slowed view gets a list at least once in this many rounds. */
    private static final int MAX_SLOWED_ROUND_COUNT = 20;

    /** Covers the error of a region's tick time. */
    private static final long ROUND_LEAD_MS = 3;

    private static final long[] NO_ENTRIES = {};

    private final SampleEncoder encoder;

    /** The views that wait to migrate share another schedule, and so other samples. */
    private final SampleEncoder migrationEncoder;

    private final long[][][] entries = new long[1 + LIST_COUNT][0][];
    private final int[][] sizes = new int[1 + LIST_COUNT][0];

    /** The first round of each list is positive. */
    private long round = 2L * LIST_COUNT;

    private long nextRoundMs;

    SecondTiers(EntityTable table, FrameBuffer frame) {
        encoder = new SampleEncoder(table, frame);
        migrationEncoder = new SampleEncoder(table, frame);
    }

    /** Starts the rounds that are due, and moves their phase 1 ms toward that of {@code tickMs}, the time of any region's tick. */
    void advanceRound(long nowMs, long tickMs) {
        if (nowMs >= nextRoundMs) {
            long roundCount = 1 + (nowMs - nextRoundMs) / Limits.TICK_MS;
            long phaseErrorMs =
                    Math.floorMod(tickMs - ROUND_LEAD_MS - nextRoundMs + SendScheduler.HALF_TICK_MS, Limits.TICK_MS)
                            - SendScheduler.HALF_TICK_MS;
            round += roundCount;
            nextRoundMs += roundCount * Limits.TICK_MS + Long.signum(phaseErrorMs);
        }
    }

    /** Empties the lists of a view that is opened or closed. */
    void clearLists(ViewRecord view) {
        view.secondTierRound = round;
        for (int listIndex = 1; listIndex <= LIST_COUNT; listIndex++) {
            if (view.index >= sizes[listIndex].length) {
                sizes[listIndex] = Arrays.copyOf(sizes[listIndex], 2 * view.index + 1);
                entries[listIndex] = Arrays.copyOf(entries[listIndex], 2 * view.index + 1);
            }
            sizes[listIndex][view.index] = 0;
            entries[listIndex][view.index] = NO_ENTRIES;
        }
    }

    /** Returns the list's {@link Entries}, which {@link #addEntry} can replace. */
    long[] getEntries(int viewIndex, int listIndex) {
        return entries[listIndex][viewIndex];
    }

    int getSize(int viewIndex, int listIndex) {
        return sizes[listIndex][viewIndex];
    }

    /** Returns the index of the entry's list. */
    int addEntry(int viewIndex, int handle, int versionBits) {
        int listIndex = SampleEncoder.getListIndex(handle);
        int index = sizes[listIndex][viewIndex]++;
        if (index == getEntries(viewIndex, listIndex).length) {
            entries[listIndex][viewIndex] =
                    Arrays.copyOf(getEntries(viewIndex, listIndex), Entries.getNextCapacity(index));
        }
        getEntries(viewIndex, listIndex)[index] = Entries.createEntry(handle, versionBits);
        return listIndex;
    }

    /** Removes an entry as the client does: the last one takes its index. */
    void removeEntry(int viewIndex, int listIndex, int index) {
        long[] list = getEntries(viewIndex, listIndex);
        list[index] = list[--sizes[listIndex][viewIndex]];
    }

    /** Loads the list of this round into the cache, and returns a value without meaning. */
    long prefetchDueList(int viewIndex) {
        return prefetchList(viewIndex, getListIndex(round));
    }

    long prefetchList(int viewIndex, int listIndex) {
        return Entries.prefetchEntries(getEntries(viewIndex, listIndex), getSize(viewIndex, listIndex));
    }

    void writeDueLists(ViewRecord view, long lateTickCount) {
        if (lateTickCount >= SLOWING_TICK_COUNT || view.slowedRound != 0) {
            writeSlowedLists(view, lateTickCount);
            return;
        }
        for (long dueRound = Math.max(view.secondTierRound, round - LIST_COUNT) + 1; dueRound <= round; dueRound++) {
            writeList(encoder, view, getListIndex(dueRound), dueRound);
        }
        view.secondTierRound = round;
    }

    /** Writes {@code listsPerRound} lists for each round that has passed. */
    void writeMigrationLists(ViewRecord view, int listsPerRound) {
        long dueCount = Math.min((round - view.secondTierRound) * listsPerRound, LIST_COUNT);
        for (long age = dueCount - 1; age >= 0; age--) {
            writeList(migrationEncoder, view, getListIndex(round * listsPerRound - age), round);
        }
        view.secondTierRound = round;
    }

    /**
     * Gives the second tier the time that the first tiers leave: the later the frame, the fewer lists it has, oldest first, until the view
     * has caught up. Lists are most of a frame's bytes, and overdue ones need snapshots, which cost several times as much as samples.
     */
    private void writeSlowedLists(ViewRecord view, long lateTickCount) {
        view.slowedRound = view.slowedRound == 0 ? round : view.slowedRound;
        long allowedCount = Math.max(
                SLOWING_TICK_COUNT - lateTickCount, round - view.slowedRound >= MAX_SLOWED_ROUND_COUNT ? 1 : 0);
        // Whole cycles are skipped, but each list stays due once.
        view.secondTierRound += Math.max(0, (round - view.secondTierRound) / LIST_COUNT - 1) * LIST_COUNT;
        for (; allowedCount > 0 && view.secondTierRound < round; allowedCount--) {
            long missedRound = ++view.secondTierRound;
            writeList(encoder, view, getListIndex(missedRound), round - (round - missedRound) % LIST_COUNT);
            view.slowedRound = round;
        }
        view.slowedRound = view.secondTierRound == round ? 0 : view.slowedRound;
    }

    private void writeList(SampleEncoder listEncoder, ViewRecord view, int listIndex, long sampleRound) {
        int size = getSize(view.index, listIndex);
        if (size > 0) {
            listEncoder.writeUpdate(listIndex, getEntries(view.index, listIndex), size, sampleRound, view.ownPosition);
        }
    }

    private static int getListIndex(long round) {
        return 1 + (int) (round % LIST_COUNT);
    }
}
