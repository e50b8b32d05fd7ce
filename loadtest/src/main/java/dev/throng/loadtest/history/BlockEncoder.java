package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.loadtest.history.HistoryRecord.VersionSeen;
import dev.throng.loadtest.history.HistoryRecord.ViewSample;
import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes the blocks of one history, in order. {@link HistoryReader} is its inverse. */
final class BlockEncoder {
    record TimedRecord(long timeUs, HistoryRecord record) {}

    private final ActivityCodec activityCodec = new ActivityCodec();
    private final List<Activity> activities = new ArrayList<>();
    private final ByteWriter content = new ByteWriter();
    private long timeUs;

    /** Encodes {@code records}, which are sorted by time, and the versions that were sampled meanwhile. */
    byte[] encodeBlock(List<TimedRecord> records, List<VersionSeen> versions) {
        content.clear();
        if (!versions.isEmpty()) {
            writeRecord(timeUs, VersionColumns.encodeBatch(versions));
        }
        long previousUs = timeUs;
        for (TimedRecord timed : records) {
            if (Math.floorDiv(timed.timeUs, 1_000_000) != Math.floorDiv(previousUs, 1_000_000)
                    || timed.record instanceof HistoryRecord.RunEnded) {
                writeActivities(previousUs);
            }
            previousUs = timed.timeUs;
            switch (timed.record) {
                case Activity activity -> activities.add(activity);
                case ViewSample sample -> writeRecord(timed.timeUs, sample.mapIds(BlockEncoder::toDifferences));
                default -> writeRecord(timed.timeUs, timed.record);
            }
        }
        writeActivities(previousUs);
        return HistoryFormat.encodeBlock(Deflation.compress(content));
    }

    private void writeActivities(long batchUs) {
        if (!activities.isEmpty()) {
            writeRecord(batchUs, activityCodec.encodeBatch(activities));
            activities.clear();
        }
    }

    private void writeRecord(long recordUs, HistoryRecord record) {
        content.writeSigned(recordUs - timeUs);
        timeUs = recordUs;
        HistoryRecord.CODEC.write(content, record);
    }

    private static List<Long> toDifferences(List<Long> ids) {
        long[] sorted = ids.stream().mapToLong(id -> id).sorted().toArray();
        return IntStream.range(0, sorted.length)
                .mapToObj(index -> sorted[index] - (index == 0 ? 0 : sorted[index - 1]))
                .toList();
    }
}
