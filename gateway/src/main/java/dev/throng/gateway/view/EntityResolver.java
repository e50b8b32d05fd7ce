package dev.throng.gateway.view;

import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Obtains what views refer to and subscriptions do not deliver: the region of an entity that is not tracked, and the
 * versions missing from a history. It repeats each request until the mirror shows its effect.
 */
final class EntityResolver {
    private static final long TRACK_RETRY_MS = 100;
    private static final long REPLAY_RETRY_MS = 100;
    /** The least time between batches of replay requests, each of which costs a region a scan of its frames. */
    private static final long REPLAY_BATCH_INTERVAL_MS = 10;
    /** How long the last known region has to answer before the home shard is asked too, and then the retry interval. */
    private static final long LOCATE_INTERVAL_MS = 300;
    /** How long a departure record has to arrive before the home shard's "offline" removes an entity without it. */
    private static final long OFFLINE_TIMEOUT_MS = 1_000;
    /** An entity that is only nearby leaves every view after this long without a subscription. */
    private static final long LOST_TIMEOUT_MS = 10_000;

    private static final int MAX_FUTILE_REQUEST_COUNT = 10;

    private final NodeEnvironment environment;
    private final Directory directory;
    private final Mirror mirror;
    private final Subscriptions subscriptions;
    private final ViewCounters counters;
    private final List<MirrorEntity> queue = new ArrayList<>();
    private final Map<Integer, Map<Long, StreamRequest.VersionRange>> replaysByRegionId = new LinkedHashMap<>();
    private long nextResolveMs = Long.MAX_VALUE;
    private long nextReplayBatchMs;

    EntityResolver(
            NodeEnvironment environment,
            Directory directory,
            Mirror mirror,
            Subscriptions subscriptions,
            ViewCounters counters) {
        this.environment = environment;
        this.directory = directory;
        this.mirror = mirror;
        this.subscriptions = subscriptions;
        this.counters = counters;
    }

    /**
     * Asks for the missing versions since {@code minVersion}, newest first.
     *
     * @return false if the gap lies before a login, where no region can be asked
     */
    boolean requestVersions(MirrorEntity entity, long minVersion, long nowMs) {
        VersionHistory.Gap gap = entity.getOrCreateHistory().findNewestGap(entity.head, minVersion);
        if (ShardIds.isHome(gap.shardId())) {
            return false;
        }
        if (nowMs >= entity.nextReplayMs || minVersion < entity.requestedMinVersion) {
            entity.nextReplayMs = nowMs + REPLAY_RETRY_MS;
            entity.requestedMinVersion = minVersion;
            replaysByRegionId
                    .computeIfAbsent(gap.shardId(), _ -> new LinkedHashMap<>())
                    .put(entity.getId(), new StreamRequest.VersionRange(entity.getId(), minVersion, gap.maxVersion()));
        }
        return true;
    }

    /** Returns whether an object that a cursor names left its region before the retained frames. It has no home to ask. */
    boolean isExpiredObject(MirrorEntity entity) {
        return !entity.hasState() && entity.futileRequestCount > MAX_FUTILE_REQUEST_COUNT;
    }

    void onLocated(WorldNotice.Located located, long nowMs) {
        MirrorEntity entity = mirror.findEntity(located.avatarId());
        if (entity == null || entity.isTracked() || !mirror.isReferenced(entity)) {
            return;
        }
        if (!ShardIds.isHome(located.regionId())) {
            // The answer may be older than the mirror, so it only adds a region to ask; versions decide.
            subscriptions.trackEntity(located.regionId(), entity.getId(), nowMs);
        } else if (ShardIds.isHome(located.senderShardId())
                && mirror.getUntrackedDurationMs(entity) > OFFLINE_TIMEOUT_MS) {
            markGone(entity);
        }
    }

    /** Sends the requests that are due, and returns when to call again. */
    long poll(long nowMs) {
        if (mirror.hasUntrackedEntities()) {
            mirror.drainUntrackedEntities(entity -> enqueueEntity(entity, nowMs));
            nextResolveMs = nowMs;
        }
        if (nowMs >= nextResolveMs) {
            resolveEntities(nowMs);
        }
        if (!replaysByRegionId.isEmpty() && nowMs >= nextReplayBatchMs) {
            replaysByRegionId.forEach((regionId, ranges) -> {
                counters.replayedRanges += ranges.size();
                subscriptions.sendRequest(new StreamRequest.Replay(regionId, List.copyOf(ranges.values())));
            });
            replaysByRegionId.clear();
            nextReplayBatchMs = nowMs + REPLAY_BATCH_INTERVAL_MS;
        }
        return replaysByRegionId.isEmpty() ? nextResolveMs : Math.min(nextResolveMs, nextReplayBatchMs);
    }

    private void enqueueEntity(MirrorEntity entity, long nowMs) {
        entity.nextTrackMs = nowMs;
        if (!entity.resolving) {
            entity.resolving = true;
            entity.nextLocateMs = entity.shardId == 0 ? nowMs : nowMs + LOCATE_INTERVAL_MS;
            queue.add(entity);
        }
    }

    private void resolveEntities(long nowMs) {
        queue.removeIf(entity -> {
            entity.resolving = !entity.isTracked()
                    && (entity.source.gone ? entity.interestCount > 0 : mirror.isReferenced(entity));
            return !entity.resolving;
        });
        Map<Integer, List<Long>> avatarIdsByHomeId = new LinkedHashMap<>();
        for (MirrorEntity entity : queue) {
            if (entity.interestCount == 0 && mirror.getUntrackedDurationMs(entity) > LOST_TIMEOUT_MS) {
                markGone(entity);
                continue;
            }
            if (nowMs >= entity.nextTrackMs) {
                entity.nextTrackMs = nowMs + TRACK_RETRY_MS;
                subscriptions.trackEntity(entity.shardId, entity.getId(), nowMs);
                boolean futile = !entity.hasState()
                        && !Ids.isAvatar(entity.getId())
                        && subscriptions.isCurrent(entity.shardId, nowMs);
                entity.futileRequestCount = futile ? entity.futileRequestCount + 1 : 0;
            }
            if (nowMs >= entity.nextLocateMs && Ids.isAvatar(entity.getId())) {
                entity.nextLocateMs = nowMs + LOCATE_INTERVAL_MS;
                avatarIdsByHomeId
                        .computeIfAbsent(directory.getCluster().findHomeShardId(entity.getId()), _ -> new ArrayList<>())
                        .add(entity.getId());
            }
        }
        avatarIdsByHomeId.forEach((homeId, avatarIds) -> sendToLeader(new GatewayRequest.Locate(homeId, avatarIds)));
        nextResolveMs = queue.isEmpty() ? Long.MAX_VALUE : nowMs + TRACK_RETRY_MS;
    }

    void sendToLeader(GatewayRequest request) {
        request.sendToLeader(environment.transport(), directory);
    }

    private void markGone(MirrorEntity entity) {
        if (!entity.source.gone) {
            entity.shardId = 0;
            mirror.untrackEntity(entity, new Source(0, entity.source.freshMs, true));
        }
    }
}
