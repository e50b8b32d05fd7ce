package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.ViolationLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts violations, keeps a sample of each kind, and derives the verdict. Concurrent checks may report violations. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
final class Findings {
    /** Messages that differ only in numbers are of one kind, so that a frequent kind hides no other. */
    private record Kind(Promise promise, boolean safety, String pattern) {}

    private final TimeSeries series;
    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final Map<Kind, FindingSample> samples = new TreeMap<>(Comparator.comparing((Kind kind) -> !kind.safety)
            .thenComparing(Kind::promise)
            .thenComparing(Kind::pattern));
    private final List<String> runMessages = new ArrayList<>();

    private boolean latencyGoalMet = true;
    private boolean loadMissed;
    private boolean serverFailed;

    Findings(TimeSeries series) {
        this.series = series;
        for (Promise promise : Promise.values()) {
            counts.put(promise, 0L);
        }
    }

    /** Reports a wrong answer or a loss, which fails the run however slow the bots were. */
    void reportSafety(Promise promise, long timeUs, String format, Object... arguments) {
        reportSafety(promise, 1, timeUs, String.format(Locale.ROOT, format, arguments));
    }

    void reportSafety(Promise promise, long count, long timeUs, String message) {
        addFinding(true, promise, count, timeUs, message);
    }

    /** Reports a missed deadline, which bots that fell behind could have caused. */
    void reportTiming(Promise promise, long timeUs, String format, Object... arguments) {
        addFinding(false, promise, 1, timeUs, String.format(Locale.ROOT, format, arguments));
    }

    void reportLatencyGoalMissed(String format, Object... arguments) {
        latencyGoalMet = false;
        runMessages.add("latency: " + String.format(Locale.ROOT, format, arguments));
    }

    synchronized void reportLoadMissed(String format, Object... arguments) {
        loadMissed = true;
        runMessages.add("load: " + String.format(Locale.ROOT, format, arguments));
    }

    /** Reports a server that exited by itself or did not return, which fails the run however slow the bots were. */
    synchronized void reportServerFailure(String message) {
        serverFailed = true;
        runMessages.add("server: " + message);
    }

    Verdict getVerdict() {
        if (serverFailed || samples.keySet().stream().anyMatch(Kind::safety)) {
            return Verdict.FAIL;
        }
        if (loadMissed) {
            return Verdict.VOID;
        }
        return latencyGoalMet && samples.isEmpty() ? Verdict.PASS : Verdict.FAIL;
    }

    boolean isLatencyGoalMet() {
        return latencyGoalMet;
    }

    Map<Promise, Long> getCounts() {
        return counts;
    }

    /** Lists the violations of safety first, so that the missed deadlines of an overloaded run cannot hide one. */
    List<String> getMessages() {
        return Stream.of(listMessages(true), runMessages, listMessages(false))
                .flatMap(List::stream)
                .toList();
    }

    List<Report.FindingKind> listKinds() {
        var kinds = new ArrayList<Report.FindingKind>();
        samples.forEach((kind, sample) -> kinds.add(sample.toReport(kind.promise, kind.safety, kind.pattern)));
        return kinds;
    }

    private List<String> listMessages(boolean safety) {
        return Stream.of(Promise.values())
                .flatMap(promise -> samples.entrySet().stream()
                        .filter(entry -> entry.getKey().safety == safety && entry.getKey().promise == promise)
                        .flatMap(entry -> entry.getValue().streamSample())
                        .sorted()
                        .map(finding -> String.format(
                                Locale.ROOT, "%s at %.3f s: %s", promise, finding.timeUs() / 1e6, finding.message())))
                .toList();
    }

    private void addFinding(boolean safety, Promise promise, long count, long timeUs, String message) {
        var kind = new Kind(promise, safety, ViolationLog.toPattern(message));
        synchronized (this) {
            counts.merge(promise, count, Long::sum);
            series.add(Metric.VIOLATIONS, timeUs, count);
            samples.computeIfAbsent(kind, _ -> new FindingSample())
                    .addFinding(new FindingSample.Finding(timeUs, message), count);
        }
    }
}
