package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Checks one client's view as it arrives: order, gaps, explicit changes, update rate, staleness and resets. */
final class ViewAudit {
    private static final long MAX_UNMARKED_US = 250_000;

    /** Two updates a second, each of which may take as long as the latency goal. */
    private static final long MAX_SECOND_TIER_AGE_US = 600_000;

    private static final long MAX_RESUME_US = 5_000_000;
    private static final long SLOW_READER_RESET_US = 10_000_000;
    private static final long MAX_SELECTION_LAG_US = 1_250_000;
    private static final int VIEW_RADIUS = 10_000;
    private static final int RETAINED_DEPARTURES = 128;

    /** The attachment of a second-tier entity outside the sample. */
    private static final Object NOT_FOLLOWED = new Object();

    private final Session session;
    private final Sampling sampling;
    private final ChatAudit chat;
    private final LatencySampler latency;
    private final Long2ObjectHashMap<EntityView> entities = new Long2ObjectHashMap<>();
    private final List<Observation> firstTier = new ArrayList<>();
    private final long[] departedIds = new long[RETAINED_DEPARTURES];
    private final long[] departedVersions = new long[RETAINED_DEPARTURES];
    private int markedCount;
    private long frameUs;
    private long scanUs;
    private long readingChangedUs = Long.MIN_VALUE;
    private boolean longReconnect;

    ViewAudit(Session session, ChatAudit chat, LatencySampler latency) {
        this.session = session;
        this.chat = chat;
        this.latency = latency;
        sampling = session.history.sampling;
    }

    Collection<EntityView> getEntities() {
        return entities.values();
    }

    /** Returns the avatars in the first tier. */
    List<Observation> getFirstTier() {
        return firstTier;
    }

    int getMarkedCount() {
        return markedCount;
    }

    void start(long nowUs) {
        frameUs = nowUs;
    }

    void onEnter(EntityView entity, long nowUs) {
        EntityView previous = entities.put(entity.id(), entity);
        if (previous != null) {
            session.reportViolation(
                    Promise.P3, "saw entity %d enter twice, at version %d", entity.id(), entity.version());
            unfollow(previous, nowUs);
        }
        int index = (int) (entity.id() & (RETAINED_DEPARTURES - 1));
        if (departedIds[index] == entity.id() && entity.version() < departedVersions[index]) {
            reportRegression(entity, departedVersions[index]);
        }
        follow(entity, nowUs);
    }

    /** Checks an update, and returns whether it belongs to the own avatar. */
    boolean onUpdate(EntityView entity, List<EntityEvent> events, long nowUs) {
        Object attachment = entity.attachment();
        if (attachment == NOT_FOLLOWED && entity.tier() == Tier.SECOND) {
            return false;
        }
        if (!(attachment instanceof Observation observation)
                || observation.firstTier != (entity.tier() == Tier.FIRST)) {
            session.reportViolation(
                    Promise.P3,
                    "got version %d of entity %d in tier %s without an entry or tier change",
                    entity.version(),
                    entity.id(),
                    entity.tier());
            entities.put(entity.id(), entity);
            unfollow(entity, nowUs);
            follow(entity, nowUs);
            return entity.id() == session.avatarId;
        }
        long version = entity.version();
        if (version <= observation.version) {
            reportRegression(entity, observation.version);
        } else if (!observation.firstTier) {
            checkSecondTierRate(entity, observation, nowUs);
        } else if (version != observation.version + 1) {
            session.reportViolation(
                    Promise.P3,
                    "got version %d of first-tier entity %d directly after version %d",
                    version,
                    entity.id(),
                    observation.version);
        }
        setVersion(entity, observation, nowUs);
        if (observation.probeCount > 0) {
            latency.onUpdate(observation, entity.regionId(), nowUs);
        }
        if (!events.isEmpty()) {
            chat.onEvents(observation, events, nowUs);
        }
        return entity.id() == session.avatarId;
    }

    void onTierChange(EntityView entity, long nowUs) {
        if (entity.attachment() instanceof Observation observation && entity.version() < observation.version) {
            reportRegression(entity, observation.version);
        }
        if (entities.put(entity.id(), entity) == null) {
            session.reportViolation(Promise.P3, "saw entity %d change tier without an entry", entity.id());
        }
        if (entity.id() == session.avatarId) {
            session.reportViolation(Promise.P3, "saw its own avatar change tier at version %d", entity.version());
        }
        unfollow(entity, nowUs);
        follow(entity, nowUs);
    }

    void onStaleChange(EntityView entity, long nowUs) {
        if (entity.attachment() instanceof Observation observation && observation.firstTierIndex >= 0) {
            if (entity.stale()) {
                checkStaleness(observation, nowUs);
            }
            setMarked(observation, entity.stale());
        }
    }

    void onLeave(EntityView entity, long nowUs) {
        if (entities.remove(entity.id()) == null) {
            session.reportViolation(Promise.P3, "saw entity %d leave without an entry", entity.id());
        }
        remove(entity, nowUs);
    }

    void onFrameEnd(long nowUs) {
        frameUs = nowUs;
    }

    void onReconnect(long delayMs) {
        longReconnect = delayMs * 1000 >= MAX_RESUME_US;
    }

    void onReadingChange(long nowUs) {
        readingChangedUs = nowUs;
    }

    void onReset(boolean reading, long nowUs) {
        boolean slow = !reading || readingChangedUs > nowUs - SLOW_READER_RESET_US;
        if (!slow && !longReconnect && nowUs - frameUs <= MAX_RESUME_US) {
            session.reportMissedDeadline(
                    DeadlineKind.UNENTITLED_RESET,
                    session.avatarId,
                    frameUs,
                    "was reset although it was reading and had been away for at most 5 s");
        }
        longReconnect = false;
        entities.values().forEach(entity -> remove(entity, nowUs));
        entities.clear();
    }

    /**
     * Checks the first tier before a frame's updates, when it is oldest. The loop's independent loads also bring the
     * observations into the cache, where the updates would miss one at a time.
     */
    void onFrameStart(long nowUs) {
        if (nowUs - scanUs >= Session.TICK_US / 2) {
            scanFirstTier(nowUs);
        }
    }

    /** Checks the first tier while no frames arrive. */
    void poll(long nowUs) {
        if (nowUs - scanUs > 2 * Session.TICK_US) {
            scanFirstTier(nowUs);
        }
    }

    /** Runs the checks that otherwise wait for an entity's next update or exit. */
    void checkAll(long nowUs) {
        for (EntityView entity : entities.values()) {
            if (entity.attachment() instanceof Observation observation) {
                if (observation.firstTier) {
                    chat.checkCompleteness(observation);
                } else {
                    checkSecondTierRate(entity, observation, nowUs);
                }
            }
        }
    }

    void finish() {
        firstTier.forEach(chat::checkCompleteness);
    }

    private void scanFirstTier(long nowUs) {
        scanUs = nowUs;
        for (int index = 0; index < firstTier.size(); index++) {
            Observation observation = firstTier.get(index);
            if (nowUs - observation.updatedUs > MAX_UNMARKED_US || observation.probeCount > 0) {
                checkStaleness(observation, nowUs);
            }
        }
    }

    private void follow(EntityView entity, long nowUs) {
        boolean first = entity.tier() == Tier.FIRST;
        boolean avatar = Ids.isAvatar(entity.id());
        if (!first && avatar && !sampling.isPairFollowed(session.avatarId, entity.id())) {
            entity.attach(NOT_FOLLOWED);
            return;
        }
        var observation = new Observation(session.history.getEntity(entity.id()));
        observation.firstTier = first;
        observation.chatCheckedVersion = entity.version();
        entity.attach(observation);
        setVersion(entity, observation, nowUs);
        if (!avatar) {
            observation.entity.recordObject(entity);
        } else if (first) {
            observation.firstTierIndex = firstTier.size();
            firstTier.add(observation);
            setMarked(observation, entity.stale());
        }
    }

    private void remove(EntityView entity, long nowUs) {
        int index = (int) (entity.id() & (RETAINED_DEPARTURES - 1));
        departedIds[index] = entity.id();
        departedVersions[index] = entity.version();
        unfollow(entity, nowUs);
    }

    private void unfollow(EntityView entity, long nowUs) {
        if (entity.attachment() instanceof Observation observation && observation.firstTierIndex >= 0) {
            chat.checkCompleteness(observation);
            setMarked(observation, false);
            if (observation.probeCount > 0) {
                latency.onExit(observation, nowUs);
            }
            Observation last = firstTier.removeLast();
            if (last != observation) {
                last.firstTierIndex = observation.firstTierIndex;
                firstTier.set(last.firstTierIndex, last);
            }
            observation.firstTierIndex = -1;
        }
        entity.attach(null);
    }

    /** A fork ends in a change of owner, so the versions on both sides of each change are always compared. */
    private void setVersion(EntityView entity, Observation observation, long nowUs) {
        long version = entity.version();
        long entityId = entity.id();
        long fingerprint = SharedEntity.computeFingerprint(entity);
        boolean ownerChanged = observation.fingerprint != 0
                && SharedEntity.getOwnerNodeId(fingerprint) != SharedEntity.getOwnerNodeId(observation.fingerprint);
        if (ownerChanged) {
            observation.entity.compareVersion(session.avatarId, observation.version, observation.fingerprint, true);
        }
        if (ownerChanged || entityId == session.avatarId || sampling.isCompared(entityId, version)) {
            observation.entity.compareVersion(session.avatarId, version, fingerprint, ownerChanged);
        }
        observation.version = version;
        observation.fingerprint = fingerprint;
        observation.updatedUs = nowUs;
    }

    private void setMarked(Observation observation, boolean marked) {
        markedCount += (marked ? 1 : 0) - (observation.marked ? 1 : 0);
        observation.marked = marked;
    }

    private void checkStaleness(Observation observation, long nowUs) {
        Session subject = observation.entity.session;
        if (subject == null || observation.marked || observation.reportedVersion == observation.version) {
            return;
        }
        long supersededUs = subject.findSupersededTimeUs(observation.version);
        if (supersededUs < nowUs - MAX_UNMARKED_US - session.getStallUs(nowUs)) {
            observation.reportedVersion = observation.version;
            session.reportMissedDeadline(
                    DeadlineKind.UNMARKED_STALENESS,
                    subject.avatarId,
                    supersededUs,
                    "showed superseded version %d of first-tier avatar %d without a stale mark",
                    observation.version,
                    subject.avatarId);
        }
    }

    private void checkSecondTierRate(EntityView entity, Observation observation, long nowUs) {
        if (nowUs - observation.updatedUs <= MAX_SECOND_TIER_AGE_US) {
            return;
        }
        Session subject = observation.entity.session;
        if (subject == null || observation.reportedVersion == observation.version) {
            return;
        }
        long supersededUs = subject.findSupersededTimeUs(observation.version);
        if (supersededUs < nowUs - MAX_SECOND_TIER_AGE_US - session.getStallUs(nowUs)
                && !session.wasAbsentSince(supersededUs)
                && Math.max(session.teleportedUs, subject.teleportedUs) < supersededUs - MAX_SELECTION_LAG_US
                && Position.isWithin(subject.x - session.x, subject.y - session.y, VIEW_RADIUS)) {
            observation.reportedVersion = observation.version;
            session.reportMissedDeadline(
                    DeadlineKind.SECOND_TIER_RATE,
                    entity.id(),
                    supersededUs,
                    "got no update of second-tier avatar %d after its superseded version %d",
                    entity.id(),
                    observation.version);
        }
    }

    private void reportRegression(EntityView entity, long seenVersion) {
        session.reportViolation(
                entity.version() == seenVersion ? Promise.P3 : Promise.P2,
                "got version %d of entity %d after version %d",
                entity.version(),
                entity.id(),
                seenVersion);
    }
}
