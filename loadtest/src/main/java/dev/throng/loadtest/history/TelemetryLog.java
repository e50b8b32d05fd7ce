package dev.throng.loadtest.history;

import dev.throng.protocol.telemetry.Telemetry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Turns cumulative readings into records of the intervals between them. A process's first reading is only a baseline. */
final class TelemetryLog {
    private record Reading(long bootNonce, Telemetry totals) {}

    private final Map<String, Reading> readingsByProcess = new ConcurrentHashMap<>();
    private final Consumer<HistoryRecord> output;

    TelemetryLog(Consumer<HistoryRecord> output) {
        this.output = output;
    }

    void recordReading(String process, long bootNonce, Telemetry totals) {
        Reading previous = readingsByProcess.put(process, new Reading(bootNonce, totals));
        if (previous != null && previous.bootNonce == bootNonce && totals.elapsedUs() > previous.totals.elapsedUs()) {
            output.accept(new HistoryRecord.TelemetrySample(process, totals.minus(previous.totals)));
        }
    }
}
