package dev.throng.loadtest.history;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Samples input-to-visible latency between this bot and first-tier avatars whose bots share its clock. A probe starts
 * on schedule, before its input exists and whether or not earlier probes have finished, so a stall is never omitted.
 */
final class LatencySampler {
    private static final long TIMEOUT_US = 3_000_000;

    /** A subject that leaves the first tier sooner than this after its input was due tells nothing. */
    private static final long MIN_UNFINISHED_US = 100_000;

    private final Session session;
    private final ObservationTable table;
    private final Relations relations;
    private final SplittableRandom random;
    private final List<LatencyProbe> probes = new ArrayList<>();
    private long nextProbeUs = Long.MIN_VALUE;

    LatencySampler(Session session, ObservationTable table, Relations relations, SplittableRandom random) {
        this.table = table;
        this.session = session;
        this.relations = relations;
        this.random = random;
    }

    void onUpdate(Observation observation, int regionId, long nowUs) {
        for (LatencyProbe probe : probes) {
            if (probe.observation == observation) {
                probe.arrivals.addLong(observation.getVersion());
                probe.arrivals.addLong(nowUs);
                probe.subjectRegionId = regionId;
            }
        }
    }

    void onExit(Observation observation, long nowUs) {
        for (LatencyProbe probe : probes) {
            if (probe.observation == observation) {
                probe.exitUs = nowUs;
            }
        }
    }

    /** Passes the table index of each first-tier avatar that has an unfinished probe. */
    void forEachProbedIndex(IntConsumer consumer) {
        for (int position = 0; position < probes.size(); position++) {
            Observation observation = probes.get(position).observation;
            if (!observation.removed) {
                consumer.accept(observation.index);
            }
        }
    }

    void poll(int ownRegionId, long nowUs) {
        for (int index = probes.size() - 1; index >= 0; index--) {
            if (tryFinish(probes.get(index), ownRegionId, nowUs)) {
                probes.remove(index).observation.addProbes(-1);
            }
        }
        if (nowUs >= nextProbeUs) {
            if (nextProbeUs != Long.MIN_VALUE && !session.slowReader) {
                startProbe(nowUs);
            }
            nextProbeUs = nowUs + random.nextLong(2 * session.history.sampling.latencyIntervalUs());
        }
    }

    /** Picks a subject of this process uniformly. The weight makes every pair of the run count equally. */
    private void startProbe(long nowUs) {
        int localCount = table.countLocalAvatars();
        if (localCount == 0) {
            return;
        }
        var strangerCounts = new int[2];
        table.forEachFirstTierAvatar(candidate -> {
            if (!isMember(candidate.entity.id)) {
                strangerCounts[candidate.entity.session == null ? 0 : 1]++;
            }
        });
        double strangerWeight = session.history.strangerWeights.addFirstTier(
                session.x, session.y, strangerCounts[0] + strangerCounts[1], strangerCounts[1]);
        Observation observation = table.getLocalAvatar(random.nextInt(localCount));
        Session subject = observation.entity.session;
        if (subject != null && subject.online && !subject.slowReader) {
            int weight = (int) Math.round(localCount * (isMember(subject.avatarId) ? 1 : strangerWeight));
            var probe = new LatencyProbe(observation, subject, nowUs, weight, relations.isRelated(subject.avatarId));
            observation.addProbes(1);
            probes.add(probe);
            subject.latencyProbes.add(probe);
        }
    }

    private boolean isMember(long avatarId) {
        return avatarId == session.avatarId || session.roster.memberIds().contains(avatarId);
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
