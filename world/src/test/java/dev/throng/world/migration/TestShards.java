package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.replication.channel.Channels;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.home.HomeState;
import dev.throng.world.region.RegionState;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.WorldTiming;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** A world with one region, and entries of earlier formats for it. */
final class TestShards {
    static final ClusterDefinition CLUSTER =
            new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "domain", "", "", "", 1)));
    static final int REGION_ID = ShardIds.of(1, 1);
    static final long AVATAR_ID = 1;

    private TestShards() {}

    static HomeState createHome(Outbox outbox) {
        var environment = new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {});
        var context = new NodeContext(environment, CLUSTER.founders().getFirst(), CLUSTER, WorldTiming.DEFAULT);
        return new HomeState(CLUSTER, outbox, context.getMetrics(), BlobStore.HEAP);
    }

    /** Its rules store each payload as the avatar's state. */
    static LegacyShard createRegion() {
        return new LegacyShard(REGION_ID, CLUSTER, _ -> (_, payload) -> Optional.of(payload), BlobStore.HEAP);
    }

    static LegacyShard restoreCopy(LegacyShard region) {
        LegacyShard copy = createRegion();
        copy.restoreSnapshot(region.takeSnapshot());
        return copy;
    }

    /** Converts {@code region}, and returns its only avatar. */
    static Avatar convertAvatar(LegacyShard region) {
        var outbox = new Outbox(REGION_ID, CLUSTER);
        List<Collection<? extends PublishedEntity>> entities = new ArrayList<>();
        var streams = new UnretainedStreams((_, liveEntities) -> {
            entities.add(liveEntities);
            return (_, _, _) -> {};
        });
        region.convertTo(outbox, new RegionState(new InitialLayout(CLUSTER), outbox, streams));
        return (Avatar) entities.getFirst().iterator().next();
    }

    static Channels.Batch createBatch(int sourceShardId, LegacyChannelMessage message) {
        return new Channels.Batch(sourceShardId, 1, List.of(LegacyChannelMessage.CODEC.encode(message)));
    }

    /** Installs a new avatar at the origin, and applies its first input with {@code action}. */
    static byte[] encodeLogin(int formatVersion, long rulesId, Action action) {
        var handoff = new LegacyChannelMessage.Handoff(
                0, 0, LegacyAvatar.create(AVATAR_ID, new byte[0]).encodeForHandoff());
        var records = new ByteWriter();
        InputRecords.write(records, AVATAR_ID, 0, 1, new Input(0, 0, 0, 0, action), 0);
        return encodeEntry(
                rulesId,
                new LegacyEntry(
                        formatVersion,
                        1,
                        0,
                        0,
                        List.of(),
                        List.of(createBatch(CLUSTER.getHomeShardId(0), handoff)),
                        List.of(),
                        List.of(new LegacyEntry.InputBatch(1, records.toByteArray()))));
    }

    static byte[] encodeEntry(long rulesId, LegacyEntry entry) {
        byte[] body = LegacyEntry.CODEC.encode(entry);
        return ByteBuffer.allocate(Entry.HEADER_BYTES + body.length)
                .put((byte) 0)
                .putLong(rulesId)
                .put(body)
                .array();
    }
}
