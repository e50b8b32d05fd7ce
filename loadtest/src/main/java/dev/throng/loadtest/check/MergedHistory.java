package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryException;
import dev.throng.loadtest.history.HistoryReader;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistorySource;
import dev.throng.loadtest.history.RunPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Streams the records of all histories in the order of their aligned times. */
final class MergedHistory implements AutoCloseable {
    private final List<HistoryReader> readers = new ArrayList<>();
    private final List<RunPlan> plans = new ArrayList<>();
    private final long[] offsetsUs;
    private final PriorityQueue<Entry> nextEntries =
            new PriorityQueue<>(Comparator.comparingLong(Entry::timeUs).thenComparingInt(Entry::historyIndex));

    MergedHistory(List<? extends HistorySource> sources) {
        if (sources.isEmpty()) {
            throw new HistoryException("there is no history to check");
        }
        sources.forEach(this::readPlan);
        offsetsUs = ClockAlignment.estimateOffsetsUs(sources);
        try {
            for (HistorySource source : sources) {
                readers.add(new HistoryReader(source));
                advance(readers.size() - 1);
            }
        } catch (HistoryException e) {
            close();
            throw e;
        }
    }

    List<RunPlan> getPlans() {
        return plans;
    }

    @Nullable
    Entry readEntry() {
        Entry entry = nextEntries.poll();
        if (entry != null) {
            advance(entry.historyIndex());
        }
        return entry;
    }

    @Override
    public void close() {
        readers.forEach(HistoryReader::close);
    }

    private void advance(int index) {
        HistoryReader reader = readers.get(index);
        HistoryRecord record = reader.readRecord();
        if (record != null) {
            nextEntries.add(new Entry(index, offsetsUs[index], reader.getTimeUs() + offsetsUs[index], record));
        }
    }

    private void readPlan(HistorySource source) {
        try (var reader = new HistoryReader(source)) {
            if (!(reader.readRecord() instanceof HistoryRecord.RunStarted(RunPlan plan))) {
                throw new HistoryException("history=%s does not start with a run plan".formatted(source.getName()));
            }
            plans.add(plan);
            if (!describeRun(plan).equals(describeRun(plans.getFirst()))) {
                throw new HistoryException("history=%s is from the run (%s), but the first history is from (%s)"
                        .formatted(source.getName(), describeRun(plan), describeRun(plans.getFirst())));
            }
        }
    }

    private static String describeRun(RunPlan plan) {
        return "name=%s, seed=%d, avatarCount=%d".formatted(plan.name(), plan.seed(), plan.avatarCount());
    }
}
