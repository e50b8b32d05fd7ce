package dev.throng.loadtest.history;

import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.MutableInteger;

/**
 * Samples input-to-visible latency between this bot and first-tier avatars whose bots share its clock. A probe starts
 * on schedule, before its input exists and whether or not earlier probes have finished, so a stall is never omitted.
 */
final class LatencySampler {
    private static final long TIMEOUT_US = 3_000_000;

    /** A subject that leaves the first tier sooner than this after its input was due tells nothing. */
    private static final long MIN_UNFINISHED_US = 100_000;

    private final Session session;
    private final Relations relations;
    private final SplittableRandom random;
    private final List<LatencyProbe> probes = new ArrayList<>();

    // The candidates of the latest probe.
    private final LongArrayList members = new LongArrayList();
    private final LongArrayList strangers = new LongArrayList();

    private long nextProbeUs = Long.MIN_VALUE;

    LatencySampler(Session session, Relations relations, SplittableRandom random) {
        this.session = session;
        this.relations = relations;
        this.random = random;
    }

    boolean hasProbes() {
        return !probes.isEmpty();
    }

    /** Notes the subjects' versions after a frame that was decoded at {@code frameUs}. */
    void onFrameEnd(long frameUs) {
        for (int index = 0; index < probes.size(); index++) {
            LatencyProbe probe = probes.get(index);
            EntityView entity =
                    probe.exitUs == LatencyProbe.UNKNOWN ? session.getView().findEntity(probe.subject.avatarId) : null;
            if (entity != null) {
                probe.addSighting(entity, frameUs);
            }
        }
    }

    /** Notes that {@code entity} has left the view or its tier. */
    void onExit(EntityView entity, long nowUs) {
        for (int index = 0; index < probes.size(); index++) {
            LatencyProbe probe = probes.get(index);
            if (probe.subject.avatarId == entity.id() && probe.exitUs == LatencyProbe.UNKNOWN) {
                probe.addSighting(entity, nowUs);
                probe.exitUs = nowUs;
            }
        }
    }

    void onViewReset(long nowUs) {
        probes.forEach(probe -> probe.exitUs = Math.min(probe.exitUs, nowUs));
    }

    /** Passes each first-tier avatar that has an unfinished probe. */
    void forEachProbedId(LongConsumer consumer) {
        for (int index = 0; index < probes.size(); index++) {
            if (probes.get(index).exitUs == LatencyProbe.UNKNOWN) {
                consumer.accept(probes.get(index).subject.avatarId);
            }
        }
    }

    void poll(int ownRegionId, long nowUs) {
        for (int index = probes.size() - 1; index >= 0; index--) {
            if (tryFinish(probes.get(index), ownRegionId, nowUs)) {
                probes.remove(index);
            }
        }
        if (nowUs >= nextProbeUs) {
            if (nextProbeUs != Long.MIN_VALUE && !session.slowReader) {
                startProbe(nowUs);
            }
            nextProbeUs = nowUs + random.nextLong(2 * session.history.sampling.latencyIntervalUs());
        }
    }

    /**
     * Picks a subject of this process, in proportion to the pairs of the run that it stands for. A group always shares a
     * process, so a member stands only for itself.
     */
    private void startProbe(long nowUs) {
        members.clear();
        strangers.clear();
        var remoteCount = new MutableInteger();
        session.getView().forEachEntity(entity -> {
            if (entity.tier() == Tier.FIRST && Ids.isAvatar(entity.id())) {
                if (!session.history.hasSession(entity.id())) {
                    remoteCount.increment();
                } else {
                    (isMember(entity.id()) ? members : strangers).addLong(entity.id());
                }
            }
        });
        double weightPerStranger = session.history.strangerWeights.addFirstTier(
                session.x, session.y, remoteCount.get() + strangers.size(), strangers.size());
        double weight = members.size() + strangers.size() * weightPerStranger;
        if (weight == 0) {
            return;
        }
        LongArrayList candidates = random.nextDouble(weight) < members.size() ? members : strangers;
        Session subject = session.history.findSession(candidates.getLong(random.nextInt(candidates.size())));
        if (subject != null && subject.online && !subject.slowReader) {
            var probe =
                    new LatencyProbe(subject, nowUs, (int) Math.round(weight), relations.isRelated(subject.avatarId));
            probes.add(probe);
            subject.latencyProbes.add(probe);
            subject.probed = true;
        }
    }

    private boolean isMember(long avatarId) {
        return avatarId == session.avatarId || relations.isMember(avatarId);
    }

    private boolean tryFinish(LatencyProbe probe, int ownRegionId, long nowUs) {
        long dueUs = probe.dueUs;
        boolean expired = nowUs - probe.createdUs > TIMEOUT_US;
        if (session.wasAbsentSince(probe.createdUs) || probe.subject.wasAbsentSince(probe.createdUs)) {
            return true;
        }
        if (dueUs == LatencyProbe.UNKNOWN) {
            return expired;
        }
        boolean versionKnown = probe.effectVersion != LatencyProbe.UNKNOWN;
        long arrivalUs = probe.findArrivalUs();
        if (arrivalUs == LatencyProbe.UNKNOWN) {
            if (!versionKnown && !probe.subject.online) {
                return true; // An input after a logout has no effect.
            }
            if (!expired && !(versionKnown && probe.exitUs != LatencyProbe.UNKNOWN)) {
                return false;
            }
            arrivalUs = Math.min(probe.exitUs, nowUs);
            if (arrivalUs - dueUs <= MIN_UNFINISHED_US) {
                return true;
            }
        }
        long latencyUs = Math.max(0, arrivalUs - dueUs);
        session.history.counters.latencyMs.recordValueWithCount(Math.ceilDiv(latencyUs, 1000), probe.weight);
        session.history.append(new HistoryRecord.LatencySample(
                session.avatarId,
                probe.subject.avatarId,
                dueUs,
                latencyUs,
                (int) (probe.sendLagUs / 1000),
                probe.weight,
                probe.related && relations.isRelated(probe.subject.avatarId),
                relations.isPinnedSince(probe.subject.avatarId, probe.createdUs),
                probe.subjectRegionId != 0 && probe.subjectRegionId != ownRegionId));
        return true;
    }
}
