package dev.throng.gateway;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A home shard and two regions that meet at {@link #BORDER_X}, with perfect replication. A shard whose leader is not
 * up stops, and has a new leader 150 ms later.
 */
final class FakeWorld {
    static final int BORDER_X = 100_000;
    static final int Y = 100_000;
    static final int WEST_ID = ShardIds.of(1, 1);
    static final int EAST_ID = ShardIds.of(2, 1);

    private static final int ELECTION_TICK_COUNT = 3;

    private record InputRecord(int gatewayId, long avatarId, int sessionEpoch, long sequence, Input input) {}

    private record QueuedAttach(int gatewayId, GatewayRequest.Attach request) {}

    private static final class Shard {
        final int shardId;
        final Map<Long, FakeAvatar> avatars = new LinkedHashMap<>();
        final List<RegionStreams.Stream> streams = new ArrayList<>();
        final List<InputRecord> inputs = new ArrayList<>();
        final List<QueuedAttach> attaches = new ArrayList<>();
        final Map<FakeAvatar, FrameReference> arrivals = new LinkedHashMap<>();
        int leaderId;
        long term = 1;
        long frameNumber;
        int missedTickCount;

        Shard(int shardId) {
            this.shardId = shardId;
            leaderId = ShardIds.getOriginNodeId(shardId);
        }
    }

    final Map<Long, FakeAvatar> avatars = new LinkedHashMap<>();

    /** The hint of each action that reached a region. */
    final Map<Action, Integer> hints = new HashMap<>();

    boolean full;
    boolean ignoringLogins;

    /** Whether the shards find nobody, as deposed leaders do that have missed the logins. */
    boolean staleLeaders;

    private final FakeCluster cluster;
    private final ClusterDefinition definition;
    private final Map<Integer, Shard> shards = new LinkedHashMap<>();
    private final int homeId;
    private static final int SUSPICION_TICKS = 40;
    private final Map<Integer, Advertisement.Node> lastNodeAdvertisements = new TreeMap<>();
    private final Map<Integer, Advertisement.Gateway> gateways = new TreeMap<>();
    private final Map<Integer, Long> leaseIdsByGatewayId = new LinkedHashMap<>();
    private final Map<Long, Long> batchCountsByLeaseId = new HashMap<>();
    private long tickCount;

    FakeWorld(FakeCluster cluster, ClusterDefinition definition) {
        this.cluster = cluster;
        this.definition = definition;
        homeId = definition.getHomeShardId(0);
        shards.put(homeId, new Shard(homeId));
        for (int regionId : List.of(WEST_ID, EAST_ID)) {
            var region = new Shard(regionId);
            shards.put(regionId, region);
            cluster.nodes.forEach(
                    node -> region.streams.add(node.publisher.openStream(regionId, region.avatars.values())));
            region.streams.get(region.leaderId - 1).setLeader(true);
        }
        runTick();
    }

    int getLeaderId(int shardId) {
        return shards.get(shardId).leaderId;
    }

    /** Stops the shard for an election although its node stays up. */
    void deposeLeader(int shardId) {
        shards.get(shardId).missedTickCount = 1;
    }

    void timeOutAvatar(long avatarId) {
        avatars.get(avatarId).loggingOut = true;
    }

    void onRequest(int gatewayId, int nodeId, GatewayRequest request) {
        Shard shard = shards.get(request.shardId());
        if (shard.leaderId != nodeId || !isRunning(shard)) {
            return;
        }
        switch (request) {
            case GatewayRequest.Login login -> onLogin(gatewayId, shard, login);
            case GatewayRequest.Locate locate ->
                locate.avatarIds().forEach(avatarId -> sendLocated(shard, gatewayId, avatarId));
            case GatewayRequest.Attach attach
            when shard.shardId == homeId
                    && (!avatars.containsKey(attach.avatarId()) || avatars.get(attach.avatarId()).regionId == 0) ->
                sendNotice(shard, gatewayId, new WorldNotice.Offline(attach.avatarId(), attach.sessionId()));
            case GatewayRequest.Attach attach when attach.resume() -> answerAttach(shard, gatewayId, attach);
            case GatewayRequest.Attach attach -> shard.attaches.add(new QueuedAttach(gatewayId, attach));
            case GatewayRequest.Inputs inputs -> {
                for (var reader = new ByteReader(inputs.records()); reader.hasRemaining(); ) {
                    var record = new InputRecord(
                            gatewayId,
                            reader.readVarint(),
                            (int) reader.readVarint(),
                            reader.readVarint(),
                            Input.read(reader));
                    shard.inputs.add(record);
                    if (record.input().action() != null) {
                        hints.put(record.input().action(), (int) reader.readVarint());
                    }
                }
            }
            case GatewayRequest.WaitForTeleport _, GatewayRequest.SuspendLogin _ -> {}
            case GatewayRequest.SubscribeGroups subscribe -> answerGroupReads(shard, gatewayId, subscribe);
            case GatewayRequest.Gather _ -> {}
        }
    }

    /** No stream has an event, every member counts as online, and every gateway with a lease as a subscriber. */
    private void answerGroupReads(Shard home, int gatewayId, GatewayRequest.SubscribeGroups request) {
        List<GroupUpdate> updates = new ArrayList<>();
        for (GatewayRequest.GroupRead read : request.reads()) {
            List<Long> memberIds = avatars.values().stream()
                    .map(avatar -> avatar.getState().roster())
                    .filter(roster -> roster.groupId() == read.groupId())
                    .flatMap(roster -> roster.memberIds().stream())
                    .distinct()
                    .toList();
            var head = new GroupUpdate.Head(0, new Roster(read.groupId(), 1, memberIds), memberIds, 0, 0);
            updates.add(new GroupUpdate(head, 0, 0, List.of(), true));
        }
        leaseIdsByGatewayId.put(gatewayId, request.leaseId());
        List<WorldNotice.GroupGateways> gateways = request.reads().stream()
                .map(read -> new WorldNotice.GroupGateways(read.groupId(), List.copyOf(leaseIdsByGatewayId.keySet())))
                .toList();
        leaseIdsByGatewayId.forEach((targetId, leaseId) -> {
            long batchNumber = batchCountsByLeaseId.merge(leaseId, 1L, Long::sum) - 1;
            List<GroupUpdate> sent = targetId == gatewayId ? updates : List.of();
            sendNotice(home, targetId, new WorldNotice.GroupUpdates(homeId, leaseId, batchNumber, sent, gateways));
        });
    }

    private void onLogin(int gatewayId, Shard home, GatewayRequest.Login login) {
        if (ignoringLogins) {
            return;
        }
        FakeAvatar avatar = avatars.computeIfAbsent(login.identity().avatarId(), _ -> new FakeAvatar(login.identity()));
        if (avatar.regionId == 0) {
            if (full) {
                sendNotice(home, gatewayId, new WorldNotice.LoginRefused(avatar.id, login.sessionId()));
                return;
            }
            avatar.x = login.spawn().x();
            avatar.y = login.spawn().y();
            avatar.loggingOut = false;
            startHandoff(avatar, new FrameReference(homeId, 0));
        }
        sendLocated(home, gatewayId, avatar.id);
    }

    private void runTick() {
        cluster.schedule(cluster.nanoTime() + Limits.TICK_NS, this::runTick);
        boolean elected = false;
        Map<FakeAvatar, FrameReference> departures = new LinkedHashMap<>();
        for (Shard shard : shards.values()) {
            if (!isRunning(shard)) {
                shard.inputs.clear();
                if (++shard.missedTickCount > ELECTION_TICK_COUNT - 1) {
                    electLeader(shard);
                    elected = true;
                }
            } else if (shard.shardId != homeId) {
                runRegionTick(shard, departures);
            }
        }
        departures.forEach(this::startHandoff);
        boolean advertise = tickCount++ % 5 == 0 || elected;
        for (FakeCluster.Node node : cluster.nodes) {
            node.publisher.onTick(cluster.nanoTime());
            if (advertise && node.health == FakeCluster.Health.UP) {
                sendLocalNotice(node, new WorldNotice.Advertised(0, 0, List.copyOf(listAdvertisements())));
            }
        }
    }

    private void runRegionTick(Shard region, Map<FakeAvatar, FrameReference> departures) {
        region.frameNumber++;
        Set<FakeAvatar> changed = new LinkedHashSet<>(region.arrivals.keySet());
        region.arrivals.forEach((avatar, source) -> {
            avatar.arrival = source;
            region.avatars.put(avatar.id, avatar);
        });
        region.arrivals.clear();
        for (QueuedAttach attach : region.attaches) {
            FakeAvatar avatar = region.avatars.get(attach.request().avatarId());
            if (avatar != null
                    && avatar.sessionId != attach.request().sessionId()
                    && (avatar.sessionId == 0
                            || avatar.sessionEpoch == attach.request().replacedSessionEpoch())) {
                avatar.sessionId = attach.request().sessionId();
                avatar.events.add(new EntityEvent.SessionStarted(++avatar.sessionEpoch));
                changed.add(avatar);
            }
        }
        for (InputRecord record : region.inputs) {
            FakeAvatar avatar = region.avatars.get(record.avatarId());
            if (avatar != null && record.sessionEpoch() != avatar.sessionEpoch) {
                sendNotice(
                        region,
                        record.gatewayId(),
                        new WorldNotice.Fenced(avatar.id, avatar.sessionId, avatar.sessionEpoch));
            } else if (avatar != null && !avatar.loggingOut && record.sequence() == avatar.lastInputSequence + 1) {
                avatar.applyInput(record.input());
                changed.add(avatar);
            }
        }
        region.inputs.clear();
        region.avatars.values().stream().filter(avatar -> avatar.loggingOut).forEach(changed::add);
        for (FakeAvatar avatar : changed) {
            avatar.version++;
            avatar.ownerNodeId = region.leaderId;
            int targetId = findTargetId(avatar);
            if (targetId != region.shardId) {
                // The target may already have run this tick, or may not.
                avatar.departure = new FrameReference(targetId, Math.max(0, shards.get(targetId).frameNumber - 1));
                region.avatars.remove(avatar.id);
                departures.put(avatar, new FrameReference(region.shardId, region.frameNumber));
            }
        }
        region.streams.forEach(
                stream -> stream.publishFrame(region.frameNumber, region.leaderId, List.copyOf(changed)));
        for (FakeAvatar avatar : changed) {
            avatar.events.clear();
            avatar.arrival = null;
            avatar.departure = null;
        }
        region.attaches.forEach(attach -> answerAttach(region, attach.gatewayId(), attach.request()));
        region.attaches.clear();
    }

    private int findTargetId(FakeAvatar avatar) {
        int regionId = avatar.x < BORDER_X ? WEST_ID : EAST_ID;
        return avatar.loggingOut ? homeId : regionId;
    }

    private void startHandoff(FakeAvatar avatar, FrameReference source) {
        avatar.ownershipEpoch++;
        avatar.regionId = avatar.loggingOut ? 0 : findTargetId(avatar);
        if (avatar.regionId != 0) {
            shards.get(avatar.regionId).arrivals.put(avatar, source);
        }
    }

    private void answerAttach(Shard region, int gatewayId, GatewayRequest.Attach attach) {
        FakeAvatar avatar = region.avatars.get(attach.avatarId());
        if (avatar == null || staleLeaders) {
            sendLocated(region, gatewayId, attach.avatarId());
        } else if (avatar.sessionId == attach.sessionId()) {
            sendNotice(
                    region,
                    gatewayId,
                    new WorldNotice.Attached(
                            region.shardId,
                            avatar.ownerNodeId,
                            avatar.sessionId,
                            avatar.sessionEpoch,
                            avatar.getState(),
                            List.of()));
        } else {
            sendNotice(region, gatewayId, new WorldNotice.Fenced(avatar.id, avatar.sessionId, avatar.sessionEpoch));
        }
    }

    private void sendLocated(Shard shard, int gatewayId, long avatarId) {
        FakeAvatar avatar = avatars.get(avatarId);
        boolean known = avatar != null && !staleLeaders && !shard.arrivals.containsKey(avatar);
        sendNotice(
                shard,
                gatewayId,
                new WorldNotice.Located(
                        shard.shardId, avatarId, known ? avatar.regionId : 0, known ? avatar.ownershipEpoch : 0));
    }

    private boolean isRunning(Shard shard) {
        return shard.missedTickCount == 0 && cluster.getNode(shard.leaderId).health == FakeCluster.Health.UP;
    }

    private void electLeader(Shard shard) {
        if (cluster.nodes.stream().noneMatch(node -> node.health == FakeCluster.Health.UP)) {
            return;
        }
        do {
            shard.leaderId = (shard.leaderId + 2) % FakeCluster.NODE_COUNT + 1;
        } while (cluster.getNode(shard.leaderId).health != FakeCluster.Health.UP);
        shard.term++;
        shard.missedTickCount = 0;
        for (int index = 0; index < shard.streams.size(); index++) {
            shard.streams.get(index).setLeader(index + 1 == shard.leaderId);
        }
    }

    void onDirectoryRequest(int gatewayId, int nodeId, DirectoryRequest request) {
        if (request instanceof DirectoryRequest.Echo echo) {
            cluster.send(
                    nodeId,
                    gatewayId,
                    Service.WORLD_NOTICE,
                    WorldNotice.CODEC.encode(new WorldNotice.EchoReply(echo.sentNs())));
        } else if (request instanceof DirectoryRequest.RenewLease renewal
                && cluster.getNode(nodeId).health == FakeCluster.Health.UP) {
            gateways.put(gatewayId, renewal.gateway());
        }
    }

    private List<Advertisement> listAdvertisements() {
        List<Advertisement> advertisements = new ArrayList<>();
        for (NodeDescriptor node : definition.founders()) {
            if (cluster.getNode(node.nodeId()).health == FakeCluster.Health.UP) {
                lastNodeAdvertisements.put(node.nodeId(), new Advertisement.Node(node, tickCount, false, 0, 0));
            }
            Advertisement.Node last = lastNodeAdvertisements.get(node.nodeId());
            if (last != null) {
                boolean silent = tickCount - last.sequence() >= SUSPICION_TICKS;
                advertisements.add(silent ? new Advertisement.Suspicion(last) : last);
                Advertisement.Gateway gateway = gateways.get(node.nodeId());
                if (gateway != null) {
                    advertisements.add(silent ? gateway.toSuspected() : gateway);
                }
            }
        }
        var west = new Leaf(new Rectangle(0, 0, BORDER_X, Limits.WORLD_SIZE + 1), 0);
        var east = new Leaf(new Rectangle(BORDER_X, 0, Limits.WORLD_SIZE + 1, Limits.WORLD_SIZE + 1), 0);
        Map<Integer, List<Leaf>> leaves = Map.of(homeId, List.of(), WEST_ID, List.of(west), EAST_ID, List.of(east));
        for (Shard shard : shards.values()) {
            List<Rectangle> coverage = shard.avatars.values().stream()
                    .map(avatar -> new Rectangle(avatar.x, avatar.y, avatar.x + 1, avatar.y + 1).expand(1000))
                    .reduce(Rectangle::union)
                    .stream()
                    .toList();
            advertisements.add(new Advertisement.Shard(
                    shard.shardId,
                    shard.term,
                    tickCount,
                    shard.leaderId,
                    leaves.get(shard.shardId),
                    coverage,
                    List.of(),
                    shard.avatars.size()));
        }
        return advertisements;
    }

    private void sendNotice(Shard sender, int gatewayId, WorldNotice notice) {
        cluster.send(sender.leaderId, gatewayId, Service.WORLD_NOTICE, WorldNotice.CODEC.encode(notice));
    }

    private void sendLocalNotice(FakeCluster.Node node, WorldNotice notice) {
        cluster.send(node.nodeId, node.nodeId, Service.WORLD_NOTICE, WorldNotice.CODEC.encode(notice));
    }
}
