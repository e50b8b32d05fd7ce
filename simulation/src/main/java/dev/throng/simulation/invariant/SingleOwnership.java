package dev.throng.simulation.invariant;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.EntityCursor;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * Checks on every step that the replicas of a region publish the same frames, and that each entity's versions form one
 * chain: consecutive, and passing between regions only by a departure and an arrival. It sees entities that no client
 * sees.
 */
public final class SingleOwnership {
    private static final class EntityHistory {
        private long version;
        private long ownershipEpoch;
        /** The region that may publish the next version, or a home shard. */
        private int ownerShardId;

        private long sessionId;
        /** The sessions that another login replaced. */
        private final LongHashSet replacedSessionIds = new LongHashSet();
    }

    private final Map<Integer, LongArrayList> frameHashes = new HashMap<>();
    private final Long2ObjectHashMap<EntityHistory> entities = new Long2ObjectHashMap<>();
    private final int initialHomeCount;
    private long handoffCount;

    public SingleOwnership(int initialHomeCount) {
        this.initialHomeCount = initialHomeCount;
    }

    /** Returns the number of completed handoffs from one region to another, without logins and logouts. */
    public long getHandoffCount() {
        return handoffCount;
    }

    /** Returns the avatars that some region has published. */
    public List<Long> listAvatarIds() {
        return entities.keySet().stream().filter(Ids::isAvatar).toList();
    }

    /** Returns streams that report to this invariant. */
    public RegionStreams observeStreams(RegionStreams streams) {
        return new ObservedStreams(streams);
    }

    void checkFrame(
            int regionId, long frameNumber, int ownerNodeId, Iterable<? extends PublishedEntity> changedEntities) {
        long hash = ownerNodeId;
        for (PublishedEntity entity : changedEntities) {
            hash = hash * 31 + hashEntity(entity);
        }
        LongArrayList hashes = frameHashes.computeIfAbsent(regionId, _ -> new LongArrayList());
        if (frameNumber == hashes.size() + 1L) {
            hashes.addLong(hash);
            changedEntities.forEach(entity -> checkVersion(regionId, entity));
        } else if (frameNumber > hashes.size() || hashes.getLong((int) frameNumber - 1) != hash) {
            throw new IllegalStateException("replicas of regionId=%d disagree on frameNumber=%d of frameCount=%d"
                    .formatted(regionId, frameNumber, hashes.size()));
        }
    }

    private static long hashEntity(PublishedEntity entity) {
        long hash = entity.id();
        hash = hash * 8191 + entity.version();
        hash = hash * 8191 + entity.x();
        hash = hash * 8191 + entity.y();
        hash = hash * 8191 + entity.lastInputSequence();
        hash = hash * 8191 + entity.groupId();
        return hash * 8191 + entity.events().size();
    }

    private void checkVersion(int regionId, PublishedEntity entity) {
        EntityHistory history = entities.get(entity.id());
        if (history == null) {
            history = new EntityHistory();
            entities.put(entity.id(), history);
        } else if (!isSuccessor(history, regionId, entity)) {
            throw new IllegalStateException(
                    "regionId=%d published entityId=%d with version=%d epoch=%d after version=%d epoch=%d ownerShardId=%d"
                            .formatted(
                                    regionId,
                                    entity.id(),
                                    entity.version(),
                                    entity.ownershipEpoch(),
                                    history.version,
                                    history.ownershipEpoch,
                                    history.ownerShardId));
        }
        if ((entity instanceof EntityCursor row ? row.peekEntity() : entity) instanceof Avatar avatar) {
            checkSession(history, avatar);
        }
        FrameReference arrival = entity.arrival();
        if (arrival != null && !ShardIds.isHome(arrival.shardId())) {
            handoffCount++;
        }
        FrameReference departure = entity.departure();
        history.version = entity.version();
        history.ownershipEpoch = entity.ownershipEpoch();
        history.ownerShardId = departure == null ? regionId : departure.shardId();
    }

    private static void checkSession(EntityHistory history, Avatar avatar) {
        long sessionId = avatar.getSessionId();
        if (history.replacedSessionIds.contains(sessionId)) {
            throw new IllegalStateException("sessionId=%d took avatarId=%d back after another login had replaced it"
                    .formatted(sessionId, avatar.id()));
        }
        if (sessionId != history.sessionId && sessionId != 0 && history.sessionId != 0) {
            history.replacedSessionIds.add(history.sessionId);
        }
        history.sessionId = sessionId;
    }

    private boolean isSuccessor(EntityHistory history, int regionId, PublishedEntity entity) {
        if (entity.ownershipEpoch() < history.ownershipEpoch) {
            return false;
        }
        FrameReference arrival = entity.arrival();
        if (arrival != null && isSameOrDescendantHome(arrival.shardId(), history.ownerShardId, entity.id())) {
            // A home shard publishes no frames, and may change an offline avatar.
            return entity.version() > history.version;
        }
        return regionId == history.ownerShardId && entity.version() == history.version + 1;
    }

    /** A split can have moved the offline avatar, but only to a later shard whose range contains it. */
    private boolean isSameOrDescendantHome(int shardId, int ancestorId, long avatarId) {
        int index = ShardIds.getAddedHomeIndex(shardId);
        var receivedRange =
                new HomeRange(index, 2 * initialHomeCount * Integer.highestOneBit(index / initialHomeCount));
        return ShardIds.isHome(shardId)
                && ShardIds.isHome(ancestorId)
                && (shardId == ancestorId
                        || (index > ShardIds.getAddedHomeIndex(ancestorId) && receivedRange.contains(avatarId)));
    }

    private final class ObservedStreams implements RegionStreams {
        private final RegionStreams streams;

        ObservedStreams(RegionStreams streams) {
            this.streams = streams;
        }

        @Override
        public Stream openStream(int regionId, Collection<? extends PublishedEntity> entities) {
            return new ObservedStream(regionId, streams.openStream(regionId, entities));
        }

        @Override
        public void onTick(long tickTimeNs) {
            streams.onTick(tickTimeNs);
        }

        @Override
        public void onMessage(int senderNodeId, Service service, byte[] message) {
            streams.onMessage(senderNodeId, service, message);
        }

        @Override
        public long poll() {
            return streams.poll();
        }
    }

    private final class ObservedStream implements RegionStreams.Stream {
        private final int regionId;
        private final RegionStreams.Stream stream;

        ObservedStream(int regionId, RegionStreams.Stream stream) {
            this.regionId = regionId;
            this.stream = stream;
        }

        @Override
        public void publishFrame(
                long frameNumber, int ownerNodeId, Iterable<? extends PublishedEntity> changedEntities) {
            checkFrame(regionId, frameNumber, ownerNodeId, changedEntities);
            stream.publishFrame(frameNumber, ownerNodeId, changedEntities);
        }

        @Override
        public void setLeader(boolean leader) {
            stream.setLeader(leader);
        }

        @Override
        public List<byte[]> exportFrames() {
            return stream.exportFrames();
        }

        @Override
        public void importFrames(long frameNumber, List<byte[]> chunks) {
            // A region of a restored world starts after frames that no replica here has published.
            frameHashes.computeIfAbsent(
                    regionId,
                    _ -> new LongArrayList(
                            new long[(int) frameNumber + 1], (int) frameNumber, LongArrayList.DEFAULT_NULL_VALUE));
            stream.importFrames(frameNumber, chunks);
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
