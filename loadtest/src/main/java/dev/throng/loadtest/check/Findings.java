package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts violations, keeps the first few of each promise, and derives the verdict. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
final class Findings {
    private static final int MAX_MESSAGES_PER_KIND = 3;
    private static final int MAX_MESSAGES_PER_PROMISE = 12;

    private final TimeSeries series;
    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> timingMessages = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> safetyMessages = new EnumMap<>(Promise.class);
    private final Map<String, Integer> countsByKind = new HashMap<>();
    private final List<String> runMessages = new ArrayList<>();

    private boolean latencyGoalMet = true;
    private boolean loadMissed;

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
        add(safetyMessages, promise, count, timeUs, message);
    }

    /** Reports a missed deadline, which bots that fell behind could have caused. */
    void reportTiming(Promise promise, long timeUs, String format, Object... arguments) {
        add(timingMessages, promise, 1, timeUs, String.format(Locale.ROOT, format, arguments));
    }

    void reportLatencyGoalMissed(String format, Object... arguments) {
        latencyGoalMet = false;
        runMessages.add("latency: " + String.format(Locale.ROOT, format, arguments));
    }

    void reportLoadMissed(String format, Object... arguments) {
        loadMissed = true;
        runMessages.add("load: " + String.format(Locale.ROOT, format, arguments));
    }

    Verdict getVerdict() {
        if (!safetyMessages.isEmpty()) {
            return Verdict.FAIL;
        }
        if (loadMissed) {
            return Verdict.VOID;
        }
        return latencyGoalMet && timingMessages.isEmpty() ? Verdict.PASS : Verdict.FAIL;
    }

    boolean isLatencyGoalMet() {
        return latencyGoalMet;
    }

    Map<Promise, Long> getCounts() {
        return counts;
    }

    /** Lists the violations of safety first, so that the missed deadlines of an overloaded run cannot hide one. */
    List<String> getMessages() {
        var all = new ArrayList<String>();
        safetyMessages.values().forEach(all::addAll);
        all.addAll(runMessages);
        timingMessages.values().forEach(all::addAll);
        return all;
    }

    private void add(Map<Promise, List<String>> messages, Promise promise, long count, long timeUs, String message) {
        counts.merge(promise, count, Long::sum);
        series.add(Metric.VIOLATIONS, timeUs, count);
        List<String> kept = messages.computeIfAbsent(promise, _ -> new ArrayList<>());
        if (kept.size() < MAX_MESSAGES_PER_PROMISE
                && countsByKind.merge(promise + removeNumbers(message), 1, Integer::sum) <= MAX_MESSAGES_PER_KIND) {
            kept.add(String.format(Locale.ROOT, "%s at %.3f s: %s", promise, timeUs / 1e6, message));
        }
    }

    /** Messages that differ only in numbers are of one kind, so that a frequent kind hides no other. */
    private static String removeNumbers(String message) {
        var text = new StringBuilder();
        message.chars().filter(Character::isLetter).forEach(text::appendCodePoint);
        return text.toString();
    }
}
