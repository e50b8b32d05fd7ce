package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.game.Limits;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;

/**
 * Orders the frames that are due, a slice at a time and each view in turn. A frame carries everything that its client lacks, so a
 * late thread sends fewer frames and never builds a backlog. The same order on every tick keeps each client's frames evenly spaced.
 */
final class SendScheduler {
    /** The work that the scheduler orders. */
    interface Views {
        /** Sends the frames of the first {@code count} views in {@code indexes}, and returns their bytes. */
        int sendFrames(int[] indexes, int count, long nowMs);

        /** Does the view's periodic work ahead of its next frame. */
        void maintainView(int index, long nowMs);
    }

    /** Frames come a tick apart, so a task that is due within half a tick runs in the current frame. */
    static final long HALF_TICK_MS = Limits.TICK_MS / 2;

    /** Collects the answers of several regions into one frame. A resumed client's acknowledgements wait this long. */
    private static final long REPAIR_DELAY_MS = 2;

    private static final long HEARTBEAT_INTERVAL_MS = 70;

    /** One call sends about 1.5 ms worth of frames, so that the event loop keeps reading inputs. */
    private static final int MAX_SLICE_FRAMES = 64;

    private static final int MAX_SLICE_BYTES = 256 << 10;
    private static final int BATCH_SIZE = 16;

    /** A frame that becomes due waits for at most this many selections, which take about 0.2 ms. */
    private static final int MAX_SLICE_MAINTENANCES = 8;

    /**
     * A new view's frames cost ten times as much, so in a burst of them they are sent, for this long, only when no other is due. A
     * mass resume then does not delay the thread's other clients.
     */
    private static final long OPENING_DURATION_MS = 500;

    /** On a thread that is never idle, such a frame takes its turn after this long. A failover has 500 ms in all. */
    private static final long MAX_OPENING_WAIT_MS = 100;

    /** This many new views in {@link #OPENING_DURATION_MS} are no burst: two whole groups take their turn like any view. */
    private static final int MAX_PROMPT_VIEW_COUNT = 2 * Limits.MAX_GROUP_SIZE;

    private final IntArrayList freeIndexes = new IntArrayList();
    private final int[] batch = new int[BATCH_SIZE];
    private final BitSet repairIndexes = new BitSet();
    private final DueViews dueEstablished = new DueViews();
    private final DueViews dueOpening = new DueViews();
    private final DueViews dueMaintenance = new DueViews();

    /** By index, when a view joins the due ones. */
    private long[] dueTimesMs = new long[0];

    private long[] establishedTimesMs = new long[0];
    private int indexCount;
    private long windowEndMs;
    private int windowViewCount;

    /** No element of {@link #dueTimesMs} is earlier. */
    private long nextDueMs = Long.MAX_VALUE;

    /** Adds a view that is due at once, and returns its index. */
    int addView(long nowMs) {
        int index = freeIndexes.isEmpty() ? addIndex() : freeIndexes.removeAt(freeIndexes.size() - 1);
        if (nowMs >= windowEndMs) {
            windowEndMs = nowMs + OPENING_DURATION_MS;
            windowViewCount = 0;
        }
        establishedTimesMs[index] =
                ++windowViewCount > MAX_PROMPT_VIEW_COUNT ? nowMs + OPENING_DURATION_MS : Mirror.NEVER_MS;

        markDue(index, nowMs);
        return index;
    }

    /** Returns whether the view has just been opened in a burst. */
    boolean isOpeningInBurst(int index, long nowMs) {
        return nowMs < establishedTimesMs[index];
    }

    void removeView(int index) {

        repairIndexes.clear(index);
        dueEstablished.removeIndex(index);
        dueOpening.removeIndex(index);
        dueMaintenance.removeIndex(index);
        dueTimesMs[index] = Long.MAX_VALUE;
        freeIndexes.addInt(index);
    }

    /** Makes the view due after {@code delayMs}, unless it is due earlier. */
    void scheduleFrame(int index, long nowMs, long delayMs) {
        if (dueOpening.containsIndex(index)) {
            return;
        }
        if (delayMs == 0) {
            markDue(index, nowMs);
        } else {
            setDueTime(index, Math.min(dueTimesMs[index], nowMs + delayMs));
        }
    }

    /** Makes the view's maintenance run once no frame is due. */
    void scheduleMaintenance(int index) {
        dueMaintenance.addIndex(index);
    }

    /** Makes the view due after the mirror's next keyframe or fetch. */
    void awaitRepair(int index) {
        repairIndexes.set(index);
    }

    void onRepair(long nowMs) {
        repairIndexes.stream().forEach(index -> scheduleFrame(index, nowMs, REPAIR_DELAY_MS));
        repairIndexes.clear();
    }

    /** Sends one slice of the frames that are due, or else runs one of maintenance, and returns when to call again. */
    long poll(Views views, long nowMs) {
        if (nowMs >= nextDueMs) {
            collectDueViews(nowMs);
        }
        if (hasDueFrame()) {
            sendSlice(views, nowMs);
        } else {
            for (int count = 0, index;
                    count < MAX_SLICE_MAINTENANCES && (index = dueMaintenance.takeIndex()) >= 0;
                    count++) {
                views.maintainView(index, nowMs);
            }
        }
        return hasDueFrame() || !dueMaintenance.isEmpty() ? nowMs : nextDueMs;
    }

    private boolean hasDueFrame() {
        return !dueEstablished.isEmpty() || !dueOpening.isEmpty();
    }

    private int addIndex() {
        int index = indexCount++;
        if (index == dueTimesMs.length) {
            int capacity = Math.max(16, index * 2);

            dueTimesMs = Arrays.copyOf(dueTimesMs, capacity);
            establishedTimesMs = Arrays.copyOf(establishedTimesMs, capacity);
        }
        return index;
    }

    private void setDueTime(int index, long dueMs) {
        dueTimesMs[index] = dueMs;
        nextDueMs = Math.min(nextDueMs, dueMs);
    }

    /** A new view that is due already has waited for as long as it may. */
    private void markDue(int index, long nowMs) {
        if (establishedTimesMs[index] <= nowMs
                || dueOpening.containsIndex(index)
                || dueEstablished.containsIndex(index)) {
            dueOpening.removeIndex(index);
            dueEstablished.addIndex(index);
            dueTimesMs[index] = Long.MAX_VALUE;
        } else {
            dueOpening.addIndex(index);
            setDueTime(index, Math.min(establishedTimesMs[index], nowMs + MAX_OPENING_WAIT_MS));
        }
    }

    private void collectDueViews(long nowMs) {
        nextDueMs = Long.MAX_VALUE;
        for (int index = 0; index < indexCount; index++) {
            if (dueTimesMs[index] <= nowMs) {
                markDue(index, nowMs);
            }
            nextDueMs = Math.min(nextDueMs, dueTimesMs[index]);
        }
    }

    private void sendSlice(Views views, long nowMs) {
        int frameCount = 0;
        int byteCount = 0;
        while (!dueEstablished.isEmpty()) {
            if (frameCount >= MAX_SLICE_FRAMES || byteCount >= MAX_SLICE_BYTES) {
                return;
            }
            int count = fillBatch(dueEstablished, nowMs);
            frameCount += count;
            byteCount += views.sendFrames(batch, count, nowMs);
        }
        views.sendFrames(batch, fillBatch(dueOpening, nowMs), nowMs);
    }

    /** Returns the size of the batch. */
    private int fillBatch(DueViews due, long nowMs) {
        int count = 0;
        for (int index; count < BATCH_SIZE && (index = due.takeIndex()) >= 0; ) {
            repairIndexes.clear(index);
            setDueTime(index, nowMs + HEARTBEAT_INTERVAL_MS);
            batch[count++] = index;
        }
        return count;
    }
}
