package dev.throng.loadtest.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The times at which more servers are stopped or isolated than the two that P5 covers. Within one zone that is a zone
 * loss, which has its own deadlines and may stop no region. Otherwise it is a mass failure, which may.
 */
final class MassFailures {
    private static final int TOLERATED_FAILURE_COUNT = 2;

    private final List<Fault> stops = new ArrayList<>();
    private final List<Interval> intervals = new ArrayList<>();
    private final List<Interval> suspensions = new ArrayList<>();
    private final ZoneMap zones;
    private final boolean timingChecked;

    /** An untimed run has disk and network faults that its history omits, so zones and replicas prove nothing there. */
    MassFailures(ZoneMap zones, boolean timingChecked) {
        this.zones = zones;
        this.timingChecked = timingChecked;
    }

    /** Returns each mass failure, until {@link DeadlineExemptions#SETTLING_US} after its end. */
    List<Interval> getIntervals() {
        return intervals;
    }

    /** Returns the parts of {@link #getIntervals} in which any shard may be stopped or settling, such as a home shard. */
    List<Interval> getSuspensions() {
        return suspensions;
    }

    void onFailureStarted(Fault failure) {
        if (failure.isStopOrIsolation()) {
            stops.add(failure);
        }
        if (!isOpen(intervals) && isMassFailure(failure.startUs)) {
            intervals.add(new Interval(failure.startUs, Interval.OPEN_US));
        }
        if (isOpen(intervals) && !isOpen(suspensions) && !failure.nodeIds.isEmpty()) {
            boolean failoverSuffices = timingChecked && failure.quorumsKept;
            suspensions.add(new Interval(
                    failure.startUs,
                    failoverSuffices ? failure.startUs + DeadlineExemptions.SETTLING_US : Interval.OPEN_US));
        }
        if (failure.isStopOrIsolation() && isZoneLoss(failure.startUs)) {
            stops.stream().filter(stop -> stop.incidentUs == failure.incidentUs).forEach(stop -> stop.zoneLoss = true);
        }
    }

    void onFailureEnded(Fault failure) {
        if (!isMassFailure(failure.endUs)) {
            closeLast(intervals, failure.endUs + DeadlineExemptions.SETTLING_US);
            closeLast(suspensions, failure.endUs + DeadlineExemptions.SETTLING_US);
        }
    }

    private boolean isMassFailure(long timeUs) {
        Set<Integer> nodeIds = findStoppedIds(timeUs, stop -> stop.nodeIds);
        return nodeIds.size() > TOLERATED_FAILURE_COUNT && !(timingChecked && zones.isWithinRedundantZone(nodeIds));
    }

    /** One or two nodes are a zone loss only if they are a whole zone, and gateways have failed with them. */
    private boolean isZoneLoss(long timeUs) {
        Set<Integer> nodeIds = findStoppedIds(timeUs, stop -> stop.nodeIds);
        return timingChecked
                && zones.isWithinRedundantZone(nodeIds)
                && findStoppedIds(timeUs, stop -> stop.serverIds).size() > TOLERATED_FAILURE_COUNT
                && (nodeIds.size() > TOLERATED_FAILURE_COUNT || zones.countCoveredZones(nodeIds) > 0);
    }

    private Set<Integer> findStoppedIds(long timeUs, Function<Fault, List<Integer>> idsByFault) {
        return stops.stream()
                .filter(stop -> stop.endUs > timeUs)
                .flatMap(stop -> idsByFault.apply(stop).stream())
                .collect(Collectors.toSet());
    }

    private static boolean isOpen(List<Interval> list) {
        return !list.isEmpty() && list.getLast().endUs() == Interval.OPEN_US;
    }

    private static void closeLast(List<Interval> list, long endUs) {
        if (isOpen(list)) {
            list.add(new Interval(list.removeLast().startUs(), endUs));
        }
    }
}
