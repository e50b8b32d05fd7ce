package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryException;
import dev.throng.loadtest.history.HistoryReader;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistorySource;
import dev.throng.loadtest.history.RunPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Streams the records of all histories in the order of their aligned times. */
final class MergedHistory implements AutoCloseable {
    private final List<HistoryReader> readers = new ArrayList<>();
    private final List<HistoryHeader> headers;
    private final long[] offsetsUs;

    /** By history, its next entry, or null at its end. */
    private final @Nullable Entry[] nextEntries;

    MergedHistory(List<? extends HistorySource> unorderedSources) {
        headers = HistoryHeader.readAll(unorderedSources);
        List<HistorySource> sources =
                headers.stream().map(HistoryHeader::source).toList();
        offsetsUs = ClockAlignment.estimateOffsetsUs(sources);
        nextEntries = new Entry[sources.size()];
        try {
            for (HistorySource source : sources) {
                readers.add(new HistoryReader(source));
                readNextEntry(readers.size() - 1);
            }
        } catch (HistoryException e) {
            close();
            throw e;
        }
    }

    List<RunPlan> getPlans() {
        return headers.stream().map(HistoryHeader::plan).toList();
    }

    /** Returns how far apart the shards started, by their schedules or by the versions that they shared. */
    long computeStartSpreadUs() {
        LongSummaryStatistics offsets = Arrays.stream(offsetsUs).summaryStatistics();
        return Math.max(HistoryHeader.computeStartSpreadMs(headers) * 1000, offsets.getMax() - offsets.getMin());
    }

    /** Returns whether there are several shards, of which one did not record its start. */
    boolean lacksStart() {
        List<HistoryHeader> shards = headers.stream()
                .filter(header -> header.plan().shardIndex() >= 0)
                .toList();
        return shards.size() > 1 && shards.stream().anyMatch(header -> header.start() == null);
    }

    /** Returns the entries of the {@code durationUs} from the next one on, or none at the end. */
    List<Entry> readEntries(long durationUs, boolean parallel) {
        long endUs = durationUs
                + Arrays.stream(nextEntries)
                        .filter(Objects::nonNull)
                        .mapToLong(Entry::timeUs)
                        .min()
                        .orElse(0);
        IntStream indexes = IntStream.range(0, readers.size());
        var entries = new ArrayList<Entry>();
        (parallel ? indexes.parallel() : indexes)
                .mapToObj(index -> readUntil(index, endUs))
                .toList()
                .forEach(entries::addAll);
        entries.sort(Comparator.comparingLong(Entry::timeUs));
        return entries;
    }

    @Override
    public void close() {
        readers.forEach(HistoryReader::close);
    }

    private List<Entry> readUntil(int index, long endUs) {
        var entries = new ArrayList<Entry>();
        for (Entry entry; (entry = nextEntries[index]) != null && entry.timeUs() < endUs; readNextEntry(index)) {
            entries.add(entry);
        }
        return entries;
    }

    private void readNextEntry(int index) {
        HistoryReader reader = readers.get(index);
        HistoryRecord record = reader.readRecord();
        nextEntries[index] = record == null
                ? null
                : new Entry(
                        index,
                        offsetsUs[index],
                        reader.getTimeUs() + offsetsUs[index],
                        record,
                        record instanceof HistoryRecord.ActivityBatch batch
                                ? reader.decodeActivities(batch)
                                : List.of());
    }
}
