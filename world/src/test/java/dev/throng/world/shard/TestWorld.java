package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.channel.ChannelPump;
import dev.throng.replication.channel.Channels;
import dev.throng.world.entity.Avatar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Three regions and at first two home shards. The test takes the leaders' decisions, and decides when each message arrives. */
final class TestWorld {
    static final List<Integer> REGION_IDS = List.of(ShardIds.of(1, 1), ShardIds.of(2, 1), ShardIds.of(3, 1));
    static final int REGION_A = REGION_IDS.get(0);
    static final int REGION_B = REGION_IDS.get(1);
    static final int REGION_C = REGION_IDS.get(2);
    static final Position SPAWN = new Position(100_000, 100_000, 0);
    private static final int FOUNDER_COUNT = 16;
    private static final int MAX_SETTLE_ROUNDS = 400;

    private record Packet(int sourceShardId, int targetShardId, Runnable delivery) {}

    private final NodeContext context;
    private final Map<Integer, TestShard> shards = new TreeMap<>();
    private final List<Packet> packets = new ArrayList<>();
    private final Set<List<Integer>> blockedLinks = new HashSet<>();
    private final Map<Long, AvatarState> states = new HashMap<>();
    private final Map<Long, Roster> claimedParties = new HashMap<>();
    private final Map<Long, Long> versions = new HashMap<>();
    private final Map<Long, List<EntityEvent>> events = new HashMap<>();
    private final Map<List<Long>, ActionStatus> results = new HashMap<>();
    private Consumer<TestShard.Version> versionListener = _ -> {};
    private boolean converted;
    private long nowNs;
    private long sessionCount;

    TestWorld() {
        List<NodeDescriptor> founders = IntStream.rangeClosed(1, FOUNDER_COUNT)
                .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain-" + nodeId, "", "", "", 100))
                .toList();
        // The recorded logs of earlier releases have that release's home shards.
        var cluster = new ClusterDefinition(1, founders, List.of(), 0, 0, List.of());
        context = new NodeContext(
                new NodeEnvironment(1, () -> nowNs, new SplittableRandom(1), (_, _, _) -> {}),
                founders.getFirst(),
                cluster,
                WorldTiming.DEFAULT);
        List<Integer> shardIds = new ArrayList<>(REGION_IDS);
        IntStream.range(0, cluster.getHomeCount()).forEach(index -> shardIds.add(cluster.getHomeShardId(index)));
        shardIds.forEach(this::addShard);
    }

    /** Sets the listener that receives every published version. */
    void setVersionListener(Consumer<TestShard.Version> versionListener) {
        this.versionListener = versionListener;
    }

    /** Applies a recorded entry, and creates its shard if that is the child of a split. */
    void replayEntry(RecordedLog.LoggedEntry entry) {
        addShard(entry.shardId()).replayEntry(entry.bytes());
    }

    /** Ends a replay. A shard that has applied no entry yet can be the target of a message. */
    void convertShards(List<Integer> shardIds) {
        shardIds.forEach(this::addShard);
        shards.values().forEach(TestShard::convertState);
        converted = true;
        sessionCount = RecordedLog.MAX_SESSION_ID;
    }

    List<Integer> listShardIds() {
        return List.copyOf(shards.keySet());
    }

    TestShard getShard(int shardId) {
        return Objects.requireNonNull(shards.get(shardId));
    }

    /** Returns the owner of {@code id}, or the first home shard while its range is in a channel. */
    int findHomeShardId(long id) {
        return listHomeIds().stream()
                .filter(homeId -> getRange(homeId).contains(id))
                .reduce((first, second) -> {
                    throw new AssertionError("shardId=%d and shardId=%d both own id=%d".formatted(first, second, id));
                })
                .orElse(context.getCluster().getHomeShardId(0));
    }

    List<Integer> listHomeIds() {
        return shards.keySet().stream().filter(ShardIds::isHome).toList();
    }

    HomeRange getRange(int homeId) {
        return getShard(homeId).getHomeState().getRange();
    }

    /** Creates the shard's next child unless it exists, and returns it. The split starts unless an earlier one is unfinished. */
    int startSplit(int homeId) {
        int childId = ShardIds.ofAddedHome(1, getRange(homeId).getMovedHalf().index());
        addShard(childId);
        commitCommand(homeId, new Command.StartSplit(childId));
        return childId;
    }

    void setObjectLifetime(int seconds) {
        var adoption = new Command.AdoptSettings(VersionedSettings.INITIAL.createSuccessor(
                1, Settings.DEFAULT.withGroundObjectLifetimeSeconds(seconds)));
        REGION_IDS.forEach(regionId -> commitCommand(regionId, adoption));
    }

    long getCounter(String name) {
        return context.getMetrics().copyCounters().getOrDefault(name, 0L);
    }

    /** Returns the region that owns the entity, or 0 while it is offline or in a channel. */
    int findRegionId(long entityId) {
        return REGION_IDS.stream()
                .filter(regionId ->
                        getShard(regionId).getEntities().stream().anyMatch(entity -> entity.id() == entityId))
                .findFirst()
                .orElse(0);
    }

    List<? extends PublishedEntity> listEntities() {
        return REGION_IDS.stream()
                .flatMap(regionId -> getShard(regionId).getEntities().stream())
                .toList();
    }

    Avatar getAvatar(long avatarId) {
        return (Avatar) listEntities().stream()
                .filter(entity -> entity.id() == avatarId)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the state of the avatar's latest published version. */
    AvatarState getState(long avatarId) {
        return Objects.requireNonNull(states.get(avatarId));
    }

    <T extends EntityEvent> List<T> listEvents(long avatarId, Class<T> type) {
        return events.getOrDefault(avatarId, List.of()).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    /** Returns the action's final result, or PENDING. */
    ActionStatus getResult(long avatarId, long sequence) {
        return results.getOrDefault(List.of(avatarId, sequence), ActionStatus.PENDING);
    }

    /** Releases an offline avatar from its home shard. */
    void startLogin(long avatarId, int regionId, Roster party) {
        claimedParties.put(avatarId, party);
        commitCommand(
                findHomeShardId(avatarId),
                new Command.LogIn(new Identity(avatarId, false, party), party, SPAWN, regionId, 0));
    }

    /** Brings an avatar online, and returns its new session. */
    long logIn(long avatarId, int regionId) {
        startLogin(avatarId, regionId, Roster.NONE);
        settle();
        attachSession(avatarId, ++sessionCount);
        return sessionCount;
    }

    /** Adds random items to both replicas as their grants would, which is much faster than committing the grants. */
    void logInWithItems(long avatarId, int itemCount) {
        logIn(avatarId, REGION_A);
        for (Avatar replica : List.of(getAvatar(avatarId), getShard(REGION_A).getFollowerAvatar(avatarId))) {
            new SplittableRandom(avatarId)
                    .longs(itemCount, Ids.MIN_ALLOCATED_ID / 4, Ids.MIN_ALLOCATED_ID)
                    .forEach(replica::addItem);
        }
        advanceShard(REGION_A, 0);
    }

    void attachSession(long avatarId, long sessionId) {
        var identity = new Identity(avatarId, false, claimedParties.getOrDefault(avatarId, Roster.NONE));
        commitCommand(findRegionId(avatarId), new Command.ReplaceSession(identity, sessionId));
    }

    void startHandoff(long entityId, int targetRegionId) {
        commitCommand(
                findRegionId(entityId),
                new Command.Release(List.of(entityId), new FrameReference(targetRegionId, 0), 0));
    }

    /** Commits the avatar's next input, and returns its sequence number. */
    long sendAction(long avatarId, Action action, int regionHint) {
        Avatar avatar = getAvatar(avatarId);
        long sequence = avatar.lastInputSequence() + 1;
        sendInput(avatarId, avatar.getSessionEpoch(), sequence, new Input(0, 0, 0, 0, action), regionHint);
        return sequence;
    }

    /** Sends an action without a hint, and returns its status once the channels are empty. */
    ActionStatus runAction(long avatarId, Action action) {
        long sequence = sendAction(avatarId, action, 0);
        settle();
        return getResult(avatarId, sequence);
    }

    void sendInput(long avatarId, int sessionEpoch, long sequence, Input input, int regionHint) {
        sendInputToRegion(findRegionId(avatarId), avatarId, sessionEpoch, sequence, input, regionHint);
    }

    /** The region need not own the avatar yet, since a leader also logs inputs speculatively. */
    void sendInputToRegion(int regionId, long avatarId, int sessionEpoch, long sequence, Input input, int regionHint) {
        var records = new ByteWriter();
        InputRecords.write(records, avatarId, sessionEpoch, sequence, input, regionHint);
        commitEntry(
                regionId,
                Limits.TICK_MS,
                List.of(),
                List.of(new Entry.InputBatch(new byte[0], PackedInputs.packRecords(records))));
    }

    void commitCommand(int shardId, Command command) {
        commitCommands(shardId, List.of(command));
    }

    void commitCommands(int shardId, List<Command> commands) {
        commitEntry(shardId, 0, commands, List.of());
    }

    void advanceShard(int shardId, int elapsedMs) {
        commitEntry(shardId, elapsedMs, List.of(), List.of());
    }

    /** Drops what {@code sourceShardId} sends to {@code targetShardId}, until {@link #healLinks}. */
    void blockLink(int sourceShardId, int targetShardId) {
        blockedLinks.add(List.of(sourceShardId, targetShardId));
    }

    void healLinks() {
        blockedLinks.clear();
    }

    /** Delivers, repeats or loses one packet in flight. */
    void deliverRandomPacket(RandomGenerator random) {
        if (!packets.isEmpty()) {
            int index = random.nextInt(packets.size());
            Packet packet = random.nextInt(10) == 0 ? packets.get(index) : packets.remove(index);
            if (random.nextInt(10) != 0) {
                deliverPacket(packet);
            }
        }
    }

    /** Delivers the packets in flight, and commits no entry. */
    void deliverPackets() {
        List<Packet> inFlight = List.copyOf(packets);
        packets.clear();
        inFlight.forEach(this::deliverPacket);
    }

    /** Delivers until the channels are empty, or for a bounded time if a link is blocked. No game time passes. */
    void settle() {
        for (int round = 0; round < MAX_SETTLE_ROUNDS && countOutboxMessages() > 0; round++) {
            deliverPackets();
            listShardIds().forEach(shardId -> advanceShard(shardId, 0));
        }
        assertThat(blockedLinks.isEmpty() ? countOutboxMessages() : 0)
                .as("outboxMessages")
                .isZero();
    }

    private TestShard addShard(int shardId) {
        return shards.computeIfAbsent(shardId, _ -> new TestShard(context, shardId, new PacketLink(shardId)));
    }

    int countOutboxMessages() {
        return shards.values().stream().mapToInt(TestShard::countOutboxMessages).sum();
    }

    private void deliverPacket(Packet packet) {
        if (!blockedLinks.contains(List.of(packet.sourceShardId, packet.targetShardId))) {
            packet.delivery.run();
        }
    }

    private void commitEntry(int shardId, int elapsedMs, List<Command> commands, List<Entry.InputBatch> inputs) {
        nowNs += Limits.TICK_NS / 5;
        getShard(shardId).commitEntry(elapsedMs, commands, inputs).forEach(this::recordVersion);
        if (ShardIds.isHome(shardId)) {
            for (WorldMessage.ChannelRedirect message :
                    getShard(shardId).getHomeState().takeRedirects()) {
                packets.add(new Packet(
                        shardId,
                        message.shardId(),
                        () -> getShard(message.shardId()).onRedirect(message.redirect())));
            }
        }
    }

    private void recordVersion(TestShard.Version version) {
        versionListener.accept(version);
        long entityId = version.entityId();
        if (converted) {
            versions.putIfAbsent(entityId, version.version() - 1);
        }
        assertThat(version.version())
                .as("version of entityId=%d", entityId)
                .isEqualTo(versions.merge(entityId, 1L, Long::sum));
        events.computeIfAbsent(entityId, _ -> new ArrayList<>()).addAll(version.events());
        AvatarState state = version.state();
        if (state != null) {
            states.put(entityId, state);
            // The state also holds the results that arrived while the avatar was offline.
            for (EntityEvent.ActionResult result : state.recentResults()) {
                ActionStatus earlier = results.put(List.of(entityId, result.sequence()), result.status());
                if (earlier != null && earlier != result.status()) {
                    throw new AssertionError("avatarId=%d got %s after status=%s".formatted(entityId, result, earlier));
                }
            }
        }
    }

    private final class PacketLink implements ChannelPump.Link {
        private final int shardId;

        PacketLink(int shardId) {
            this.shardId = shardId;
        }

        @Override
        public long findLeaderTerm(int targetShardId) {
            return 1;
        }

        @Override
        public void sendBatch(int targetShardId, Channels.Batch batch) {
            packets.add(new Packet(
                    shardId,
                    targetShardId,
                    () -> getShard(targetShardId).getPump().onBatch(batch)));
        }

        @Override
        public void sendAcknowledgement(int sourceShardId, Channels.Acknowledgement acknowledgement) {
            packets.add(new Packet(
                    shardId,
                    sourceShardId,
                    () -> getShard(sourceShardId).getPump().onAcknowledgement(acknowledgement, nowNs)));
        }
    }
}
