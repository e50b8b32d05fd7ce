package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.Violation;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes the violations that a process finds. A frequent kind gets one record a second, with a count and an example, so
 * that a broken run's history stays small and still describes every kind. Thread-safe.
 */
public final class ViolationLog {
    private static final Pattern NUMBERS = Pattern.compile("-?\\d+(?:[.,] ?-?\\d+)*+");
    private static final int MAX_SINGLE_RECORD_COUNT = 100;
    private static final long SUMMARY_INTERVAL_US = 1_000_000;

    private static final class Kind {
        int recordCount;
        long writtenUs;

        @Nullable
        Violation unwritten;
    }

    private final Consumer<Violation> writer;
    private final Map<String, Kind> kindsByPattern = new TreeMap<>();

    ViolationLog(Consumer<Violation> writer) {
        this.writer = writer;
    }

    /** Returns {@code message} with {@code #} for each number. Messages with one pattern are of one kind. */
    public static String toPattern(String message) {
        return NUMBERS.matcher(message).replaceAll("#");
    }

    void addViolation(Promise promise, String message, long nowUs) {
        String pattern = promise + toPattern(message);
        synchronized (this) {
            Kind kind = kindsByPattern.computeIfAbsent(pattern, _ -> new Kind());
            kind.unwritten = new Violation(promise, kind.unwritten == null ? 1 : kind.unwritten.count() + 1, message);
            if (kind.recordCount < MAX_SINGLE_RECORD_COUNT || nowUs - kind.writtenUs >= SUMMARY_INTERVAL_US) {
                kind.recordCount++;
                kind.writtenUs = nowUs;
                writeKind(kind);
            }
        }
    }

    synchronized void flush() {
        kindsByPattern.values().forEach(this::writeKind);
    }

    private void writeKind(Kind kind) {
        if (kind.unwritten != null) {
            writer.accept(kind.unwritten);
            kind.unwritten = null;
        }
    }
}
