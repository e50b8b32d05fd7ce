package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import java.util.List;

/**
 * A record on the run's common time axis.
 *
 * @param offsetUs what to add to the times inside {@code record}; {@code timeUs} already includes it
 * @param activities the contents of {@code record} if it is an {@link HistoryRecord.ActivityBatch}, and otherwise empty
 */
record Entry(
        int historyIndex, long offsetUs, long timeUs, HistoryRecord record, List<HistoryRecord.Activity> activities) {
    long toRunTimeUs(long recordedUs) {
        return recordedUs + offsetUs;
    }

    /** Returns a key for a session that is unique in the run. */
    long toSessionKey(int sessionId) {
        return (long) historyIndex << 32 | sessionId;
    }
}
