package dev.throng.loadtest.check;

import dev.throng.loadtest.history.RunPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Voids a run unless each fault of its scenario was injected as listed, and each stop of a node was real. */
final class InjectionCheck implements Check {
    /** Faults of a remote cluster are injected by another program, on another clock. */
    private static final long MAX_START_ERROR_US = 10_000_000;

    private static final double MIN_DURATION_FRACTION = 0.9;

    /** No client can stay up to date for this long with an owner that has stopped. */
    private static final long STOP_PROOF_US = 2_000_000;

    private final Run run;

    InjectionCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        for (Fault fault : run.faults.getAll()) {
            if (fault.isStop()
                    && Snapshot.toSlot(fault.startUs + STOP_PROOF_US) == snapshot.slot
                    && fault.endUs >= fault.startUs + STOP_PROOF_US) {
                checkStop(fault, snapshot.getTimeUs());
            }
        }
    }

    @Override
    public void finish() {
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
                                    listed.serverCount() == RunPlan.Fault.ALL_NODES ? "all" : listed.serverCount(),
                                    listed.durationMs() / 1e3));
        }
    }

    private boolean isInjectionOf(RunPlan.Fault listed, Fault fault) {
        return fault.kind == listed.kind()
                && Math.abs(fault.startUs - listed.startMs() * 1000) <= MAX_START_ERROR_US
                && (listed.serverCount() == RunPlan.Fault.ALL_NODES
                        ? coversAllNodes(fault)
                        : fault.serverIds.stream().distinct().count() >= listed.serverCount())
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
