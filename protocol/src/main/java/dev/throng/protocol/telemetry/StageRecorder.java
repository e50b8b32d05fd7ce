package dev.throng.protocol.telemetry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/** Cumulative histograms of each {@link Stage}. One thread records, with plain stores, and any thread may read. */
@SuppressWarnings("EnumOrdinal") // The ordinal is the row of a stage.
public final class StageRecorder {
    /** A row has the bucket counts, then the sum in microseconds. */
    private static final int ROW_LENGTH = StageHistogram.BUCKET_COUNT + 1;

    private static final int VALUE_COUNT = Stage.values().length * ROW_LENGTH;

    private final AtomicLongArray values = new AtomicLongArray(VALUE_COUNT);
    private final List<StageRecorder> children = new CopyOnWriteArrayList<>();

    /** Returns the non-empty histograms, summed over {@code recorders} and their children. */
    public static List<StageHistogram> readHistograms(StageRecorder... recorders) {
        var totals = new long[VALUE_COUNT];
        for (StageRecorder recorder : recorders) {
            recorder.addToTotals(totals);
        }
        List<StageHistogram> histograms = new ArrayList<>();
        for (Stage stage : Stage.values()) {
            int startIndex = stage.ordinal() * ROW_LENGTH;
            int sumIndex = startIndex + StageHistogram.BUCKET_COUNT;
            histograms.add(StageHistogram.create(
                    stage.getKey(), totals[sumIndex], Arrays.copyOfRange(totals, startIndex, sumIndex)));
        }
        histograms.removeIf(histogram -> histogram.counts().isEmpty());
        return histograms;
    }

    /** Returns a recorder for another thread, whose samples are read with this one's. Any thread may call it. */
    public StageRecorder createChild() {
        var child = new StageRecorder();
        children.add(child);
        return child;
    }

    /** Records {@code count} samples. A negative {@code durationNs}, from the error of a clock offset, counts as 0. */
    public void recordDuration(Stage stage, long durationNs, int count) {
        long clampedNs = Math.max(0, durationNs);
        int startIndex = stage.ordinal() * ROW_LENGTH;
        addValue(startIndex + StageHistogram.findBucketIndex(clampedNs), count);
        addValue(startIndex + StageHistogram.BUCKET_COUNT, (clampedNs + 500) / 1000 * count);
    }

    private void addValue(int index, long amount) {
        values.setOpaque(index, values.getPlain(index) + amount);
    }

    private void addToTotals(long[] totals) {
        for (int index = 0; index < VALUE_COUNT; index++) {
            totals[index] += values.getOpaque(index);
        }
        children.forEach(child -> child.addToTotals(totals));
    }
}
