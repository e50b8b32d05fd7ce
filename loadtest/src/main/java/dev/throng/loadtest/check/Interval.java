package dev.throng.loadtest.check;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The time from {@code startUs} to {@code endUs} on the run's axis, both included. */
record Interval(long startUs, long endUs) {
    /** The end of an interval that is still open. A duration can be added to it without overflow. */
    static final long OPEN_US = Long.MAX_VALUE / 4;

    static Interval at(long timeUs) {
        return new Interval(timeUs, timeUs);
    }

    long getDurationUs() {
        return endUs - startUs;
    }

    Interval extendBy(long durationUs) {
        return new Interval(startUs, endUs + durationUs);
    }

    boolean overlaps(Interval other) {
        return startUs <= other.endUs && endUs >= other.startUs;
    }

    /** Returns the common part of two intervals that overlap. */
    Interval intersect(Interval other) {
        return new Interval(Math.max(startUs, other.startUs), Math.min(endUs, other.endUs));
    }

    boolean overlapsAny(List<Interval> others) {
        for (Interval other : others) {
            if (overlaps(other)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the longest part of this interval that lies outside all of {@code excluded}, or null if none does. */
    @Nullable
    Interval findLongestPartOutside(List<Interval> excluded) {
        if (!overlapsAny(excluded)) {
            return this;
        }
        Interval longest = at(startUs);
        long partStartUs = startUs;
        for (Interval next : excluded.stream()
                .filter(this::overlaps)
                .sorted(Comparator.comparingLong(Interval::startUs))
                .toList()) {
            longest = selectLonger(longest, new Interval(partStartUs, next.startUs));
            partStartUs = Math.max(partStartUs, next.endUs);
        }
        longest = selectLonger(longest, new Interval(partStartUs, endUs));
        return longest.getDurationUs() > 0 ? longest : null;
    }

    private static Interval selectLonger(Interval first, Interval second) {
        return second.getDurationUs() > first.getDurationUs() ? second : first;
    }
}
