package dev.throng.gateway.view;

import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each view sends. A view is due when every live region of its first tier has delivered a frame since
 * its last send, shortly after the first one has, or for a heartbeat. So it follows its regions' phase without a
 * timer, and a stalled region costs one deadline before it stops counting as live. Regions are bits of a mask; past
 * 63 they share bits, which can only cause an early frame.
 */
final class SendScheduler {
    /** In a view's mask: it waits for an answer from the {@link EntityResolver}. */
    static final long REPAIR_BIT = 1L << 63;

    private static final int REGION_BIT_COUNT = 63;
    private static final long REGION_DEADLINE_MS = 15;
    /** Collects the answers of several regions into one frame. A resumed client's acknowledgements wait this long. */
    private static final long REPAIR_DELAY_MS = 2;

    private static final long LIVENESS_TIMEOUT_MS = 90;
    private static final long HEARTBEAT_INTERVAL_MS = 70;
    /** One call sends about 1.5 ms worth of frames, so that the event loop keeps reading inputs. */
    private static final int MAX_SLICE_FRAMES = 96;

    private static final int MAX_SLICE_BYTES = 256 << 10;
    private static final int BATCH_SIZE = 16;

    /**
     * A new view's frames cost ten times as much, so in a wave of them they are sent, for this long, only when no other is due. A mass resume
     * then does not delay the gateway's other clients.
     */
    private static final long OPENING_DURATION_MS = 500;

    /** This many new views in {@link #OPENING_DURATION_MS} are no wave: two whole groups take their turn like any view. */
    private static final int MAX_PROMPT_VIEW_COUNT = 2 * Limits.MAX_GROUP_SIZE;

    private final Int2IntHashMap bitIndexesByRegionId = new Int2IntHashMap(-1);
    private final int[] regionCountsByBit = new int[REGION_BIT_COUNT];
    private final long[] frameTimesByBit = new long[REGION_BIT_COUNT];
    private final IntArrayList freeIndexes = new IntArrayList();
    private final List<ClientView> batch = new ArrayList<>();

    private @Nullable ClientView[] views = new ClientView[0];
    private long[] neededMasks = new long[0];
    private long[] arrivedMasks = new long[0];
    private long[] dueTimesMs = new long[0];
    private long[] establishedTimesMs = new long[0];
    private int indexCount;

    private long windowEndMs;
    private int windowViewCount;

    /** When the newest view becomes established. */
    private long allEstablishedMs;
    /** Where the next slice starts, so that an overloaded gateway serves every view in turn. */
    private int cursor;

    private int openingCursor;

    private long nextDueMs = Long.MAX_VALUE;
    private boolean repaired;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    SendScheduler() {
        Arrays.fill(frameTimesByBit, Source.NEVER_MS);
    }

    long getRegionBit(int regionId) {
        int bitIndex = bitIndexesByRegionId.get(regionId);
        if (bitIndex < 0) {
            bitIndex = 0;
            for (int candidate = 1; candidate < REGION_BIT_COUNT; candidate++) {
                bitIndex = regionCountsByBit[candidate] < regionCountsByBit[bitIndex] ? candidate : bitIndex;
            }
            regionCountsByBit[bitIndex]++;
            bitIndexesByRegionId.put(regionId, bitIndex);
        }
        return 1L << bitIndex;
    }

    /** Returns the region's bit, or 0 if it has no subscription. */
    long findRegionBit(int regionId) {
        return bitIndexesByRegionId.containsKey(regionId) ? getRegionBit(regionId) : 0;
    }

    void releaseRegionBit(int regionId) {
        regionCountsByBit[bitIndexesByRegionId.remove(regionId)]--;
    }

    int getViewCount() {
        return indexCount - freeIndexes.size();
    }

    /** Adds a view that is due at once, and returns its index. */
    int addView(ClientView view, long nowMs) {
        int index = freeIndexes.isEmpty() ? indexCount++ : freeIndexes.removeAt(freeIndexes.size() - 1);
        if (index == views.length) {
            int capacity = Math.max(16, index * 2);
            views = Arrays.copyOf(views, capacity);
            neededMasks = Arrays.copyOf(neededMasks, capacity);
            arrivedMasks = Arrays.copyOf(arrivedMasks, capacity);
            dueTimesMs = Arrays.copyOf(dueTimesMs, capacity);
            establishedTimesMs = Arrays.copyOf(establishedTimesMs, capacity);
        }
        if (nowMs >= windowEndMs) {
            windowEndMs = nowMs + OPENING_DURATION_MS;
            windowViewCount = 0;
        }
        establishedTimesMs[index] = ++windowViewCount > MAX_PROMPT_VIEW_COUNT ? nowMs + OPENING_DURATION_MS : nowMs;
        allEstablishedMs = Math.max(allEstablishedMs, establishedTimesMs[index]);
        views[index] = view;
        dueTimesMs[index] = 0;
        nextDueMs = 0;
        return index;
    }

    void removeView(int index) {
        views[index] = null;
        neededMasks[index] = 0;
        dueTimesMs[index] = Long.MAX_VALUE;
        freeIndexes.addInt(index);
    }

    void forEachView(Consumer<ClientView> visitor) {
        for (int index = 0; index < indexCount; index++) {
            ClientView view = views[index];
            if (view != null) {
                visitor.accept(view);
            }
        }
    }

    void setNeededMask(int index, long mask) {
        neededMasks[index] = mask;
    }

    void onRegionFrame(long regionBit, long nowMs) {
        frameTimesByBit[Long.numberOfTrailingZeros(regionBit)] = nowMs;
        long liveMask = 0;
        for (int bitIndex = 0; bitIndex < REGION_BIT_COUNT; bitIndex++) {
            liveMask |= nowMs - frameTimesByBit[bitIndex] <= LIVENESS_TIMEOUT_MS ? 1L << bitIndex : 0;
        }
        for (int index = 0; index < indexCount; index++) {
            if ((neededMasks[index] & regionBit) != 0) {
                arrivedMasks[index] |= regionBit;
                boolean complete = (neededMasks[index] & liveMask & ~arrivedMasks[index]) == 0;
                advanceDueTime(index, complete ? nowMs : nowMs + REGION_DEADLINE_MS);
            }
        }
    }

    /** Notes that the mirror received something that a view may be waiting for. */
    void onRepair() {
        repaired = true;
    }

    /** Sends one slice of the frames that are due, and returns when to call again. */
    long poll(long nowMs) {
        if (repaired) {
            repaired = false;
            for (int index = 0; index < indexCount; index++) {
                if ((neededMasks[index] & REPAIR_BIT) != 0) {
                    advanceDueTime(index, nowMs + REPAIR_DELAY_MS);
                }
            }
        }
        if (nowMs >= nextDueMs) {
            nextDueMs = Long.MAX_VALUE;
            sendSlice(nowMs);
        }
        return nextDueMs;
    }

    private void sendSlice(long nowMs) {
        int frameCount = 0;
        int byteCount = 0;
        for (int remaining = indexCount; remaining > 0; ) {
            if (frameCount >= MAX_SLICE_FRAMES || byteCount >= MAX_SLICE_BYTES) {
                nextDueMs = nowMs;
                return;
            }
            for (; remaining > 0 && batch.size() < BATCH_SIZE; remaining--) {
                if (dueTimesMs[cursor] <= nowMs && establishedTimesMs[cursor] <= nowMs) {
                    addToBatch(cursor, nowMs);
                }
                nextDueMs = Math.min(nextDueMs, dueTimesMs[cursor]);
                cursor = cursor + 1 == indexCount ? 0 : cursor + 1;
            }
            frameCount += batch.size();
            byteCount += sendBatch(nowMs);
        }
        // The same order on every tick keeps each client's frames evenly spaced.
        cursor = 0;
        if (nowMs < allEstablishedMs && nextDueMs <= nowMs) {
            sendOpeningBatch(nowMs);
        }
    }

    private void sendOpeningBatch(long nowMs) {
        for (int remaining = indexCount; remaining > 0 && batch.size() < BATCH_SIZE; remaining--) {
            if (dueTimesMs[openingCursor] <= nowMs) {
                addToBatch(openingCursor, nowMs);
            }
            openingCursor = openingCursor + 1 == indexCount ? 0 : openingCursor + 1;
        }
        sendBatch(nowMs);
    }

    private void addToBatch(int index, long nowMs) {
        arrivedMasks[index] = 0;
        dueTimesMs[index] = nowMs + HEARTBEAT_INTERVAL_MS;
        batch.add(Objects.requireNonNull(views[index]));
    }

    /** A view's memory is cold on every tick. Reading several views' first lets those cache misses overlap. */
    private int sendBatch(long nowMs) {
        for (ClientView view : batch) {
            prefetchChecksum += view.prefetchObjects();
        }
        for (ClientView view : batch) {
            prefetchChecksum += view.prefetchLists(nowMs);
        }
        int byteCount = 0;
        for (ClientView view : batch) {
            byteCount += view.sendFrame(nowMs);
        }
        batch.clear();
        return byteCount;
    }

    private void advanceDueTime(int index, long dueMs) {
        dueTimesMs[index] = Math.min(dueTimesMs[index], dueMs);
        nextDueMs = Math.min(nextDueMs, dueMs);
    }
}
