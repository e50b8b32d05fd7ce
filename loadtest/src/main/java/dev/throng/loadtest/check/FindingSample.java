package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Counts the findings of one kind, and keeps a sample of them that does not depend on the order of their arrival. */
final class FindingSample {
    private static final int SAMPLE_SIZE = 3;

    record Finding(long timeUs, String message) implements Comparable<Finding> {
        private static final Comparator<Finding> ORDER =
                Comparator.comparingLong(Finding::timeUs).thenComparing(Finding::message);

        @Override
        public int compareTo(Finding other) {
            return ORDER.compare(this, other);
        }
    }

    private final NavigableSet<Finding> earliestFindings = new TreeSet<>();
    private final NavigableMap<Integer, Finding> firstFindingsBySecond = new TreeMap<>();
    private final NavigableMap<Integer, Long> countsBySecond = new TreeMap<>();

    void addFinding(Finding finding, long count) {
        int second = Run.toSecond(finding.timeUs);
        countsBySecond.merge(second, count, Long::sum);
        firstFindingsBySecond.merge(second, finding, BinaryOperator.minBy(Finding.ORDER));
        earliestFindings.add(finding);
        if (earliestFindings.size() > SAMPLE_SIZE) {
            earliestFindings.removeLast();
        }
    }

    /** Returns a finding from the first, the last and the peak second, and fills the sample from the median second and the start. */
    Stream<Finding> streamSample() {
        int medianSecond = List.copyOf(countsBySecond.keySet()).get(countsBySecond.size() / 2);
        Stream<Finding> spread = Stream.of(
                        countsBySecond.firstKey(), countsBySecond.lastKey(), findPeakSecond(), medianSecond)
                .map(firstFindingsBySecond::get);
        return Stream.concat(spread, earliestFindings.stream()).distinct().limit(SAMPLE_SIZE);
    }

    Report.FindingKind toReport(Promise promise, boolean safety, String pattern) {
        return new Report.FindingKind(
                promise,
                safety,
                pattern,
                countsBySecond.values().stream().mapToLong(Long::longValue).sum(),
                findPeakSecond(),
                countsBySecond);
    }

    private int findPeakSecond() {
        return Collections.max(countsBySecond.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }
}
