package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.loadtest.history.HistoryRecord.ActivityBatch;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Stores {@link Activity} records by column, each value as its difference from the same avatar's previous record. One
 * instance encodes or decodes all batches of one history, in order.
 */
final class ActivityCodec {
    private static final int COORDINATE_COUNT = 2 * Activity.SLOTS_PER_SECOND;
    private static final int SECOND = COORDINATE_COUNT;
    private static final int SLOT_MASK = SECOND + 1;
    private static final int INPUTS = SECOND + 2;
    private static final int LATE_INPUTS = SECOND + 3;
    private static final int DELAY = SECOND + 4;
    private static final int DUE_TICK = SECOND + 5;
    private static final int DUE_PHASE = SECOND + 6;
    private static final int OBSERVATIONS = SECOND + 7;
    private static final int MARKED = SECOND + 8;
    private static final int BYTES = SECOND + 9;
    private static final int FIELD_COUNT = SECOND + 10;

    private final Long2ObjectHashMap<long[]> previousFields = new Long2ObjectHashMap<>();

    ActivityBatch encodeBatch(List<Activity> activities) {
        List<ByteWriter> columns =
                Stream.generate(ByteWriter::new).limit(FIELD_COUNT + 1).toList();
        long avatarId = 0;
        for (Activity activity : activities.stream()
                .sorted(Comparator.comparingLong(Activity::avatarId))
                .toList()) {
            columns.getLast().writeVarint(activity.avatarId() - avatarId);
            avatarId = activity.avatarId();
            long[] previous = getPreviousFields(avatarId);
            long[] fields = toFields(activity);
            for (int index = 0; index < FIELD_COUNT; index++) {
                columns.get(index).writeSigned(fields[index] - previous[index]);
                previous[index] = fields[index];
            }
        }
        return new ActivityBatch(columns.stream().map(Deflation::compress).toList());
    }

    /** The list holds one array, and creates each element on demand: the checker retains millions of them. */
    List<Activity> decodeBatch(ActivityBatch batch) {
        if (batch.columns().size() != FIELD_COUNT + 1) {
            throw new MalformedMessageException(
                    "columnCount=%d must be %d".formatted(batch.columns().size(), FIELD_COUNT + 1));
        }
        ByteReader[] columns =
                batch.columns().stream().map(Deflation::decompress).toArray(ByteReader[]::new);
        var avatarIds = new LongArrayList();
        for (long avatarId = 0; columns[FIELD_COUNT].hasRemaining(); ) {
            avatarId += columns[FIELD_COUNT].readVarint();
            avatarIds.addLong(avatarId);
        }
        var rows = new long[avatarIds.size() * FIELD_COUNT];
        for (int row = 0; row < avatarIds.size(); row++) {
            long[] fields = getPreviousFields(avatarIds.getLong(row));
            for (int index = 0; index < FIELD_COUNT; index++) {
                fields[index] += columns[index].readSigned();
            }
            System.arraycopy(fields, 0, rows, row * FIELD_COUNT, FIELD_COUNT);
        }
        return new AbstractList<>() {
            @Override
            public Activity get(int row) {
                return toActivity(avatarIds.getLong(row), rows, row * FIELD_COUNT);
            }

            @Override
            public int size() {
                return avatarIds.size();
            }
        };
    }

    private long[] getPreviousFields(long avatarId) {
        return previousFields.computeIfAbsent(avatarId, (long _) -> new long[FIELD_COUNT]);
    }

    private static long[] toFields(Activity activity) {
        var fields = new long[FIELD_COUNT];
        for (int index = 0; index < COORDINATE_COUNT; index++) {
            fields[index] = activity.coordinates().get(index);
        }
        // A bot's inputs are due at one phase of each tick.
        long dueUs = activity.maxDelayDueUs() - activity.second() * 1_000_000L;
        fields[SECOND] = activity.second();
        fields[SLOT_MASK] = activity.currentSlotMask();
        fields[INPUTS] = activity.inputCount();
        fields[LATE_INPUTS] = activity.lateInputCount();
        fields[DELAY] = Math.ceilDiv(activity.maxDelayUs(), 1000);
        fields[DUE_TICK] = Math.floorDiv(dueUs, Session.TICK_US);
        fields[DUE_PHASE] = Math.floorMod(dueUs, Session.TICK_US);
        fields[OBSERVATIONS] = activity.observationCount();
        fields[MARKED] = activity.markedCount();
        fields[BYTES] = activity.byteCount() / Activity.BYTE_COUNT_UNIT;
        return fields;
    }

    private static Activity toActivity(long avatarId, long[] rows, int offset) {
        List<Integer> coordinates = new AbstractList<>() {
            @Override
            public Integer get(int index) {
                return (int) rows[offset + Objects.checkIndex(index, COORDINATE_COUNT)];
            }

            @Override
            public int size() {
                return COORDINATE_COUNT;
            }
        };
        return new Activity(
                avatarId,
                (int) rows[offset + SECOND],
                coordinates,
                (int) rows[offset + SLOT_MASK],
                (int) rows[offset + INPUTS],
                (int) rows[offset + LATE_INPUTS],
                rows[offset + DELAY] * 1000,
                rows[offset + SECOND] * 1_000_000
                        + rows[offset + DUE_TICK] * Session.TICK_US
                        + rows[offset + DUE_PHASE],
                (int) rows[offset + OBSERVATIONS],
                (int) rows[offset + MARKED],
                rows[offset + BYTES] * Activity.BYTE_COUNT_UNIT);
    }
}
