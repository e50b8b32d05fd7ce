package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Feeds the {@link Mirror} from regions. After a lost message or a leader change a subscription starts again under a
 * new identifier: keyframes restore the latest versions, and views ask for the ones between if they need them.
 */
final class Subscriptions {
    private static final long RENEWAL_INTERVAL_MS = 400;
    private static final long OPEN_RETRY_MS = 40;
    private static final long SWEEP_INTERVAL_MS = 500;
    /** How long an unused subscription stays open, and an unused entity that is not tracked stays in the mirror. */
    private static final long IDLE_TIMEOUT_MS = 1_500;

    private final NodeEnvironment environment;
    private final Directory directory;
    private final Mirror mirror;
    private final SendScheduler scheduler;
    private final SpatialIndex index;
    private final ViewCounters counters;
    private final Map<Integer, Subscription> byRegionId = new LinkedHashMap<>();
    private final EntityRecord record = new EntityRecord();
    private long nextRequestMs;
    private long nextSweepMs;

    Subscriptions(
            NodeEnvironment environment,
            Directory directory,
            Mirror mirror,
            SendScheduler scheduler,
            SpatialIndex index,
            ViewCounters counters) {
        this.environment = environment;
        this.directory = directory;
        this.mirror = mirror;
        this.scheduler = scheduler;
        this.index = index;
        this.counters = counters;
    }

    int getCount() {
        return byRegionId.size();
    }

    /** Returns whether the region's frames are arriving. */
    boolean isCurrent(int regionId, long nowMs) {
        Subscription subscription = byRegionId.get(regionId);
        return subscription != null && !subscription.source.isStale(nowMs);
    }

    boolean areAreasOpen() {
        return byRegionId.values().stream()
                .allMatch(subscription ->
                        subscription.nextSequence > 0 || subscription.area.equals(Subscription.NO_AREA));
    }

    /** Replaces the area of every subscription. */
    void setAreas(Map<Integer, Rectangle> areasByRegionId, long nowMs) {
        areasByRegionId.keySet().forEach(regionId -> useSubscription(regionId, nowMs));
        for (Subscription subscription : byRegionId.values()) {
            Rectangle area = areasByRegionId.getOrDefault(subscription.regionId, Subscription.NO_AREA);
            if (!area.equals(subscription.area)) {
                subscription.area = area;
                scheduleRequest(subscription);
            }
        }
    }

    /** Asks a region for the entity's state and its later versions. */
    void trackEntity(int regionId, long entityId, long nowMs) {
        if (!ShardIds.isHome(regionId) && directory.findLeaderNodeId(regionId) != 0) {
            Subscription subscription = useSubscription(regionId, nowMs);
            subscription.trackedIds.add(entityId);
            scheduleRequest(subscription);
        }
    }

    /** Sends {@code request} to its region's leader, if one is known. */
    void sendRequest(StreamRequest request) {
        int leaderNodeId = directory.findLeaderNodeId(request.regionId());
        if (leaderNodeId != 0) {
            environment.transport().send(leaderNodeId, Service.STREAM, StreamRequest.CODEC.encode(request));
        }
    }

    void onAdvertisement(int shardId) {
        Subscription subscription = byRegionId.get(shardId);
        if (subscription != null && subscription.term != findTerm(shardId)) {
            counters.leaderChanges++;
            restartSubscription(subscription);
        }
    }

    void onUpdate(StreamReply.Update update, long nowMs) {
        Subscription subscription = byRegionId.get(update.regionId());
        if (subscription == null || subscription.subscriptionId != update.subscriptionId()) {
            return;
        }
        if (update.sequence() != subscription.nextSequence++ || !applyUpdate(subscription, update, nowMs)) {
            counters.streamGaps++;
            restartSubscription(subscription);
        }
    }

    private boolean applyUpdate(Subscription subscription, StreamReply.Update update, long nowMs) {
        Source source = subscription.source;
        source.freshMs = subscription.boundSendTimeMs(update, nowMs) - update.frameAgeMs();

        Source releasedSource = source.createInactiveCopy();
        for (long entityId : update.releasedIds()) {
            MirrorEntity entity = mirror.findEntity(entityId);
            if (entity != null && entity.source == source) {
                mirror.untrackEntity(entity, releasedSource);
            }
        }
        if (!applyRecords(subscription, update)) {
            return false;
        }
        counters.streamBytes += update.records().length;
        if (update.tick()) {
            scheduler.onRegionFrame(source.regionBit, nowMs);
        } else if (update.records().length > 0) {
            index.expedite(nowMs);
        }
        return true;
    }

    private boolean applyRecords(Subscription subscription, StreamReply.Update update) {
        List<MirrorEntity> expected = update.tick() ? subscription.recentEntities : List.of();
        List<MirrorEntity> listed = new ArrayList<>(expected.size() + expected.size() / 8);
        mirror.prefetchEntities(expected);
        int expectedIndex = 0;
        for (var reader = new ByteReader(update.records()); reader.hasRemaining(); ) {
            record.read(reader, subscription.regionId);
            MirrorEntity entity = expectedIndex < expected.size()
                    ? mirror.getOrCreateEntity(record.id, expected.get(expectedIndex))
                    : mirror.getOrCreateEntity(record.id);
            if (update.tick()) {
                expectedIndex = entity.frameIndex + 1;
                entity.frameIndex = listed.size();
                listed.add(entity);
            }
            if (!mirror.applyRecord(entity, record, subscription.source, update.tick())) {
                return false;
            }
        }
        if (update.tick()) {
            subscription.recentEntities = listed;
        }
        return true;
    }

    /** Sends the requests that are due, and returns when to call again. */
    long poll(long nowMs) {
        if (nowMs >= nextSweepMs) {
            sweepEntities(nowMs);
            nextSweepMs = nowMs + SWEEP_INTERVAL_MS;
        }
        if (nowMs >= nextRequestMs) {
            nextRequestMs = nextSweepMs;
            for (Subscription subscription : byRegionId.values()) {
                if (nowMs >= subscription.nextRequestMs) {
                    sendSubscribe(subscription, nowMs);
                }
                nextRequestMs = Math.min(nextRequestMs, subscription.nextRequestMs);
            }
        }
        return Math.min(nextRequestMs, nextSweepMs);
    }

    private void sendSubscribe(Subscription subscription, long nowMs) {
        sendRequest(new StreamRequest.Subscribe(
                subscription.regionId,
                subscription.subscriptionId,
                nowMs,
                subscription.area,
                subscription.trackedIds,
                subscription.releasedIds));
        subscription.trackedIds.clear();
        subscription.releasedIds.clear();
        subscription.nextRequestMs = nowMs + (subscription.nextSequence == 0 ? OPEN_RETRY_MS : RENEWAL_INTERVAL_MS);
    }

    /** Releases and evicts the entities that no view needs, and closes the subscriptions that none does. */
    private void sweepEntities(long nowMs) {
        SlotTable table = mirror.table;
        for (int slot = 0; slot < mirror.getSlotCount(); slot++) {
            Source source = table.sources[slot];
            boolean referenced = table.referenceCounts[slot] > 0;
            if (source.active) {
                Subscription subscription = Objects.requireNonNull(source.subscription);
                if (referenced) {
                    subscription.usedMs = nowMs;
                } else if (!subscription.area.contains(table.getX(slot), table.getY(slot))) {
                    subscription.releasedIds.add(mirror.getEntity(slot).getId());
                    scheduleRequest(subscription);
                }
            } else if (!referenced) {
                MirrorEntity entity = mirror.findEntityInSlot(slot);
                if (entity != null && !entity.resolving && mirror.getUntrackedDurationMs(entity) > IDLE_TIMEOUT_MS) {
                    if (index.containsSlot(slot)) {
                        index.invalidate();
                    }
                    mirror.evictEntity(entity);
                }
            }
        }
        for (Subscription subscription : List.copyOf(byRegionId.values())) {
            if (nowMs - subscription.usedMs > IDLE_TIMEOUT_MS && subscription.area.equals(Subscription.NO_AREA)) {
                byRegionId.remove(subscription.regionId);
                untrackEntities(subscription);
                scheduler.releaseRegionBit(subscription.regionId);
                sendRequest(new StreamRequest.Unsubscribe(subscription.regionId));
            }
        }
    }

    private Subscription useSubscription(int regionId, long nowMs) {
        Subscription subscription = byRegionId.get(regionId);
        if (subscription == null) {
            subscription = new Subscription(regionId, nowMs);
            byRegionId.put(regionId, subscription);
            startAttempt(subscription);
        }
        subscription.usedMs = nowMs;
        return subscription;
    }

    private void restartSubscription(Subscription subscription) {
        untrackEntities(subscription);
        startAttempt(subscription);
    }

    private void startAttempt(Subscription subscription) {
        subscription.startAttempt(
                environment.random().nextLong(),
                findTerm(subscription.regionId),
                scheduler.getRegionBit(subscription.regionId));
        scheduleRequest(subscription);
    }

    /** A leader that is elected again has dropped its subscribers too, so the term counts and not the node. */
    private long findTerm(int regionId) {
        Advertisement.Shard shard = directory.findShard(regionId);
        return shard == null ? 0 : shard.term();
    }

    private void untrackEntities(Subscription subscription) {
        Source source = subscription.source;
        source.active = false;
        mirror.forEachEntity(entity -> {
            if (entity.source == source) {
                mirror.untrackEntity(entity, source);
            } else if (!entity.isTracked() && entity.shardId == subscription.regionId) {
                mirror.requestResolution(entity);
            }
        });
    }

    private void scheduleRequest(Subscription subscription) {
        subscription.nextRequestMs = 0;
        nextRequestMs = 0;
    }
}
