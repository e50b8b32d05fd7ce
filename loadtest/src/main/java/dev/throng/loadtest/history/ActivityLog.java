package dev.throng.loadtest.history;

import static dev.throng.loadtest.history.HistoryRecord.Activity.SLOTS_PER_SECOND;
import static dev.throng.loadtest.history.HistoryRecord.Activity.SLOT_US;

import java.util.ArrayList;

/** Accumulates one bot's {@link HistoryRecord.Activity} and writes it each second. */
final class ActivityLog {
    private final Session session;
    private final int[] coordinates = new int[2 * SLOTS_PER_SECOND];
    private long nextSlot;
    private int currentSlotMask;
    private int inputCount;
    private int lateInputCount;
    private long maxDelayUs;
    private long maxDelayDueUs;
    private int observationCount;
    private int markedCount;
    private long byteCount;

    ActivityLog(Session session) {
        this.session = session;
    }

    long prefetchState() {
        return byteCount + coordinates.length;
    }

    void start(long nowUs) {
        nextSlot = Math.floorDiv(nowUs, 1_000_000) * SLOTS_PER_SECOND;
        advance(nowUs, false);
    }

    /** Samples the own position for each slot that began by {@code nowUs}. Call it before the position changes. */
    void advance(long nowUs, boolean current) {
        while (nextSlot * SLOT_US <= nowUs) {
            int index = Math.floorMod(nextSlot, SLOTS_PER_SECOND);
            coordinates[2 * index] = session.x;
            coordinates[2 * index + 1] = session.y;
            currentSlotMask |= current ? 1 << index : 0;
            if (index == SLOTS_PER_SECOND - 1) {
                writeSecond((int) Math.floorDiv(nextSlot, SLOTS_PER_SECOND));
            }
            nextSlot++;
        }
    }

    /** Writes the unfinished second. */
    void finish(long nowUs) {
        advance(nowUs, false);
        advance((Math.floorDiv(nextSlot, SLOTS_PER_SECOND) + 1) * 1_000_000 - SLOT_US, false);
    }

    void countInput(long lagUs) {
        inputCount++;
        lateInputCount += lagUs > Session.TICK_US ? 1 : 0;
    }

    void countDelay(long dueUs, long delayUs) {
        if (delayUs > maxDelayUs) {
            maxDelayUs = delayUs;
            maxDelayDueUs = dueUs;
        }
    }

    void countObservations(int firstTierCount, int staleCount) {
        observationCount += firstTierCount;
        markedCount += staleCount;
    }

    void countBytes(int count) {
        byteCount += count;
    }

    private void writeSecond(int second) {
        var differences = new ArrayList<Integer>(coordinates.length);
        for (int index = 0; index < coordinates.length; index++) {
            differences.add(coordinates[index] - (index < 2 ? 0 : coordinates[index - 2]));
        }
        session.history.append(new HistoryRecord.Activity(
                session.avatarId,
                second,
                differences,
                currentSlotMask,
                inputCount,
                lateInputCount,
                maxDelayUs,
                maxDelayDueUs,
                observationCount,
                markedCount,
                byteCount - byteCount % HistoryRecord.Activity.BYTE_COUNT_UNIT));
        session.history.counters.inputCount.add(inputCount);
        session.history.counters.lateInputCount.add(lateInputCount);
        currentSlotMask = 0;
        inputCount = 0;
        lateInputCount = 0;
        maxDelayUs = 0;
        observationCount = 0;
        markedCount = 0;
        byteCount %= HistoryRecord.Activity.BYTE_COUNT_UNIT;
    }
}
