package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.ViewSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Ids;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Checks sampled views against the bots' own positions (P3). "Nearest" may lag by 1 s, so an avatar is required only if
 * it qualified throughout that second, by more than the error of the sampled positions.
 */
final class ViewCheck implements Check {
    static final String SAMPLE_EVIDENCE = "viewSamples";
    static final int FIRST_TIER_COUNT = 100;
    static final int VIEW_RADIUS = 10_000;
    static final int PERFORMER_RADIUS = 100_000;
    static final int PIN_RADIUS = 50_000;
    static final int SECOND_TIER_COUNT = 1_000;
    static final int OBJECT_COUNT = 2_000;

    /** One second, and the latency goal for the frame that reports the change. */
    private static final long MAX_LAG_US = 1_100_000;

    /** Another avatar's own client may learn of its move this much later than the observer. */
    static final long MAX_LEAD_US = 250_000;

    private static final double MIN_MARGIN = 25;

    /** No promise hides a performer just beyond its radius, and gateways select it early. */
    private static final int MAX_PERFORMER_DISTANCE = 110_000;

    /** A longer move between two snapshots is a teleport. */
    private static final int MAX_WALK_PER_SNAPSHOT = 2_000;

    private final Run run;
    private final LatencyCheck latency;

    /** A copy of the registry's flag, which another check may set during a batch. */
    private boolean foreignAvatarSeen;

    ViewCheck(Run run, LatencyCheck latency) {
        this.run = run;
        this.latency = latency;
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        foreignAvatarSeen = run.avatars.hasForeignAvatar();
    }

    @Override
    public void onEntries(List<Entry> entries) {
        var views = new ArrayList<SampledView>();
        for (Entry entry : entries) {
            if (entry.record() instanceof ViewSample sample) {
                views.add(new SampledView(sample, entry.timeUs()));
                if (sample.firstTierIds().stream().anyMatch(id -> Ids.isAvatar(id) && run.avatars.find(id) == null)) {
                    run.avatars.noteForeignAvatar();
                    foreignAvatarSeen = true;
                }
            }
        }
        run.forEachConcurrently(views, this::checkView);
    }

    private void checkView(SampledView view) {
        if (view.isKnown(view.observer)) {
            run.countEvidence(SAMPLE_EVIDENCE, 1);
            view.checkFirstTier();
            view.checkSecondTier();
            view.checkDistantPins();
        }
    }

    /** One sample, with the snapshots of the time in which the server may have chosen its contents. */
    private final class SampledView {
        final ViewSample sample;
        final Avatar observer;
        final long timeUs;
        final Interval interval;
        final List<Snapshot> snapshots;
        final LongHashSet firstTierIds = new LongHashSet();

        SampledView(ViewSample sample, long timeUs) {
            this.sample = sample;
            this.timeUs = timeUs;
            observer = run.avatars.get(sample.observerId());
            interval = new Interval(timeUs - MAX_LAG_US - run.getRoundTripUs(), timeUs);
            snapshots = run.positions.getSnapshots(interval.startUs(), timeUs + MAX_LEAD_US);
            firstTierIds.addAll(sample.firstTierIds());
        }

        /** Returns whether the avatar's position is certain throughout, and no fault exempts views of it. */
        boolean isKnown(Avatar avatar) {
            for (Snapshot snapshot : snapshots) {
                if (!snapshot.isCurrent(avatar)) {
                    return false;
                }
            }
            return run.exemptions.isViewTimed(avatar, interval);
        }

        void checkFirstTier() {
            IntToDoubleFunction radii = createRadii(FIRST_TIER_COUNT);
            var required = new LinkedHashMap<Avatar, String>();
            required.put(observer, "its own avatar");
            for (long relatedId : sample.relatedIds()) {
                Avatar related = run.avatars.find(relatedId);
                if (related != null && isKnown(related)) {
                    required.putIfAbsent(related, "a group member or trade partner");
                }
            }
            streamPinned()
                    .filter(pinned -> isAlwaysWithin(pinned, _ -> PIN_RADIUS))
                    .forEach(pinned -> required.putIfAbsent(pinned, "pinned within 500 m"));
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
            var visibleIds = new LongHashSet(
                    2 * (firstTierIds.size() + sample.secondTierIds().size()));
            visibleIds.addAll(firstTierIds);
            visibleIds.addAll(sample.secondTierIds());
            IntToDoubleFunction radii = createRadii(SECOND_TIER_COUNT);
            forEachCandidate(radii, avatar -> {
                if (!visibleIds.contains(avatar.id) && isAlwaysWithin(avatar, radii)) {
                    reportMissing("view", avatar, "among its nearest 1,000");
                }
            });
        }

        /** A pin must not reveal an avatar that is out of its range. */
        void checkDistantPins() {
            streamPinned()
                    .filter(pinned -> firstTierIds.contains(pinned.id)
                            || sample.secondTierIds().contains(pinned.id))
                    .filter(pinned -> isAlwaysBeyond(pinned, pinned.performer ? MAX_PERFORMER_DISTANCE : PIN_RADIUS))
                    .forEach(pinned -> run.findings.reportTiming(
                            Promise.P3,
                            timeUs,
                            "the view of client %d holds pinned avatar %d, %.0f m away; a pin reaches 500 m",
                            observer.id,
                            pinned.id,
                            snapshots.getLast().getDistance(observer, pinned) / 100));
        }

        private Stream<Avatar> streamPinned() {
            return sample.pinnedIds().stream().flatMap(id -> Stream.ofNullable(run.avatars.find(id)));
        }

        private boolean isAlwaysBeyond(Avatar avatar, double radius) {
            return isKnown(avatar)
                    && snapshots.stream().allMatch(snapshot -> snapshot.getDistance(observer, avatar) > radius)
                    && IntStream.range(1, snapshots.size())
                            .noneMatch(index -> isWithinBetweenTeleports(
                                    avatar, radius, snapshots.get(index - 1), snapshots.get(index)));
        }

        /** If both teleport between two snapshots, neither has their distance after the first teleport, which a gateway can see in either order. */
        private boolean isWithinBetweenTeleports(Avatar avatar, double radius, Snapshot before, Snapshot after) {
            return measureDistance(before, observer, after, observer) > MAX_WALK_PER_SNAPSHOT
                    && measureDistance(before, avatar, after, avatar) > MAX_WALK_PER_SNAPSHOT
                    && (measureDistance(before, avatar, after, observer) <= radius
                            || measureDistance(before, observer, after, avatar) <= radius);
        }

        private static double measureDistance(Snapshot before, Avatar first, Snapshot after, Avatar second) {
            return after.getDistance(second, before.getX(first), before.getY(first));
        }

        private void checkObjects(IntToDoubleFunction radii) {
            if (foreignAvatarSeen) {
                return;
            }
            Snapshot last = snapshots.getLast();
            double margin = MIN_MARGIN + findMaxStep(observer) / 2;
            IntToDoubleFunction objectRadii = cacheRadii(snapshot -> run.objects.findRankDistance(
                    snapshot.getX(observer),
                    snapshot.getY(observer),
                    OBJECT_COUNT,
                    new Interval(interval.startUs(), timeUs + MAX_LEAD_US)));
            run.objects.forEachUnclaimed(
                    last.getX(observer),
                    last.getY(observer),
                    (int) radii.applyAsDouble(snapshots.size() - 1),
                    object -> {
                        HistoryRecord.ObjectSeen seen = object.sighting;
                        if (object.seenUs < interval.startUs()
                                && object.minExpiryUs > timeUs
                                && sample.slice().contains(seen.objectId())
                                && !firstTierIds.contains(seen.objectId())
                                && isAlwaysWithin(seen, margin, radii)
                                && isAlwaysWithin(seen, margin, objectRadii)
                                && !run.exemptions.isVicinityHit(observer, VIEW_RADIUS, last, interval)) {
                            run.findings.reportTiming(
                                    Promise.P3,
                                    timeUs,
                                    "the first tier of client %d lacks object %d, which lay among its nearest 100 avatars and 2,000 objects for 1 s",
                                    observer.id,
                                    seen.objectId());
                        }
                    });
        }

        private void forEachCandidate(IntToDoubleFunction radii, Consumer<Avatar> consumer) {
            int lastIndex = snapshots.size() - 1;
            for (int avatarIndex : snapshots.getLast().findWithin(observer, radii.applyAsDouble(lastIndex))) {
                Avatar avatar = run.avatars.getAll().get(avatarIndex);
                if (sample.slice().contains(avatar.id)) {
                    consumer.accept(avatar);
                }
            }
        }

        /** Returns the distance of the observer's {@code rank}-th neighbour by snapshot index, computed on demand. */
        private IntToDoubleFunction createRadii(int rank) {
            return cacheRadii(snapshot -> snapshot.findRankDistance(observer, rank, VIEW_RADIUS));
        }

        private IntToDoubleFunction cacheRadii(ToDoubleFunction<Snapshot> computeRadius) {
            var radii = new double[snapshots.size()];
            return index -> {
                if (radii[index] == 0) {
                    radii[index] = computeRadius.applyAsDouble(snapshots.get(index));
                }
                return radii[index];
            };
        }

        /** The margin covers what two clients' samples can miss between slots, and by learning of a move at different times. */
        private boolean isAlwaysWithin(Avatar avatar, IntToDoubleFunction radii) {
            if (!isKnown(avatar) || hasUnsampledPosition(avatar) || hasUnsampledPosition(observer)) {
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

        private boolean hasUnsampledPosition(Avatar avatar) {
            return avatar.hasUnsampledPosition(interval.startUs(), timeUs + MAX_LEAD_US);
        }

        private boolean isAlwaysWithin(HistoryRecord.ObjectSeen object, double margin, IntToDoubleFunction radii) {
            return !hasUnsampledPosition(observer)
                    && IntStream.range(0, snapshots.size())
                            .allMatch(
                                    index -> snapshots.get(index).getDistance(observer, object.x(), object.y()) + margin
                                            <= radii.applyAsDouble(index));
        }

        private double findMaxStep(Avatar avatar) {
            double maxStep = 0;
            for (int index = 1; index < snapshots.size(); index++) {
                maxStep = Math.max(
                        maxStep, measureDistance(snapshots.get(index - 1), avatar, snapshots.get(index), avatar));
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
