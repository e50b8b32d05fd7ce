package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.node.Rectangle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows one drifting crowd, and checks that repartitioning moves under 5% of it a minute (P7). Nodes report only how many avatars
 * they have moved, so the crowd is charged with every move that cannot be shown to concern others.
 */
final class DriftTracker {
    private static final long MIN_SETTLING_MS = 60_000;
    private static final int MINUTE_SECONDS = 60;
    private static final double MAX_MOVED_FRACTION = 0.05;

    /** For how long the loss of a leaf explains a node's moves. */
    private static final long MAX_MOVE_DELAY_US = 5_000_000;

    /** The distance by which the crowd and the borders of its owners can exceed its sampled bounds. */
    private static final int CROWD_MARGIN = 10_000;

    /** A node's latest report, when it last lost a leaf near the crowd, and until when its moves may come from leaves that it has lost elsewhere. */
    private record NodeReport(long timeUs, ServerSample sample, long nearLossUs, long distantLossEndUs) {}

    private final Run run;
    private final RunPlan.Oscillation oscillation;
    private final Map<Integer, NodeReport> reports = new HashMap<>();
    private final Map<Integer, Long> moveCountBySecond = new HashMap<>();
    private Rectangle crowdBounds = Rectangle.WORLD;

    DriftTracker(Run run, RunPlan.Oscillation oscillation) {
        this.run = run;
        this.oscillation = oscillation;
    }

    void onSecond(Snapshot snapshot) {
        crowdBounds = streamCrowd()
                .filter(snapshot::contains)
                .map(avatar -> Rectangle.ofPoint(snapshot.getX(avatar), snapshot.getY(avatar)))
                .reduce(Rectangle::union)
                .orElse(Rectangle.WORLD)
                .expand(CROWD_MARGIN);
    }

    /** Charges no move of a node that has lost only distant leaves, and no more than the node owned of the crowd. */
    void onSample(long timeUs, ServerSample sample) {
        NodeReport previous =
                reports.getOrDefault(sample.nodeId(), new NodeReport(timeUs, sample, Long.MIN_VALUE, Long.MIN_VALUE));
        List<Rectangle> lostLeaves = streamLeaves(previous.sample)
                .filter(leaf -> streamLeaves(sample).noneMatch(kept -> kept.contains(leaf)))
                .toList();
        long nearCount = lostLeaves.stream().filter(crowdBounds::intersects).count();
        var report = new NodeReport(
                timeUs,
                sample,
                nearCount > 0 ? timeUs : previous.nearLossUs,
                lostLeaves.size() > nearCount ? timeUs + MAX_MOVE_DELAY_US : previous.distantLossEndUs);
        reports.put(sample.nodeId(), report);
        long moveCount = sample.repartitionMoveCount()
                - (previous.sample.bootNonce() == sample.bootNonce() ? previous.sample.repartitionMoveCount() : 0);
        boolean distantLoss = timeUs <= report.distantLossEndUs;
        if (moveCount == 0 || (distantLoss && timeUs > report.nearLossUs + MINUTE_SECONDS * Run.SECOND_US)) {
            return;
        }
        // A report and a client's route are each up to a second late.
        var interval = new Interval(previous.timeUs - Run.SECOND_US, timeUs + Run.SECOND_US);
        // A lost leaf displaces only the avatars that the node has owned ever since.
        long possibleCount = streamCrowd()
                .filter(avatar -> !distantLoss
                        || !avatar.hadOtherOwner(
                                sample.nodeId(), report.nearLossUs + Run.SECOND_US, interval.startUs()))
                .mapToLong(avatar -> avatar.countPossibleHandoffs(sample.nodeId(), interval))
                .sum();
        moveCountBySecond.merge(Run.toSecond(timeUs), Math.min(moveCount, possibleCount), Long::sum);
    }

    /** A crowd has settled after two periods, and no sooner than after a minute. */
    void checkMoves() {
        int settledSecond =
                (int) Math.ceilDiv(oscillation.startMs() + Math.max(MIN_SETTLING_MS, 2 * oscillation.periodMs()), 1000);
        int endSecond = (int) Math.min(run.endSecond, oscillation.endMs() / 1000);

        for (int start = settledSecond; start + MINUTE_SECONDS <= endSecond; start++) {
            double moveCount = IntStream.range(start, start + MINUTE_SECONDS)
                    .filter(second -> !run.exemptions.isRepartitionExempt(
                            Interval.at(second * Run.SECOND_US).extendBy(Run.SECOND_US)))
                    .mapToDouble(second -> moveCountBySecond.getOrDefault(second, 0L))
                    .sum();
            long endUs = (start + MINUTE_SECONDS) * Run.SECOND_US;
            if (moveCount > 0
                    && moveCount >= MAX_MOVED_FRACTION * oscillation.avatarCount()
                    && run.plan.timingChecked()) {
                run.findings.reportTiming(
                        Promise.P7,
                        endUs,
                        "repartitioning moved %.0f avatars in the minute from %d s; the limit is 5%% of the drifting crowd of %d",
                        moveCount,
                        start,
                        oscillation.avatarCount());
                start += MINUTE_SECONDS - 1;
            }
        }
    }

    private Stream<Avatar> streamCrowd() {
        return run.avatars.getAll().stream().filter(avatar -> avatar.population.equals(oscillation.population()));
    }

    private static Stream<Rectangle> streamLeaves(ServerSample sample) {
        return sample.regions().stream().flatMap(region -> region.area().stream());
    }
}
