package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Long2LongHashMap;

/**
 * Checks recovery (P5, zones) and lists the outages. A hit avatar's recovery time is its longest wait that overlaps the
 * hit: for an acknowledgement, as an observer, or as seen by others. Each set of simultaneous faults is judged by itself.
 */
final class RecoveryTracker {
    private static final long MAX_P99_US = 500_000;
    private static final long MAX_ZONE_P99_US = 2_000_000;

    /** The waits that one set of simultaneous faults caused. Each map has an avatar's longest one. */
    private static final class Incident {
        final Long2LongHashMap waitsUs = new Long2LongHashMap(-1);

        /** The waits, or their parts, that no mass failure exempts from the limits. */
        final Long2LongHashMap limitedWaitsUs = new Long2LongHashMap(-1);

        /** The limited waits in which neither the observer nor the subject lost its gateway. */
        final Long2LongHashMap survivorWaitsUs = new Long2LongHashMap(-1);

        /** The waits for an acknowledgement that outlasted a failover. */
        final Long2LongHashMap outageWaitsUs = new Long2LongHashMap(-1);

        boolean zoneLoss;

        long getMaxRecoveryUs() {
            return zoneLoss ? DeadlineExemptions.ZONE_RECOVERY_US : DeadlineExemptions.RECOVERY_US;
        }
    }

    private final Run run;
    private final Map<Long, Incident> incidentsByStartUs = new TreeMap<>();

    RecoveryTracker(Run run) {
        this.run = run;
    }

    /** Records a wait that no mass failure interrupted, and returns true if a fault hit the avatar. */
    boolean tryRecord(Avatar avatar, Avatar otherParty, Interval wait) {
        Fault failure = run.exemptions.findRecoveringFailure(avatar, wait);
        if (failure == null) {
            return false;
        }
        Incident incident = recordWait(failure, avatar, wait);
        if (run.exemptions.startsInScenario(wait)) {
            raiseWait(incident.limitedWaitsUs, avatar, wait);
            Interval recovery = DeadlineExemptions.getRecoveryInterval(failure);
            if (failure.zoneLoss
                    && !run.exemptions.isGatewayLost(avatar, recovery)
                    && !run.exemptions.isGatewayLost(otherParty, recovery)) {
                raiseWait(incident.survivorWaitsUs, avatar, wait);
            }
        }
        return true;
    }

    /** Records the whole of a wait for an acknowledgement, if a failure caused it. One that outlasts a failover is an outage. */
    void recordInputWait(Avatar avatar, Interval wait) {
        Fault failure = run.exemptions.findInterruptingFailure(avatar, wait);
        failure = failure != null ? failure : run.exemptions.findRecoveringFailure(avatar, wait);
        if (failure != null) {
            Incident incident = recordWait(failure, avatar, wait);
            if (run.plan.timingChecked() && wait.getDurationUs() > incident.getMaxRecoveryUs() + run.getRoundTripUs()) {
                raiseWait(incident.outageWaitsUs, avatar, wait);
            }
        }
    }

    void checkLimits() {
        incidentsByStartUs.forEach((startUs, incident) -> {
            Long2LongHashMap waits = incident.limitedWaitsUs;
            Report.Distribution recovery = getDistribution(waits);
            double p99Ms = incident.zoneLoss
                    ? getDistribution(incident.survivorWaitsUs).p99()
                    : recovery.p99();
            if (p99Ms > ((incident.zoneLoss ? MAX_ZONE_P99_US : MAX_P99_US) + run.getRoundTripUs()) / 1e3
                    || recovery.max() > (incident.getMaxRecoveryUs() + run.getRoundTripUs()) / 1e3) {
                long slowestId = Collections.max(
                        waits.keySet(), Comparator.comparingLong((Long id) -> waits.get(id.longValue())));
                run.findings.reportTiming(
                        Promise.P5,
                        startUs,
                        incident.zoneLoss
                                ? "of the %d avatars that a zone loss hit, those of surviving gateways resumed in %.0f ms (p99), and avatar %d in %.0f ms; the limits are 2 s and 5 s"
                                : "the %d avatars that a fault hit resumed in %.0f ms (p99), avatar %d in %.0f ms; the limits are 500 ms and 2 s",
                        waits.size(),
                        p99Ms,
                        slowestId,
                        recovery.max());
            }
        });
    }

    Report.Distribution getWorstDistribution() {
        return incidentsByStartUs.values().stream()
                .map(incident -> getDistribution(incident.waitsUs))
                .reduce(
                        new Report.Distribution(0, 0, 0),
                        (first, second) -> new Report.Distribution(
                                Math.max(first.p50(), second.p50()),
                                Math.max(first.p99(), second.p99()),
                                Math.max(first.max(), second.max())));
    }

    List<Report.Outage> listOutages() {
        var outages = new ArrayList<Report.Outage>();
        incidentsByStartUs.forEach((startUs, incident) -> {
            if (!incident.outageWaitsUs.isEmpty()) {
                outages.add(new Report.Outage(
                        startUs / 1e6, incident.outageWaitsUs.size(), incident.outageWaitsUs.maxValue() / 1e6));
            }
        });
        return outages;
    }

    List<Report.Fault> getFaults() {
        return run.faults.getAll().stream()
                .map(fault -> {
                    Incident incident = incidentsByStartUs.getOrDefault(fault.incidentUs, new Incident());
                    return new Report.Fault(
                            fault.startUs / 1e6,
                            fault.kind,
                            fault.serverIds,
                            fault.zoneLoss,
                            run.exemptions.isMassFailure(Interval.at(fault.startUs)),
                            !incident.outageWaitsUs.isEmpty(),
                            incident.waitsUs.size(),
                            getDistribution(incident.waitsUs));
                })
                .toList();
    }

    private Incident recordWait(Fault failure, Avatar avatar, Interval wait) {
        run.series.raise(Metric.MAX_RECOVERY_MS, wait.startUs(), wait.getDurationUs() / 1e3);
        Incident incident = incidentsByStartUs.computeIfAbsent(failure.incidentUs, _ -> new Incident());
        incident.zoneLoss |= failure.zoneLoss;
        if (run.exemptions.startsInScenario(wait)) {
            raiseWait(incident.waitsUs, avatar, wait);
        }
        return incident;
    }

    private static void raiseWait(Long2LongHashMap waitsUs, Avatar avatar, Interval wait) {
        waitsUs.put(avatar.id, Math.max(wait.getDurationUs(), waitsUs.get(avatar.id)));
    }

    private static Report.Distribution getDistribution(Long2LongHashMap waits) {
        var histogram = new Histogram(3);
        waits.forEachLong((_, waitUs) -> histogram.recordValue(waitUs));
        return WindowedLatency.toDistribution(histogram);
    }
}
