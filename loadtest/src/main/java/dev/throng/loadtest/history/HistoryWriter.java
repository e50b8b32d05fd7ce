package dev.throng.loadtest.history;

import dev.throng.loadtest.history.BlockEncoder.TimedRecord;
import dev.throng.loadtest.history.HistoryRecord.VersionSeen;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Appends records from any thread. Each is stamped under the lock, so a history is sorted by time. The sink encodes
 * them later, so they must not change.
 */
final class HistoryWriter {
    /** A block spans one round of batched versions, in which nearly every entity occurs once. */
    private static final long BLOCK_US = Sampling.BATCHED_VERSION_INTERVAL * Session.TICK_US;

    private static final int MAX_BLOCK_RECORDS = 1 << 16;

    private final HistorySink sink;
    private final LongSupplier timeUs;
    private final BlockEncoder encoder = new BlockEncoder();
    private List<TimedRecord> records = new ArrayList<>();
    private List<VersionSeen> versions = new ArrayList<>();
    private boolean closed;

    HistoryWriter(HistorySink sink, LongSupplier timeUs) {
        this.sink = sink;
        this.timeUs = timeUs;
        sink.write(HistoryFormat::encodeHeader);
    }

    /** Appends {@code record}, unless the history is closed. */
    synchronized void append(HistoryRecord record) {
        if (!closed) {
            records.add(new TimedRecord(timeUs.getAsLong(), record));
            if (records.size() >= MAX_BLOCK_RECORDS
                    || records.getLast().timeUs() - records.getFirst().timeUs() >= BLOCK_US) {
                flush();
            }
        }
    }

    /** Appends a version for which {@link Sampling#isBatched} holds, without its time. */
    synchronized void appendBatched(VersionSeen version) {
        if (!closed) {
            versions.add(version);
        }
    }

    synchronized void flush() {
        List<TimedRecord> blockRecords = records;
        List<VersionSeen> blockVersions = versions;
        if (!blockRecords.isEmpty()) {
            records = new ArrayList<>(blockRecords.size());
            versions = new ArrayList<>(blockVersions.size());
            sink.write(() -> encoder.encodeBlock(blockRecords, blockVersions));
        }
    }

    synchronized void close() {
        if (!closed) {
            append(new HistoryRecord.RunEnded());
            flush();
            closed = true;
            sink.close();
        }
    }
}
