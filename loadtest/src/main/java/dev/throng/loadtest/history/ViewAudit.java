package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.loadtest.history.ObservationTable.Slot;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.client.UpdateBatch;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Checks one client's view as it arrives: order, gaps, explicit changes, update rate, staleness and resets. */
final class ViewAudit {
    private static final long MAX_UNMARKED_US = 250_000;

    private static final long MAX_SELECTION_LAG_US = 1_250_000;
    static final int VIEW_RADIUS = 10_000;
    private static final int RETAINED_DEPARTURES = 128;

    /** The attachment of a second-tier entity outside the sample. */
    private static final Object NOT_FOLLOWED = new Object();

    private final Session session;
    private final Sampling sampling;
    private final ChatAudit chat;
    private final LatencySampler latency;
    private final Long2ObjectHashMap<EntityView> entities = new Long2ObjectHashMap<>();
    private final ObservationTable table = new ObservationTable();

    private final long[] departedIds = new long[RETAINED_DEPARTURES];
    private final long[] departedVersions = new long[RETAINED_DEPARTURES];
    private final int[] comparedIndexes = new int[UpdateBatch.MAX_SIZE];
    private int firstTierCount;
    private int markedCount;
    private long frameUs;
    private long scanUs;

    /** No first-tier avatar was last updated before this time. */
    private long oldestUpdateUs = Long.MIN_VALUE;

    private long readingChangedUs = Long.MIN_VALUE;
    private boolean longReconnect;

    ViewAudit(Session session, ChatAudit chat, LatencySampler latency) {
        this.session = session;
        this.chat = chat;
        this.latency = latency;
        sampling = session.history.sampling;
    }

    long prefetchState() {
        return table.prefetchOwnAvatar();
    }

    Collection<EntityView> getEntities() {
        return entities.values();
    }

    /** Returns the number of avatars in the first tier. */
    int getFirstTierCount() {
        return firstTierCount;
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
            unfollow(previous);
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
        boolean first = entity.tier() == Tier.FIRST;
        if (!(attachment instanceof Slot(int index)) || table.hasFlag(index, ObservationTable.FIRST_TIER) != first) {
            session.reportViolation(
                    Promise.P3,
                    "got version %d of entity %d in tier %s without an entry or tier change",
                    entity.version(),
                    entity.id(),
                    entity.tier());
            unfollow(entity);
            follow(entity, nowUs);
            return entity.id() == session.avatarId;
        }
        long version = entity.version();
        long previousVersion = table.getVersion(index);
        if (version <= previousVersion) {
            reportRegression(entity, previousVersion);
        } else if (!first) {
            checkSecondTierRate(index, nowUs);
        } else if (version != previousVersion + 1) {
            session.reportViolation(
                    Promise.P3,
                    "got version %d of first-tier entity %d directly after version %d",
                    version,
                    entity.id(),
                    previousVersion);
        }
        setVersion(entity, index, nowUs);
        if (!events.isEmpty()) {
            chat.onEvents(table.get(index), events);
        }
        return entity.id() == session.avatarId;
    }

    /** As {@link #onUpdate} for each entity. The comparisons of regular updates follow together. */
    void onUpdates(UpdateBatch updates, long nowUs) {
        if (!updates.moveToNext()) {
            return;
        }
        int comparedCount = updates.tier() == Tier.FIRST
                ? checkFirstTierUpdates(updates, nowUs)
                : checkSecondTierUpdates(updates, nowUs);
        table.prefetchComparisons(comparedIndexes, comparedCount);
        for (int position = 0; position < comparedCount; position++) {
            int index = comparedIndexes[position];
            compareVersion(index, table.getVersion(index), table.getFingerprint(index), false);
        }
    }

    /** Checks the current update and the following ones, and returns the number of {@link #comparedIndexes}. */
    private int checkFirstTierUpdates(UpdateBatch updates, long nowUs) {
        int comparedCount = 0;
        do {
            long version = updates.version();
            boolean compared = sampling.isCompared(updates.id(), version);
            if (updates.attachment() instanceof Slot slot
                    && table.tryAdvanceVersion(
                            slot.index(), version, SharedEntity.computeFingerprint(updates), nowUs)) {
                comparedIndexes[comparedCount] = slot.index();
                comparedCount += compared ? 1 : 0;
            } else {
                onUpdate(updates, List.of(), nowUs);
            }
        } while (updates.moveToNext());
        return comparedCount;
    }

    /** As {@link #checkFirstTierUpdates}, for the followed entities of the second tier. */
    private int checkSecondTierUpdates(UpdateBatch updates, long nowUs) {
        int comparedCount = 0;
        updates.skipEntitiesWith(NOT_FOLLOWED);
        do {
            if (updates.attachment() instanceof Slot slot
                    && table.tryAdvanceSample(
                            slot.index(), updates.version(), SharedEntity.computeFingerprint(updates), nowUs)) {
                comparedIndexes[comparedCount] = slot.index();
                comparedCount += sampling.isCompared(updates.id(), updates.version()) ? 1 : 0;
            } else if (updates.attachment() != NOT_FOLLOWED) {
                onUpdate(updates, List.of(), nowUs);
            }
        } while (updates.moveToNext());
        return comparedCount;
    }

    void onTierChange(EntityView entity, long nowUs) {
        if (entity.attachment() instanceof Slot(int index) && entity.version() < table.getVersion(index)) {
            reportRegression(entity, table.getVersion(index));
        }
        if (entities.put(entity.id(), entity) == null) {
            session.reportViolation(Promise.P3, "saw entity %d change tier without an entry", entity.id());
        }
        if (entity.id() == session.avatarId) {
            session.reportViolation(Promise.P3, "saw its own avatar change tier at version %d", entity.version());
        }
        unfollow(entity);
        follow(entity, nowUs);
    }

    void onStaleChange(EntityView entity, long nowUs) {
        if (entity.attachment() instanceof Slot(int index)
                && table.hasFlag(index, ObservationTable.FIRST_TIER_AVATAR)) {
            if (entity.stale()) {
                // The client's timer marks the whole tier, and the own avatar first.
                if (entity.id() == session.avatarId) {
                    table.prefetchSubjects();
                }
                checkStaleness(index, nowUs);
            }
            setMarked(index, entity.stale());
        }
    }

    void onLeave(EntityView entity) {
        if (entities.remove(entity.id()) == null) {
            session.reportViolation(Promise.P3, "saw entity %d leave without an entry", entity.id());
        }
        remove(entity);
    }

    void onFrameEnd(long nowUs) {
        frameUs = nowUs;
    }

    void onReconnect(long delayMs) {
        longReconnect = delayMs * 1000 >= Allowances.MAX_RESUME_US;
    }

    void onReadingChange(long nowUs) {
        readingChangedUs = nowUs;
    }

    void onReset(boolean reading, long nowUs) {
        boolean slow = !reading || readingChangedUs > nowUs - Allowances.SLOW_READER_RESET_US;
        if (!slow && !longReconnect && nowUs - frameUs <= Allowances.MAX_RESUME_US) {
            session.reportMissedDeadline(
                    DeadlineKind.UNENTITLED_RESET,
                    session.avatarId,
                    frameUs,
                    "was reset although it was reading and had been away for at most 5 s");
        }
        longReconnect = false;
        entities.values().forEach(this::remove);
        entities.clear();
    }

    /**
     * Checks the first tier before a frame's updates, when it is oldest. */
    void onFrameStart(long nowUs) {
        if (nowUs - scanUs >= Session.TICK_US / 2) {
            table.prefetchFields();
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
            if (entity.attachment() instanceof Slot(int index)) {
                if (table.hasFlag(index, ObservationTable.FIRST_TIER)) {
                    chat.checkCompleteness(table.get(index));
                } else {
                    checkSecondTierRate(index, nowUs);
                }
            }
        }
    }

    void checkFirstTierChats() {
        table.forEachFirstTierAvatar(chat::checkCompleteness);
    }

    private void scanFirstTier(long nowUs) {
        scanUs = nowUs;
        latency.forEachProbedId(avatarId -> {
            if (entities.get(avatarId) instanceof EntityView entity && entity.attachment() instanceof Slot(int index)) {
                checkStaleness(index, nowUs);
            }
        });
        if (oldestUpdateUs >= nowUs - MAX_UNMARKED_US) {
            return;
        }
        long oldestUs = nowUs;
        for (int index = 0, endIndex = table.getEndIndex(); index < endIndex; index++) {
            long updatedUs =
                    table.hasFlag(index, ObservationTable.FIRST_TIER_AVATAR) ? table.getUpdatedUs(index) : nowUs;
            oldestUs = Math.min(oldestUs, updatedUs);
            if (nowUs - updatedUs > MAX_UNMARKED_US) {
                checkStaleness(index, nowUs);
            }
        }
        oldestUpdateUs = oldestUs;
    }

    private void follow(EntityView entity, long nowUs) {
        boolean first = entity.tier() == Tier.FIRST;
        boolean avatar = Ids.isAvatar(entity.id());
        if (!first && avatar && !sampling.isPairFollowed(session.avatarId, entity.id())) {
            entity.attach(NOT_FOLLOWED);
            return;
        }
        Slot slot = table.add(session.history.getEntity(entity.id()), first);
        Observation observation = table.get(slot.index());
        observation.chatCheckedVersion = entity.version();
        entity.attach(slot);
        setVersion(entity, slot.index(), nowUs);
        if (avatar && first) {
            firstTierCount++;
            table.setFlag(slot.index(), ObservationTable.FIRST_TIER_AVATAR, true);
            setMarked(slot.index(), entity.stale());
        }
    }

    private void remove(EntityView entity) {
        int index = (int) (entity.id() & (RETAINED_DEPARTURES - 1));
        departedIds[index] = entity.id();
        departedVersions[index] = entity.version();
        unfollow(entity);
    }

    private void unfollow(EntityView entity) {
        if (entity.attachment() instanceof Slot(int index)) {
            if (table.hasFlag(index, ObservationTable.FIRST_TIER_AVATAR)) {
                removeFromFirstTier(table.get(index));
            }
            table.remove(index);
        }
        entity.attach(null);
    }

    private void removeFromFirstTier(Observation observation) {
        chat.checkCompleteness(observation);
        setMarked(observation.index, false);
        firstTierCount--;
    }

    /** A fork ends in a change of owner, so the versions on both sides of each change are always compared. */
    private void setVersion(EntityView entity, int index, long nowUs) {
        long version = entity.version();
        long entityId = entity.id();
        long fingerprint = SharedEntity.computeFingerprint(entity);
        long previous = table.getFingerprint(index);
        boolean ownerChanged =
                previous != 0 && SharedEntity.getOwnerNodeId(fingerprint) != SharedEntity.getOwnerNodeId(previous);
        if (ownerChanged) {
            compareVersion(index, table.getVersion(index), previous, true);
        }
        if (ownerChanged || entityId == session.avatarId || sampling.isCompared(entityId, version)) {
            compareVersion(index, version, fingerprint, ownerChanged);
        }
        table.setVersion(index, version, fingerprint, nowUs);
    }

    private void compareVersion(int index, long version, long fingerprint, boolean ownerChanged) {
        if (!SharedEntity.isConfirmed(table.getRecentVersions(index), version, fingerprint)) {
            table.get(index).entity.compareVersion(session.avatarId, version, fingerprint, ownerChanged);
        }
    }

    private void setMarked(int index, boolean marked) {
        markedCount += (marked ? 1 : 0) - (table.hasFlag(index, ObservationTable.MARKED_STALE) ? 1 : 0);
        table.setFlag(index, ObservationTable.MARKED_STALE, marked);
    }

    private void checkStaleness(int index, long nowUs) {
        if (table.hasFlag(index, ObservationTable.MARKED_STALE)) {
            return;
        }
        Observation observation = table.get(index);
        long version = table.getVersion(index);
        Session subject = observation.entity.session;
        if (subject == null || observation.reportedVersion == version) {
            return;
        }
        long supersededUs = subject.findSupersededTimeUs(version);
        if (supersededUs < nowUs - MAX_UNMARKED_US - session.getStallUs(nowUs)) {
            observation.reportedVersion = version;
            session.reportMissedDeadline(
                    DeadlineKind.UNMARKED_STALENESS,
                    subject.avatarId,
                    supersededUs,
                    "showed superseded version %d of first-tier avatar %d without a stale mark",
                    version,
                    subject.avatarId);
        }
    }

    /** Reports an overdue update each time, since a failure may exempt the start of the wait and not the rest. */
    private void checkSecondTierRate(int index, long nowUs) {
        if (nowUs - table.getUpdatedUs(index) <= DeadlineKind.MAX_SECOND_TIER_AGE_US) {
            return;
        }
        Observation observation = table.get(index);
        long version = table.getVersion(index);
        Session subject = observation.entity.session;
        if (subject == null) {
            return;
        }
        long supersededUs = subject.findSupersededTimeUs(version);
        // An absent subject does not know yet whether its group's teleport has taken it out of range.
        long limitUs =
                subject.wasAbsentSince(supersededUs) ? MAX_SELECTION_LAG_US : DeadlineKind.MAX_SECOND_TIER_AGE_US;
        if (supersededUs < nowUs - limitUs - session.getStallUs(nowUs)
                && !session.wasAbsentSince(supersededUs)
                && Math.max(session.teleportedUs, subject.teleportedUs) < supersededUs - MAX_SELECTION_LAG_US
                && Position.isWithin(subject.x - session.x, subject.y - session.y, VIEW_RADIUS)) {
            session.reportMissedDeadline(
                    DeadlineKind.SECOND_TIER_RATE,
                    subject.avatarId,
                    supersededUs,
                    "got no update of second-tier avatar %d after its superseded version %d",
                    subject.avatarId,
                    version);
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
