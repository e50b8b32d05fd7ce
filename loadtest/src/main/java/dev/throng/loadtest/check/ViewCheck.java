package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.ViewSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Ids;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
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
    static final int SECOND_TIER_COUNT = 1_000;

    /** One second, and the latency goal for the frame that reports the change. */
    private static final long MAX_LAG_US = 1_100_000;

    /** Another avatar's own client may learn of its move this much later than the observer. */
    static final long MAX_LEAD_US = 250_000;

    private static final double MIN_MARGIN = 25;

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
            IntToDoubleFunction radii = createRadii(FIRST_TIER_COUNT);
            var required = new LinkedHashMap<Avatar, String>();
            required.put(observer, "its own avatar");
            for (long relatedId : sample.relatedIds()) {
                Avatar related = run.avatars.find(relatedId);
                if (related != null && isKnown(related)) {
                    required.putIfAbsent(related, "a group member, trade partner or pin");
                }
            }
            for (Avatar performer : run.avatars.getPerformers()) {
                if (isAlwaysWithin(performer, _ -> PERFORMER_RADIUS)) {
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
            IntToDoubleFunction radii = createRadii(SECOND_TIER_COUNT);
            forEachCandidate(radii, avatar -> {
                if (!visibleIds.contains(avatar.id) && isAlwaysWithin(avatar, radii)) {
                    reportMissing("view", avatar, "among its nearest 1,000");
                }
            });
        }

        private void checkObjects(IntToDoubleFunction radii) {
            if (run.faults.isDuringFailover(startUs, timeUs) || run.avatars.hasForeignAvatar()) {
                return;
            }
            Snapshot last = snapshots.getLast();
            double margin = MIN_MARGIN + findMaxStep(observer) / 2;
            run.objects.forEachUnclaimed(
                    last.getX(observer),
                    last.getY(observer),
                    (int) radii.applyAsDouble(snapshots.size() - 1),
                    object -> {
                        HistoryRecord.ObjectSeen seen = object.sighting;
                        if (object.seenUs < startUs
                                && !firstTierIds.contains(seen.objectId())
                                && IntStream.range(0, snapshots.size())
                                        .allMatch(index ->
                                                snapshots.get(index).getDistance(observer, seen.x(), seen.y()) + margin
                                                        <= radii.applyAsDouble(index))) {
                            run.findings.reportTiming(
                                    Promise.P3,
                                    timeUs,
                                    "the first tier of client %d lacks object %d, which lay among its nearest 100 avatars for 1 s",
                                    observer.id,
                                    seen.objectId());
                        }
                    });
        }

        private void forEachCandidate(IntToDoubleFunction radii, Consumer<Avatar> consumer) {
            int lastIndex = snapshots.size() - 1;
            for (int avatarIndex : snapshots.getLast().findWithin(observer, radii.applyAsDouble(lastIndex))) {
                consumer.accept(run.avatars.getAll().get(avatarIndex));
            }
        }

        /** Returns the distance of the observer's {@code rank}-th neighbour by snapshot index, computed on demand. */
        private IntToDoubleFunction createRadii(int rank) {
            var radii = new double[snapshots.size()];
            return index -> {
                if (radii[index] == 0) {
                    radii[index] = snapshots.get(index).findRankDistance(observer, rank, VIEW_RADIUS);
                }
                return radii[index];
            };
        }

        /** The margin covers what two clients' samples can miss between slots, and by learning of a move at different times. */
        private boolean isAlwaysWithin(Avatar avatar, IntToDoubleFunction radii) {
            if (!isKnown(avatar)) {
                return false;
            }
            double margin = MIN_MARGIN + (findMaxStep(observer) + findMaxStep(avatar)) / 2;
            for (int index = 0; index < snapshots.size(); index++) {
                if (snapshots.get(index).getDistance(observer, avatar) + margin > radii.applyAsDouble(index)) {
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
