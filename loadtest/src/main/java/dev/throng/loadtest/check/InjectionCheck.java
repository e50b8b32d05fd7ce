package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.RunPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Voids a run unless each fault of its scenario was injected as listed, and the histories contradict none. Fails it if a server failed by itself. */
final class InjectionCheck implements Check {
    /** Faults of a remote cluster are injected by another program, on another clock. */
    private static final long MAX_START_ERROR_US = 10_000_000;

    private static final double MIN_DURATION_FRACTION = 0.9;

    /** No client can stay up to date for this long with an owner that has stopped or is cut off. */
    private static final long STOP_PROOF_US = 2_000_000;

    /** A process of a server, which has answered at short intervals from {@code responsiveUs} until {@code lastUs}. */
    private record SampledProcess(long bootNonce, long firstUs, long responsiveUs, long lastUs) {}

    private final Run run;
    /** The servers that a status sample or a client has named. */
    private final Set<Integer> knownServerIds = new HashSet<>();

    private final Map<Integer, SampledProcess> processesByServerId = new HashMap<>();
    private final Set<Fault> contradictedFaults = new HashSet<>();

    InjectionCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case HistoryRecord.ServerFailed(String message) -> run.findings.reportServerFailure(message);
            case HistoryRecord.InjectionFailed(String message) -> run.findings.reportLoadMissed("%s", message);
            case HistoryRecord.RouteChanged route -> {
                knownServerIds.add(route.ownerNodeId());
                knownServerIds.add(route.gatewayNodeId());
            }
            case HistoryRecord.ServerSample sample -> {
                knownServerIds.add(sample.nodeId());
                checkProcess(sample, entry.timeUs());
            }
            default -> {}
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        for (Fault fault : run.faults.getAll()) {
            if (fault.preventsCommits()
                    && Snapshot.toSlot(fault.startUs + STOP_PROOF_US) == snapshot.slot
                    && fault.endUs >= fault.startUs + STOP_PROOF_US) {
                checkStop(fault, snapshot.getTimeUs());
            }
        }
    }

    @Override
    public void finish() {
        run.faults.getAll().forEach(this::checkServersExist);
        var unmatched = new ArrayList<>(run.faults.getAll());
        for (RunPlan.Fault listed : run.plan.faults()) {
            unmatched.stream()
                    .filter(fault -> isInjectionOf(listed, fault))
                    .min(Comparator.comparingInt((Fault fault) -> fault.serverIds.size())
                            .thenComparingLong(fault -> Math.abs(fault.startUs - listed.startMs() * 1000)
                                    + Math.abs(fault.getInterval().getDurationUs() - listed.durationMs() * 1000)))
                    .ifPresentOrElse(
                            unmatched::remove,
                            () -> run.findings.reportLoadMissed(
                                    "the scenario's fault %s at %.1f s was not injected into %s servers for %.1f s",
                                    listed.kind(),
                                    listed.startMs() / 1e3,
                                    switch (listed.serverCount()) {
                                        case RunPlan.Fault.ALL_NODES -> "all";
                                        case RunPlan.Fault.WHOLE_ZONE -> "all of a zone's";
                                        default -> listed.serverCount();
                                    },
                                    listed.durationMs() / 1e3));
        }
    }

    /** Without status samples a spare node is unknown, so only a mass failure, which exempts deadlines, needs known servers. */
    private void checkServersExist(Fault fault) {
        List<Integer> unknownIds = fault.serverIds.stream()
                .filter(serverId -> !knownServerIds.contains(serverId))
                .toList();
        if (!unknownIds.isEmpty()
                && (!processesByServerId.isEmpty() || run.exemptions.isMassFailure(fault.getInterval()))) {
            run.findings.reportLoadMissed(
                    "the fault %s at %.1f s names servers %s, which no status sample or client has seen; check the identifiers and --admin",
                    fault.kind, fault.startUs / 1e6, unknownIds);
        }
    }

    /** A killed process never answers again, and a paused one leaves a gap in its samples. */
    private void checkProcess(HistoryRecord.ServerSample sample, long timeUs) {
        SampledProcess previous = processesByServerId.get(sample.nodeId());
        SampledProcess process = previous == null || previous.bootNonce != sample.bootNonce()
                ? new SampledProcess(sample.bootNonce(), timeUs, timeUs, timeUs)
                : new SampledProcess(
                        sample.bootNonce(),
                        previous.firstUs,
                        timeUs - previous.lastUs < STOP_PROOF_US ? previous.responsiveUs : timeUs,
                        timeUs);
        processesByServerId.put(sample.nodeId(), process);
        for (Fault fault : run.faults.getAll()) {
            if (fault.serverIds.contains(sample.nodeId())
                    && isContradicted(fault, process)
                    && contradictedFaults.add(fault)) {
                run.findings.reportLoadMissed(
                        "the fault %s at %.1f s was not injected: the same process of server %d went on reporting its status",
                        fault.kind, fault.startUs / 1e6, sample.nodeId());
            }
        }
    }

    private static boolean isContradicted(Fault fault, SampledProcess process) {
        boolean outlasted = process.lastUs >= fault.startUs + MAX_START_ERROR_US;
        return switch (fault.effect) {
            case KILLED -> outlasted && process.firstUs < fault.startUs;
            case PAUSED ->
                outlasted
                        && process.responsiveUs < fault.startUs
                        && fault.getInterval().getDurationUs() > STOP_PROOF_US + Run.SECOND_US;
            default -> false;
        };
    }

    private boolean isInjectionOf(RunPlan.Fault listed, Fault fault) {
        return fault.kind == listed.kind()
                && Math.abs(fault.startUs - listed.startMs() * 1000) <= MAX_START_ERROR_US
                && switch (listed.serverCount()) {
                    case RunPlan.Fault.ALL_NODES -> coversAllNodes(fault);
                    case RunPlan.Fault.WHOLE_ZONE ->
                        run.zones.isEmpty() || run.zones.countCoveredZones(fault.serverIds) > 0;
                    default -> fault.serverIds.stream().distinct().count() >= listed.serverCount();
                }
                && fault.getInterval().getDurationUs() >= (long) (MIN_DURATION_FRACTION * listed.durationMs() * 1000);
    }

    /** A node that already has a fault is left out. */
    private boolean coversAllNodes(Fault fault) {
        return run.faults.getAll().stream()
                .filter(other -> other.getInterval().overlaps(Interval.at(fault.startUs)))
                .flatMap(other -> other.serverIds.stream())
                .toList()
                .containsAll(fault.knownOwnerIds);
    }

    private void checkStop(Fault fault, long timeUs) {
        List<Snapshot> snapshots = run.positions.getSnapshots(fault.startUs, timeUs);
        run.avatars.getAll().stream()
                .filter(avatar -> fault.nodeIds.contains(avatar.findOwnerNodeId(timeUs)))
                .filter(avatar -> snapshots.stream()
                        .allMatch(snapshot -> snapshot.isCurrent(avatar)
                                && avatar.findOwnerNodeId(snapshot.getTimeUs()) == avatar.findOwnerNodeId(timeUs)))
                .findFirst()
                .ifPresent(avatar -> run.findings.reportLoadMissed(
                        "the fault %s at %.1f s was not injected: node %d acknowledged the inputs of avatar %d for 2 s more",
                        fault.kind, fault.startUs / 1e6, avatar.findOwnerNodeId(timeUs), avatar.id));
    }
}
