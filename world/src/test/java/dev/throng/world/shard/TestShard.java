package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.replication.channel.ChannelPump;
import dev.throng.replication.channel.Channels;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.home.HomeState;
import dev.throng.world.region.RegionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard's replicated state and its channel pump, without Raft. A second replica must publish the same frames. */
final class TestShard {
    /** One version of an entity, as a frame lists it. */
    record Version(
            long entityId,
            long version,
            List<EntityEvent> events,
            @Nullable AvatarState state) {}

    /** A layout in which no region of the test has a leaf. */
    private static final InitialLayout LAYOUT = new InitialLayout(
            new ClusterDefinition(1, List.of(new NodeDescriptor(ShardIds.MAX_NODE_ID, 1, "domain", "", "", "", 1))));

    private final NodeContext context;
    private final int shardId;
    private final ChannelPump.Link link;
    private final List<Command> pendingRedirects = new ArrayList<>();
    private TestReplica leader;
    private TestReplica follower;
    private ChannelPump pump;

    TestShard(NodeContext context, int shardId, ChannelPump.Link link) {
        this.context = context;
        this.shardId = shardId;
        this.link = link;
        leader = new TestReplica();
        follower = new TestReplica();
        pump = new ChannelPump(shardId, leader.outbox.getChannels(), link);
    }

    ChannelPump getPump() {
        return pump;
    }

    HomeState getHomeState() {
        return (HomeState) leader.state;
    }

    void onRedirect(Command.Redirect redirect) {
        pendingRedirects.add(redirect);
    }

    Collection<? extends PublishedEntity> getEntities() {
        return leader.entities;
    }

    List<byte[]> takeSnapshot() {
        return leader.machine.takeSnapshot();
    }

    long computeHash() {
        return StateHash.hashShard(leader.outbox, leader.state);
    }

    Avatar getFollowerAvatar(long avatarId) {
        return (Avatar) follower.entities.stream()
                .filter(entity -> entity.id() == avatarId)
                .findFirst()
                .orElseThrow();
    }

    /** Replaces the follower by one restored from {@code snapshot}, and returns its own snapshot. */
    List<byte[]> restoreFollower(List<byte[]> snapshot) {
        follower = new TestReplica();
        follower.machine.restoreSnapshot(snapshot);
        return follower.machine.takeSnapshot();
    }

    /** Applies an empty entry with the leader's hash to the follower alone. */
    void compareFollower() {
        follower.machine.apply(
                new Entry(VersionedRules.NO_RULES_ID, 1, 0, computeHash(), List.of(), List.of(), List.of(), List.of())
                        .encode());
    }

    /** Applies an entry of an earlier format to both replicas. */
    void replayEntry(byte[] entry) {
        leader.machine.apply(entry);
        follower.machine.apply(entry);
    }

    /** Commits the first entry of the current format, after which both replicas must have the same state. */
    void convertState() {
        replayEntry(
                new Entry(VersionedRules.NO_RULES_ID, 1, 0, 0, List.of(), List.of(), List.of(), List.of()).encode());
        assertThat(follower.machine.takeSnapshot().toArray())
                .as("snapshot of shardId=%d", shardId)
                .isEqualTo(takeSnapshot().toArray());
        pump = new ChannelPump(shardId, leader.outbox.getChannels(), link);
    }

    int countOutboxMessages() {
        return leader.outbox.countMessages();
    }

    /** Commits one entry, and returns its frame. */
    List<Version> commitEntry(int elapsedMs, List<Command> commands, List<Entry.InputBatch> inputs) {
        List<Channels.Batch> batches = pump.takeBatches();
        byte[] entry = new Entry(
                        VersionedRules.NO_RULES_ID,
                        1,
                        elapsedMs,
                        computeHash(),
                        pump.takeAcknowledgements(),
                        batches,
                        Stream.concat(pendingRedirects.stream(), commands.stream())
                                .toList(),
                        inputs)
                .encode();
        assertThat(entry.length).as("entryBytes of shardId=%d", shardId).isLessThanOrEqualTo(Replica.MAX_ENTRY_BYTES);
        pendingRedirects.clear();
        leader.machine.apply(entry);
        follower.machine.apply(entry);
        assertThat(follower.encodeFrame()).as("frame of shardId=%d", shardId).isEqualTo(leader.encodeFrame());
        assertThat(context.getMetrics().copyCounters().getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L))
                .isZero();
        pump.onCommitted(batches, context.nanoTime());
        return leader.frame;
    }

    /** Makes the follower the leader, whose soft state is empty, and restores a new follower from its snapshot. */
    void replaceLeader() {
        pendingRedirects.clear();
        leader = follower;
        follower = new TestReplica();
        follower.machine.restoreSnapshot(leader.machine.takeSnapshot());
        pump = new ChannelPump(shardId, leader.outbox.getChannels(), link);
    }

    private final class TestReplica implements Replica, ShardReplica.Listener {
        final Outbox outbox = new Outbox(shardId, context.getCluster());
        final ShardReplica machine;
        final ShardState state;
        Collection<? extends PublishedEntity> entities = List.of();
        List<Version> frame = List.of();
        private final ByteWriter encodedFrame = new ByteWriter();

        TestReplica() {
            var rules = new VersionedRules(
                    VersionedRules.NO_RULES_ID, RulesEvaluator.NONE, _ -> (_, payload) -> Optional.of(payload));
            state = ShardIds.isHome(shardId)
                    ? new HomeState(context.getCluster(), outbox, context.getMetrics(), BlobStore.HEAP)
                    : new RegionState(LAYOUT, outbox, new UnretainedStreams(this::createListener));
            machine = new ShardReplica(
                    context,
                    this,
                    outbox,
                    state,
                    rules,
                    BlobStore.HEAP,
                    () -> {
                        throw new AssertionError("the test proposes the entries");
                    },
                    this);
        }

        byte[] encodeFrame() {
            return encodedFrame.toByteArray();
        }

        private UnretainedStreams.FrameListener createListener(
                int regionId, Collection<? extends PublishedEntity> liveEntities) {
            entities = liveEntities;
            return (frameNumber, _, changedEntities) -> recordFrame(frameNumber, changedEntities);
        }

        private void recordFrame(long frameNumber, Iterable<? extends PublishedEntity> changedRows) {
            List<Entity> changedEntities = new ArrayList<>();
            changedRows.forEach(row -> changedEntities.add(((EntityCursor) row).peekEntity()));
            encodedFrame.clear();
            encodedFrame.writeVarint(frameNumber);
            changedEntities.forEach(entity -> entity.write(encodedFrame));
            frame = changedEntities.stream()
                    .map(entity -> new Version(
                            entity.id(),
                            entity.version(),
                            List.copyOf(entity.events()),
                            entity instanceof Avatar avatar ? avatar.getState() : null))
                    .toList();
        }

        @Override
        public int getShardId() {
            return shardId;
        }

        @Override
        public boolean propose(byte[] entry) {
            return false;
        }

        @Override
        public void setPreferredLeader(int nodeId) {}

        @Override
        public long getPrecedingOutageNs() {
            return 0;
        }

        @Override
        public List<Integer> getMemberNodeIds() {
            return List.of();
        }

        @Override
        public List<Integer> getHealthyNodeIds() {
            return List.of();
        }

        @Override
        public void onNewShardLed(ShardReplica replica) {}

        @Override
        public void onLeadershipStarted(Leadership leadership) {}

        @Override
        public void onLeadershipEnded(Leadership leadership) {}
    }
}
