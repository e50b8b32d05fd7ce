package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.node.ShardIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's read-only copy of entities. The greatest version wins, whichever region sent it, and older ones fill
 * the entity's history. */
final class Mirror {
    final SlotTable table = new SlotTable();

    private final Long2ObjectHashMap<MirrorEntity> entitiesById = new Long2ObjectHashMap<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private final Source unknownSource = new Source(0, Source.NEVER_MS, false);
    private final SendScheduler scheduler;
    private final LongSupplier runningMs;
    /** Referenced entities that stopped being tracked, for the {@link EntityResolver}. */
    private final List<MirrorEntity> untracked = new ArrayList<>();

    private @Nullable MirrorEntity[] entities = new MirrorEntity[0];

    private int slotCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    Mirror(SendScheduler scheduler, LongSupplier runningMs) {
        this.scheduler = scheduler;
        this.runningMs = runningMs;
    }

    @Nullable
    MirrorEntity findEntityInSlot(int slot) {
        return entities[slot];
    }

    MirrorEntity getEntity(int slot) {
        return Objects.requireNonNull(entities[slot]);
    }

    int getSlotCount() {
        return slotCount;
    }

    int getEntityCount() {
        return entitiesById.size();
    }

    @Nullable
    MirrorEntity findEntity(long entityId) {
        return entitiesById.get(entityId);
    }

    /** Visits every entity. {@code visitor} may evict it. */
    void forEachEntity(Consumer<MirrorEntity> visitor) {
        for (int slot = 0; slot < slotCount; slot++) {
            MirrorEntity entity = entities[slot];
            if (entity != null) {
                visitor.accept(entity);
            }
        }
    }

    MirrorEntity getOrCreateEntity(long entityId) {
        MirrorEntity entity = entitiesById.get(entityId);
        if (entity == null) {
            int slot = freeSlots.isEmpty() ? addSlot() : freeSlots.removeAt(freeSlots.size() - 1);
            entity = new MirrorEntity(entityId, slot, unknownSource, runningMs.getAsLong());
            entitiesById.put(entityId, entity);
            entities[slot] = entity;
            table.clearSlot(slot, unknownSource);
        }
        return entity;
    }

    /** Like {@link #getOrCreateEntity}, but saves the lookup if {@code expected} is that entity. */
    MirrorEntity getOrCreateEntity(long entityId, MirrorEntity expected) {
        return expected.getId() == entityId && entities[expected.slot] == expected
                ? expected
                : getOrCreateEntity(entityId);
    }

    private int addSlot() {
        if (slotCount == entities.length) {
            int capacity = Math.max(64, slotCount * 2);
            entities = Arrays.copyOf(entities, capacity);
            table.grow(capacity);
        }
        return slotCount++;
    }

    /** Frees the slot of an entity that no view refers to, and that is in neither the spatial index nor the resolver's queue. */
    void evictEntity(MirrorEntity entity) {
        entitiesById.remove(entity.getId());
        entities[entity.slot] = null;
        freeSlots.addInt(entity.slot);
    }

    void retainSlot(int slot) {
        if (table.referenceCounts[slot]++ == 0 && !table.sources[slot].active) {
            untracked.add(getEntity(slot));
        }
    }

    void releaseSlot(int slot) {
        table.referenceCounts[slot]--;
    }

    boolean isReferenced(MirrorEntity entity) {
        return table.referenceCounts[entity.slot] > 0;
    }

    /** Retains the entity, and keeps searching for it even while it is offline. */
    void addInterest(MirrorEntity entity) {
        table.referenceCounts[entity.slot]++;
        if (entity.interestCount++ == 0 && !entity.isTracked()) {
            untracked.add(entity);
        }
    }

    void removeInterest(MirrorEntity entity) {
        entity.interestCount--;
        releaseSlot(entity.slot);
    }

    /** Notes that {@code regionId} owned {@code version}, which matters if the mirror knows nothing as recent. */
    void suggestRegion(MirrorEntity entity, int regionId, long version) {
        if (!entity.isTracked() && version > entity.head.version && regionId != entity.shardId) {
            entity.shardId = regionId;
            setSource(entity, entity.source.createInactiveCopy());
            untracked.add(entity);
        }
    }

    /** Gives the entity an inactive source. */
    void untrackEntity(MirrorEntity entity, Source inactiveSource) {
        setSource(entity, inactiveSource);
        entity.untrackedSinceMs = runningMs.getAsLong();
        requestResolution(entity);
    }

    /** Passes an entity that is not tracked to the {@link EntityResolver}, if a view refers to it. */
    void requestResolution(MirrorEntity entity) {
        if (isReferenced(entity)) {
            untracked.add(entity);
        }
    }

    /** Returns for how long an entity that is not tracked has been so, stalls excluded. */
    long getUntrackedDurationMs(MirrorEntity entity) {
        return runningMs.getAsLong() - entity.untrackedSinceMs;
    }

    boolean hasUntrackedEntities() {
        return !untracked.isEmpty();
    }

    void drainUntrackedEntities(Consumer<MirrorEntity> consumer) {
        untracked.forEach(consumer);
        untracked.clear();
    }

    /** Reads what applying the next version of these entities touches, so that the cache misses overlap. */
    void prefetchEntities(List<MirrorEntity> expected) {
        long checksum = 0;
        for (MirrorEntity entity : expected) {
            checksum += entity.head.version + entity.head.customState.length + entity.ownViews.size();
        }

        for (MirrorEntity entity : expected) {
            checksum += entity.history == null ? 0 : entity.history.findOwnerNodeId(entity.head.version + 1);
        }
        prefetchChecksum = checksum;
    }

    /**
     * Applies a record of a subscription.
     *
     * @param inFrame whether the record is part of the region's latest frame, rather than an answer
     * @return false if the record depends on a version that the mirror lacks, so the subscription must start again
     */
    boolean applyRecord(MirrorEntity entity, EntityRecord record, Source source, boolean inFrame) {
        boolean departs = record.departureShardId != EntityRecord.NO_SHARD;
        if (record.version <= entity.head.version) {
            storeOlderVersion(entity, record, EntryEncoding.NO_STEP);
            if (record.version == entity.head.version && !departs) {
                trackEntity(entity, record.regionId, source);
            }
            return true;
        }
        if (record.omitsCustomState && record.version != entity.head.version + 1) {
            return false;
        }
        advanceHead(entity, record);
        if (departs) {
            entity.shardId = record.departureShardId;
            boolean gone = ShardIds.isHome(entity.shardId);
            long regionBit = gone ? 0 : scheduler.findRegionBit(entity.shardId);
            untrackEntity(entity, new Source(regionBit, (inFrame ? source : entity.source).freshMs, gone));
        } else {
            trackEntity(entity, record.regionId, source);
        }
        List<ClientView> ownViews = entity.ownViews;
        for (int index = 0; index < ownViews.size(); index++) {
            ownViews.get(index).onOwnRecord(record);
        }
        return true;
    }

    void applyHistory(StreamReply.History reply) {
        for (StreamRequest.VersionRange range : reply.expiredRanges()) {
            MirrorEntity entity = entitiesById.get(range.entityId());
            if (entity != null) {
                entity.expiredVersion = Math.max(entity.expiredVersion, range.minVersion());
                scheduler.onRepair();
            }
        }
        var previousById = new Long2ObjectHashMap<EntityRecord>();
        var record = new EntityRecord();
        for (var reader = new ByteReader(reply.records()); reader.hasRemaining(); ) {
            record.read(reader, reply.regionId());
            MirrorEntity entity = entitiesById.get(record.id);
            if (entity != null && record.version <= entity.head.version) {
                EntityRecord previous = previousById.computeIfAbsent(record.id, _ -> new EntityRecord());
                storeOlderVersion(entity, record, EntryEncoding.packStep(previous, record));
                previous.copyStateFrom(record);
                entity.nextReplayMs = 0;
            }
        }
    }

    private void storeOlderVersion(MirrorEntity entity, EntityRecord record, int step) {
        VersionHistory history = entity.history;
        if (history != null
                && !record.keyframe
                && entity.head.version - record.version < VersionHistory.CAPACITY
                && !history.hasVersion(record.version)) {
            history.storeVersion(record, step);
            scheduler.onRepair();
        }
    }

    private void advanceHead(MirrorEntity entity, EntityRecord record) {
        EntityRecord head = entity.head;
        int step = EntryEncoding.packStep(head, record);
        VersionHistory history = entity.history;
        if (history != null) {
            history.advance(head.version, record.version);
            if (record.keyframe) {
                history.storeKeyframe(record);
            } else {
                history.storeVersion(record, step);
            }
        }
        boolean keepsCustomState = record.omitsCustomState || Arrays.equals(head.customState, record.customState);
        entity.stepCount = countRun(entity.stepCount, step != EntryEncoding.NO_STEP && keepsCustomState);
        entity.constantZCount = countRun(entity.constantZCount, record.z == head.z);
        head.copyStateFrom(record);

        int plainStep = record.keyframe || record.events.length > 0 ? EntryEncoding.NO_STEP : step;
        long sample = EntryEncoding.packSample(head, entity.constantZCount < entity.stepCount);
        table.setVersion(entity.slot, head, plainStep, sample, entity.stepCount);
    }

    private static int countRun(int count, boolean continues) {
        return continues ? Math.min(count + 1, EntryEncoding.MAX_SAMPLE_GAP) : 0;
    }

    private void trackEntity(MirrorEntity entity, int regionId, Source source) {
        if (entity.source != source) {
            if (isReferenced(entity)) {
                scheduler.onRepair();
            }
            entity.shardId = regionId;
            setSource(entity, source);
        }
    }

    private void setSource(MirrorEntity entity, Source source) {
        entity.source = source;
        table.sources[entity.slot] = source;
    }
}
