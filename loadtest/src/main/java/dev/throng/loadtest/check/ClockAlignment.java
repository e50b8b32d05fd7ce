package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryReader;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistorySource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Puts histories on one time axis without trusting their clocks. Two processes first see the same version of an entity
 * at nearly the same moment, so the median difference of those times is their offset. Latency never depends on it.
 * A history that shares no version with another keeps its own scenario time.
 */
final class ClockAlignment {
    private static final long SCANNED_US = 120_000_000;
    private static final int MAX_SIGHTINGS = 4_000_000;
    private static final int MIN_SHARED_SIGHTINGS = 5;
    private static final long ABSENT = Long.MIN_VALUE;

    /** The start of one history: pairs of a version's key and its time. */
    private record Sightings(int historyIndex, boolean hasServerRecords, LongArrayList keysAndTimes) {}

    private ClockAlignment() {}

    static long[] estimateOffsetsUs(List<? extends HistorySource> sources) {
        var offsetsUs = new long[sources.size()];
        if (sources.size() == 1) {
            return offsetsUs;
        }
        // A history with server records is the reference, so that fault times keep their meaning.
        List<Sightings> remaining = new ArrayList<>(IntStream.range(0, sources.size())
                .parallel()
                .mapToObj(index -> readSightings(index, sources.get(index), MAX_SIGHTINGS / sources.size()))
                .sorted(Comparator.comparing(sightings -> !sightings.hasServerRecords))
                .toList());
        var alignedTimesUs = new Long2LongHashMap(ABSENT);
        while (!remaining.isEmpty()) {
            int chosenIndex = 0;
            long offsetUs = ABSENT;
            for (int index = 0; index < remaining.size() && offsetUs == ABSENT; index++) {
                offsetUs = estimateOffsetUs(remaining.get(index).keysAndTimes, alignedTimesUs);
                chosenIndex = offsetUs == ABSENT ? 0 : index;
            }
            Sightings chosen = remaining.remove(chosenIndex);
            offsetsUs[chosen.historyIndex] = offsetUs == ABSENT ? 0 : offsetUs;
            for (int index = 0; index < chosen.keysAndTimes.size(); index += 2) {
                alignedTimesUs.putIfAbsent(
                        chosen.keysAndTimes.getLong(index),
                        chosen.keysAndTimes.getLong(index + 1) + offsetsUs[chosen.historyIndex]);
            }
        }
        return offsetsUs;
    }

    private static long estimateOffsetUs(LongArrayList keysAndTimes, Long2LongHashMap alignedTimesUs) {
        var differences = new LongArrayList();
        for (int index = 0; index < keysAndTimes.size(); index += 2) {
            long alignedUs = alignedTimesUs.get(keysAndTimes.getLong(index));
            if (alignedUs != ABSENT) {
                differences.addLong(alignedUs - keysAndTimes.getLong(index + 1));
            }
        }
        long[] sorted = differences.toLongArray();
        Arrays.sort(sorted);
        return sorted.length < MIN_SHARED_SIGHTINGS ? ABSENT : sorted[sorted.length / 2];
    }

    private static Sightings readSightings(int historyIndex, HistorySource source, int maxCount) {
        var keysAndTimes = new LongArrayList();
        boolean hasServerRecords = false;
        try (var reader = new HistoryReader(source)) {
            for (HistoryRecord record; (record = reader.readRecord()) != null; ) {
                hasServerRecords |= record instanceof HistoryRecord.ServerSample;
                if (record instanceof HistoryRecord.VersionSeen seen) {
                    keysAndTimes.addLong(SightingCheck.toKey(seen));
                    keysAndTimes.addLong(reader.getTimeUs());
                    if (keysAndTimes.size() >= 2 * maxCount
                            || reader.getTimeUs() - keysAndTimes.getLong(1) > SCANNED_US) {
                        break;
                    }
                }
            }
        }
        return new Sightings(historyIndex, hasServerRecords, keysAndTimes);
    }
}
