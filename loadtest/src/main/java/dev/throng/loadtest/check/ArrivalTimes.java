package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.ViewFilled;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** Measures reconnects, and the time from a login or a teleport to a complete view. It judges nothing. */
final class ArrivalTimes implements Check {
    /** Positions are samples, so avatars near the view's edge are uncertain. */
    private static final double COMPLETE_FRACTION = 0.95;

    private final Run run;
    private final Histogram loginToViewUs = new Histogram(3);
    private final Histogram teleportToViewUs = new Histogram(3);
    private final Histogram reconnectUs = new Histogram(3);

    ArrivalTimes(Run run) {
        this.run = run;
    }

    Report.Distribution getLoginToView() {
        return WindowedLatency.toDistribution(loginToViewUs);
    }

    Report.Distribution getTeleportToView() {
        return WindowedLatency.toDistribution(teleportToViewUs);
    }

    Report.Distribution getReconnect() {
        return WindowedLatency.toDistribution(reconnectUs);
    }

    @Override
    public void onEntry(Entry entry) {
        if (entry.record() instanceof HistoryRecord.Reconnected reconnected) {
            run.countEvidence("reconnects", 1);
            reconnectUs.recordValue(Math.max(0, reconnected.durationUs()));
        } else if (entry.record() instanceof ViewFilled filled) {
            onViewFilled(entry, filled);
        }
    }

    private void onViewFilled(Entry entry, ViewFilled filled) {
        Avatar avatar = run.avatars.get(filled.avatarId());
        Snapshot last = run.positions.getSnapshot(Snapshot.toSlot(entry.timeUs()));
        if (!last.isCurrent(avatar)) {
            return;
        }
        // Only avatars that were there first and stayed count: the crowd may grow or shrink while the view fills.
        Snapshot first = run.positions.getSnapshot(Math.max(1, Snapshot.toSlot(entry.toRunTimeUs(filled.arrivedUs()))));
        long neighbourCount = Arrays.stream(last.findWithin(avatar, ViewCheck.VIEW_RADIUS))
                .mapToObj(run.avatars.getAll()::get)
                .filter(other -> other != avatar
                        && first.isCurrent(other)
                        && first.getDistance(other, last.getX(avatar), last.getY(avatar)) <= ViewCheck.VIEW_RADIUS)
                .limit(ViewCheck.SECOND_TIER_COUNT)
                .count();
        int requiredCount = (int) (COMPLETE_FRACTION * neighbourCount);
        long elapsedUs = filled.steps().stream()
                .filter(step -> step.avatarCount() >= requiredCount)
                .mapToLong(ViewFilled.Step::elapsedUs)
                .findFirst()
                .orElse(entry.timeUs() - entry.toRunTimeUs(filled.dueUs()));
        run.countEvidence(filled.teleport() ? "viewsAfterTeleport" : "viewsAfterLogin", 1);
        (filled.teleport() ? teleportToViewUs : loginToViewUs).recordValue(Math.max(0, elapsedUs));
    }
}
