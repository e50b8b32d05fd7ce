package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.CrowdCells;
import dev.throng.loadtest.history.HistoryRecord.ViewSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.Rectangle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Checks sampled views against the bots' own positions (P3). "Nearest" may lag by 1 s, so an avatar is required only if
 * it qualified throughout that second, by more than the error of the sampled positions.
 */
final class ViewCheck implements Check {
    static final int FIRST_TIER_COUNT = 100;
    static final int VIEW_RADIUS = 10_000;
    static final int PERFORMER_RADIUS = 100_000;
    private static final int SECOND_TIER_COUNT = 1_000;
    private static final int CROWD_RADIUS = 50_000;

    /** One second, and the latency goal for the frame that reports the change. */
    private static final long MAX_LAG_US = 1_100_000;

    /** Another avatar's own client may learn of its move this much later than the observer. */
    private static final long MAX_LEAD_US = 250_000;

    private static final double MIN_MARGIN = 25;
    private static final double CROWD_TOLERANCE = 0.1;
    private static final int CROWD_TOLERANCE_COUNT = 10;

    private final Run run;
    private final LatencyCheck latency;

    ViewCheck(Run run, LatencyCheck latency) {
        this.run = run;
        this.latency = latency;
    }

    @Override
    public void onEntry(Entry entry) {
        if (!(entry.record() instanceof ViewSample sample)) {
            return;
        }
        if (sample.firstTierIds().stream().anyMatch(id -> Ids.isAvatar(id) && run.avatars.find(id) == null)) {
            run.avatars.noteForeignAvatar();
        }
        var view = new SampledView(sample, entry.timeUs());
        if (run.isTimed(view.startUs, view.timeUs) && view.isKnown(view.observer)) {
            run.countEvidence("viewSamples", 1);
            view.checkFirstTier();
            view.checkSecondTier();
            sample.crowd().forEach(cells -> checkCrowd(view, cells, entry.toRunTimeUs(cells.receivedUs())));
        }
    }

    /** The total may omit the avatars in the view, and may be up to 2 s old when it arrives. */
    private void checkCrowd(SampledView view, CrowdCells cells, long receivedUs) {
        long startUs = receivedUs - 2 * Run.SECOND_US;
        List<Snapshot> snapshots = run.positions.getSnapshots(startUs, receivedUs + MAX_LEAD_US);
        if (run.faults.isDuringFailover(startUs - Run.SECOND_US, receivedUs)
                || !snapshots.stream().allMatch(snapshot -> snapshot.isCurrent(view.observer))) {
            return;
        }
        int rowCount = Math.ceilDiv(cells.counts().size(), cells.columnCount());
        var bounds = new Rectangle(
                cells.minX(),
                cells.minY(),
                cells.minX() + cells.columnCount() * cells.cellSize(),
                cells.minY() + rowCount * cells.cellSize());
        int minCount = Integer.MAX_VALUE;
        int maxCount = 0;
        for (Snapshot snapshot : snapshots) {
            minCount = Math.min(minCount, snapshot.countNeighbours(view.observer, CROWD_RADIUS));
            maxCount = Math.max(maxCount, snapshot.countInside(bounds));
        }
        minCount -= view.firstTierIds.size() + view.sample.secondTierIds().size();
        long total = cells.counts().stream().mapToLong(count -> count).sum();
        run.countEvidence("crowdSummaries", 1);
        if (total < minCount * (1 - CROWD_TOLERANCE) - CROWD_TOLERANCE_COUNT
                || total > maxCount * (1 + CROWD_TOLERANCE) + CROWD_TOLERANCE_COUNT) {
            run.findings.reportTiming(
                    Promise.P3,
                    receivedUs,
                    "client %d got a crowd summary of %d avatars; their own positions give %d to %d",
                    view.observer.id,
                    total,
                    Math.max(0, minCount),
                    maxCount);
        }
    }

    /** One sample, with the snapshots of the time in which the server may have chosen its contents. */
    private final class SampledView {
        final ViewSample sample;
        final Avatar observer;
        final long timeUs;
        final long startUs;
        final List<Snapshot> snapshots;
        final LongHashSet firstTierIds = new LongHashSet();

        SampledView(ViewSample sample, long timeUs) {
            this.sample = sample;
            this.timeUs = timeUs;
            observer = run.avatars.get(sample.observerId());
            startUs = timeUs - MAX_LAG_US - run.getRoundTripUs();
            snapshots = run.positions.getSnapshots(startUs, timeUs + MAX_LEAD_US);
            firstTierIds.addAll(sample.firstTierIds());
        }

        /** Returns whether the avatar's position is certain throughout, and no fault excuses views of it. */
        boolean isKnown(Avatar avatar) {
            for (Snapshot snapshot : snapshots) {
                if (!snapshot.isCurrent(avatar)) {
                    return false;
                }
            }
            return run.faults.findHit(avatar, startUs, timeUs) == null;
        }

        void checkFirstTier() {
            double[] radii = findRadii(FIRST_TIER_COUNT);
            var required = new LinkedHashMap<Avatar, String>();
            required.put(observer, "its own avatar");
            for (long relatedId : sample.relatedIds()) {
                Avatar related = run.avatars.find(relatedId);
                if (related != null && isKnown(related)) {
                    required.putIfAbsent(related, "a group member, trade partner or pin");
                }
            }
            double[] performerRadii =
                    snapshots.stream().mapToDouble(_ -> PERFORMER_RADIUS).toArray();
            for (Avatar performer : run.avatars.getPerformers()) {
                if (isAlwaysWithin(performer, performerRadii)) {
                    required.putIfAbsent(performer, "a performer within 1 km");
                }
            }
            forEachCandidate(radii, avatar -> {
                if (isAlwaysWithin(avatar, radii)) {
                    required.putIfAbsent(avatar, "among its nearest 100");
                }
            });
            int requiredCount = required.size();
            required.keySet().removeIf(avatar -> firstTierIds.contains(avatar.id));
            required.forEach((avatar, reason) -> reportMissing("first tier", avatar, reason));
            run.countEvidence("requiredFirstTierAvatars", requiredCount);
            if (!observer.slowReader) {
                latency.countRequiredPairs(timeUs, requiredCount, required.size());
            }
            checkObjects(radii);
        }

        void checkSecondTier() {
            var visibleIds = new LongHashSet(2 * SECOND_TIER_COUNT);
            visibleIds.addAll(firstTierIds);
            visibleIds.addAll(sample.secondTierIds());
            double[] radii = findRadii(SECOND_TIER_COUNT);
            forEachCandidate(radii, avatar -> {
                if (!visibleIds.contains(avatar.id) && isAlwaysWithin(avatar, radii)) {
                    reportMissing("view", avatar, "among its nearest 1,000");
                }
            });
        }

        private void checkObjects(double[] radii) {
            if (run.faults.isDuringFailover(startUs, timeUs) || run.avatars.hasForeignAvatar()) {
                return;
            }
            Snapshot last = snapshots.getLast();
            double margin = MIN_MARGIN + findMaxStep(observer) / 2;
            run.objects.forEachUnclaimed(
                    last.getX(observer), last.getY(observer), (int) radii[radii.length - 1], object -> {
                        HistoryRecord.ObjectSeen seen = object.sighting;
                        if (object.seenUs < startUs
                                && !firstTierIds.contains(seen.objectId())
                                && IntStream.range(0, radii.length)
                                        .allMatch(index ->
                                                snapshots.get(index).getDistance(observer, seen.x(), seen.y()) + margin
                                                        <= radii[index])) {
                            run.findings.reportTiming(
                                    Promise.P3,
                                    timeUs,
                                    "the first tier of client %d lacks object %d, which lay among its nearest 100 avatars for 1 s",
                                    observer.id,
                                    seen.objectId());
                        }
                    });
        }

        private double[] findRadii(int rank) {
            return snapshots.stream()
                    .mapToDouble(snapshot -> snapshot.findRankDistance(observer, rank, VIEW_RADIUS))
                    .toArray();
        }

        private void forEachCandidate(double[] radii, Consumer<Avatar> consumer) {
            Snapshot first = snapshots.getFirst();
            List<Avatar> avatars = run.avatars.getAll();
            first.forEachWithin(
                    first.getX(observer), first.getY(observer), radii[0], index -> consumer.accept(avatars.get(index)));
        }

        /** The margin covers what two clients' samples can miss between slots, and by learning of a move at different times. */
        private boolean isAlwaysWithin(Avatar avatar, double[] radii) {
            if (!isKnown(avatar)) {
                return false;
            }
            double margin = MIN_MARGIN + (findMaxStep(observer) + findMaxStep(avatar)) / 2;
            for (int index = 0; index < radii.length; index++) {
                if (snapshots.get(index).getDistance(observer, avatar) + margin > radii[index]) {
                    return false;
                }
            }
            return true;
        }

        private double findMaxStep(Avatar avatar) {
            double maxStep = 0;
            for (int index = 1; index < snapshots.size(); index++) {
                Snapshot previous = snapshots.get(index - 1);
                maxStep = Math.max(
                        maxStep,
                        snapshots.get(index).getDistance(avatar, previous.getX(avatar), previous.getY(avatar)));
            }
            return maxStep;
        }

        private void reportMissing(String scope, Avatar avatar, String reason) {
            run.findings.reportTiming(
                    Promise.P3,
                    timeUs,
                    "the %s of client %d lacks avatar %d, %.1f m away, which has been %s for 1 s",
                    scope,
                    observer.id,
                    avatar.id,
                    snapshots.getLast().getDistance(observer, avatar) / 100,
                    reason);
        }
    }
}
