package dev.throng.world;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.replication.Replica;
import dev.throng.replication.ShardHost;
import dev.throng.replication.StateMachine;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.admin.AreaClient;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.AvatarClient;
import dev.throng.world.admin.ObjectClient;
import dev.throng.world.backup.BackupCuts;
import dev.throng.world.cluster.Advertiser;
import dev.throng.world.cluster.Gossip;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.cluster.LogicalClock;
import dev.throng.world.cluster.NodeLifecycle;
import dev.throng.world.cluster.ShardAvailability;
import dev.throng.world.feed.FeedClient;
import dev.throng.world.home.HomeLeader;
import dev.throng.world.home.HomeState;
import dev.throng.world.partition.Partitioner;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.region.RegionState;
import dev.throng.world.settings.CueClock;
import dev.throng.world.settings.SettingsClient;
import dev.throng.world.shard.BackgroundWindow;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.ShardReplica;
import dev.throng.world.shard.VersionedRules;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldMetrics;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The world component of one node: its replicas, the shards that it leads, gossip and the tick. */
public final class WorldNode implements Component {
    private final NodeContext context;
    private final RegionStreams streams;
    private final VersionedRules rules;
    private final BlobStore avatarStore;
    private final InitialLayout layout;
    private final LogicalClock clock;
    private final Gossip gossip;
    private final NodeLoad nodeLoad;
    private final Advertiser advertiser;
    private final Partitioner partitioner;
    private final ItemGrants itemGrants;
    private final SettingsClient settingsClient;
    private final AvatarClient avatarClient;
    private final ObjectClient objectClient;
    private final AreaClient areaClient;
    private final FeedClient feedClient;
    private final CueClock cueClock;
    private final Map<Integer, Leadership> leaderships = new TreeMap<>();
    private final Set<ShardReplica> newShards = new LinkedHashSet<>();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final ShardHost host;
    private final ShardAvailability availability;
    private final NodeLifecycle lifecycle;
    private final BackgroundWindow backgroundWindow;
    private boolean started;

    private boolean plannersDue;
    private long lastTickNs;
    private long pollDueNs;

    public WorldNode(
            NodeEnvironment environment,
            NodeDescriptor node,
            ClusterDefinition cluster,
            ShardHost.Factory hostFactory,
            RegionStreams streams,
            VersionedRules rules,
            WorldTiming timing,
            BlobStore avatarStore) {
        this.avatarStore = avatarStore;
        this.context = new NodeContext(environment, node, cluster, timing, rules);
        this.nodeLoad = new NodeLoad(context);
        this.streams = streams;
        this.rules = rules;
        this.layout = new InitialLayout(cluster);
        this.clock = context.getLogicalClock();
        this.gossip = new Gossip(context, clock);
        this.advertiser = new Advertiser(context, gossip, nodeLoad);
        this.partitioner = new Partitioner(context, nodeLoad, advertiser);
        this.itemGrants = new ItemGrants(context);
        this.settingsClient = new SettingsClient(context);
        this.avatarClient = new AvatarClient(context);
        this.objectClient = new ObjectClient(context);
        this.areaClient = new AreaClient(context);
        this.feedClient = new FeedClient(context);
        this.cueClock = new CueClock(context, clock, settingsClient);
        this.backgroundWindow = new BackgroundWindow(context.nanoTime());
        this.lastTickNs = context.nanoTime() - Limits.TICK_NS;
        this.pollDueNs = context.nanoTime();
        cluster.founders().forEach(gossip::addPeer);
        advertiser.advertiseNode();
        this.host = hostFactory.start(environment, node, context.getDirectory(), this::createStateMachine);
        this.availability = new ShardAvailability(
                context.getNodeId(), context.getDirectory(), context::nanoTime, gossip::findConnectedSinceNs);
        this.lifecycle = new NodeLifecycle(context, advertiser, availability, host, gossip::findConnectedSinceNs);
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        context.getSlowness().onWake(context.nanoTime());
        dispatchMessage(senderNodeId, service, message);
        context.getSlowness().onReturn(context.nanoTime(), pollDueNs);
    }

    @Override
    public long poll() {
        context.getSlowness().onWake(context.nanoTime());
        pollDueNs = runDueWork();
        context.getSlowness().onReturn(context.nanoTime(), pollDueNs);
        return pollDueNs;
    }

    private void dispatchMessage(int senderNodeId, Service service, byte[] message) {
        switch (service) {
            case REPLICATION -> host.onMessage(senderNodeId, service, message);
            case STREAM -> streams.onMessage(senderNodeId, service, message);
            case WORLD -> onWorldMessage(senderNodeId, WorldMessage.CODEC.decode(message));
            case DIRECTORY -> gossip.onGatewayRequest(senderNodeId, DirectoryRequest.CODEC.decode(message));
            case GATEWAY_REQUEST -> deliverRequest(senderNodeId, GatewayRequest.CODEC.decode(message));
            default -> throw new IllegalArgumentException("service=%s belongs to the gateway".formatted(service));
        }
    }

    private void deliverRequest(int gatewayNodeId, GatewayRequest request) {
        Leadership leadership = leaderships.get(request.shardId());
        if (leadership != null) {
            leadership.onRequest(gatewayNodeId, request);
        }
    }

    private long runDueWork() {
        // A poll that commits a tick starts outside the window, so its frames are written before any background work.
        boolean inBackground = tryEnterBackgroundWindow();
        host.setBackgroundWorkAllowed(inBackground);
        long hostDeadlineNs = host.poll();
        if (!started) {
            started = true;
            // A restored shard must never start empty.
            if (context.getCluster().restoredShardIds().isEmpty()) {
                layout.listDefinitions(context.getNodeId()).forEach(host::createShard);
            }
            hostDeadlineNs = host.poll();
        }
        long logicalNs = clock.getTimeNs();
        long nowNs = context.nanoTime();
        long tickNs = nowNs - Math.floorMod(logicalNs, Limits.TICK_NS);
        long windowDelayNs = tickNs + BackgroundWindow.START_PHASE_NS - nowNs;
        // A step of the logical clock is not a reason to tick twice.
        boolean tickDue = tickNs - lastTickNs > Limits.TICK_NS / 2;
        if (tickDue) {
            streams.onTick(tickNs);
            lastTickNs = tickNs;
            host.scheduleHeartbeat(windowDelayNs);
        } else if (gossip.takeLeaderChanged()) {
            leaderships.values().forEach(Leadership::flushChannels);
        }
        boolean enteredService = tickDue && newShards.removeIf(ShardReplica::tryEnterService);
        // A region's entry leaves before any work for a home shard.
        if (pollLeaderships(false, tickDue, nowNs) || enteredService) {
            hostDeadlineNs = host.poll();
        }
        if (pollLeaderships(true, tickDue, nowNs)) {
            hostDeadlineNs = host.poll();
        }
        long delayNs = tickNs + Limits.TICK_NS - nowNs;
        for (Leadership leadership : leaderships.values()) {
            delayNs = Math.min(delayNs, leadership.getLeader().isPollDue() ? 0 : leadership.getProposalDelayNs(nowNs));
        }
        // Planners count ticks, so they also run if the previous tick had no window.
        if (plannersDue && (inBackground || tickDue)) {
            plannersDue = false;
            runPlanners();
        }
        plannersDue |= tickDue;
        if (inBackground) {
            leaderships.values().forEach(Leadership::prepareStateHash);
            while (!backgroundTasks.isEmpty()) {
                backgroundTasks.remove().run();
            }
        } else if (tryEnterBackgroundWindow()) {
            delayNs = 0;
        }
        if (windowDelayNs > 0) {
            delayNs = Math.min(delayNs, windowDelayNs);
        }
        advertiser.advertiseTreeChanges(leaderships.values());
        delayNs = Math.min(delayNs, gossip.poll(nowNs));
        return nowNs
                + Math.min(delayNs, Math.min(Math.min(hostDeadlineNs, streams.poll()), nowNs + Limits.TICK_NS) - nowNs);
    }

    /** Creates this founder's initial replicas, also after a restart. See {@link ShardHost#createInitialShards}. */
    public void createInitialShards(IntFunction<List<byte[]>> snapshots, Runnable onStored) {
        host.createInitialShards(layout.listDefinitions(context.getNodeId()), snapshots, onStored);
    }

    /** See {@link ShardHost#createIoComponent}. */
    public Component createReplicationIo(Runnable wakeWorld, Runnable wakeIo) {
        return host.createIoComponent(wakeWorld, wakeIo);
    }

    /** See {@link ShardHost#setDiskCopied}. */
    public void setDiskCopied(boolean copied) {
        host.setDiskCopied(copied);
    }

    /** Runs {@code task} within a later poll, when it delays no tick. */
    public void runInBackground(Runnable task) {
        backgroundTasks.add(task);
    }

    public Directory getDirectory() {
        return context.getDirectory();
    }

    /** Adds a node that the registry lists. */
    public void addPeer(NodeDescriptor node) {
        gossip.addPeer(node);
    }

    /** See {@link Gossip#addRemovedPeer}. */
    public void addRemovedPeer(NodeDescriptor node, long sequence) {
        gossip.addRemovedPeer(node, sequence);
    }

    /** See {@link Gossip#addReusedPeer}. */
    public void addReusedPeer(NodeDescriptor node, long sequence) {
        gossip.addReusedPeer(node, sequence);
    }

    /** A draining node gives up its leaderships and accepts no region. */
    public void setDraining(boolean draining) {
        lifecycle.setDraining(draining);
    }

    /** See {@link Gossip#findConnectedSinceNs}. */
    public OptionalLong findConnectedSinceNs() {
        return gossip.findConnectedSinceNs();
    }

    public NodeLifecycle getLifecycle() {
        return lifecycle;
    }

    public ShardAvailability getAvailability() {
        return availability;
    }

    public boolean isDrained() {
        return advertiser.isDraining() && leaderships.isEmpty();
    }

    /**
     * Gives an avatar a new item, exactly once however often it is called. Both identifiers must be in their ranges in {@link Ids}.
     * The request is repeated until {@code result} is done, so a caller that stops waiting must cancel it.
     */
    public void grantItem(long avatarId, long itemId, CompletableFuture<GrantResult> result) {
        grantItem(avatarId, itemId, 0, result);
    }

    /** As above, and a refused {@code requestKey} other than 0 stays refused. */
    public void grantItem(long avatarId, long itemId, long requestKey, CompletableFuture<GrantResult> result) {
        itemGrants.add(avatarId, itemId, requestKey, result);
    }

    /** Any thread may call it. */
    public BackupCuts getBackupCuts() {
        return context.getBackupCuts();
    }

    public ObjectClient getObjectClient() {
        return objectClient;
    }

    public CueClock getCueClock() {
        return cueClock;
    }

    public AreaClient getAreaClient() {
        return areaClient;
    }

    public FeedClient getFeedClient() {
        return feedClient;
    }

    public AvatarClient getAvatarClient() {
        return avatarClient;
    }

    public SettingsClient getSettingsClient() {
        return settingsClient;
    }

    /** Returns the counters and gauges of the world and of replication. */
    public Map<String, Long> getCounters() {
        Map<String, Long> counters = context.getMetrics().copyCounters();
        counters.put(
                "outboxMessages",
                leaderships.values().stream()
                        .mapToLong(Leadership::countOutboxMessages)
                        .sum());
        counters.put(
                "forwardingHints",
                nodeLoad.getLeaders().stream()
                        .mapToLong(RegionLeader::countHints)
                        .sum());
        counters.put(
                "settingsVersion",
                leaderships.values().stream()
                        .mapToLong(leadership -> leadership.getSettings().version())
                        .reduce(getDirectory().getSettings().version(), Math::min));
        counters.put("usableCapacity", (long) context.getUsableCapacity());
        counters.put("avoided", advertiser.describeNode().avoided() ? 1L : 0);
        counters.putAll(host.getCounters());
        return counters;
    }

    /** Any thread may call it. */
    public StageRecorder getStages() {
        return context.getStages();
    }

    public WorldStatus getStatus() {
        WorldMetrics metrics = context.getMetrics();
        List<WorldStatus.ShardStatus> shards = leaderships.values().stream()
                .map(leadership -> leadership.getLeader().getStatus(leadership.getReplica()))
                .toList();
        WorldStatus.Health health = availability.getHealth(shards);
        return new WorldStatus(
                context.getNode(),
                health.unavailableShardIds().isEmpty(),
                advertiser.isDraining(),
                nodeLoad.getLoad(),
                shards,
                getCounters(),
                metrics.getMaxTickMicros(),
                metrics.getMaxSkewMicros(),
                metrics.listChanges(),
                metrics.listRefusals(),
                health,
                lifecycle.findDecommission());
    }

    /** Polls the leaders of either home shards or regions, and returns whether one has proposed an entry. */
    private boolean pollLeaderships(boolean homes, boolean tickDue, long nowNs) {
        boolean proposed = false;
        for (Leadership leadership : leaderships.values()) {
            if (ShardIds.isHome(leadership.getShardId()) == homes) {
                if (tickDue) {
                    leadership.onTick(lastTickNs);
                }
                leadership.getLeader().poll();
                proposed |= leadership.proposeIfDue(nowNs, host.isLate());
            }
        }
        return proposed;
    }

    private boolean tryEnterBackgroundWindow() {
        long nowNs = context.nanoTime();
        boolean commitPending = nowNs - lastTickNs >= Limits.TICK_NS;
        for (Leadership leadership : leaderships.values()) {
            commitPending |= leadership.isTickInFlight();
        }
        return backgroundWindow.tryEnter(nowNs, Math.floorMod(clock.getTimeNs(), Limits.TICK_NS), commitPending);
    }

    private void runPlanners() {
        partitioner.onTick(leaderships.values());
        lifecycle.updateState();
        advertiser.onTick(leaderships.values());
        itemGrants.onTick();
        settingsClient.onTick();
        avatarClient.onTick();
        rules.recordSettings(getDirectory().getSettings());
        context.getBackupCuts().removeExpiredCuts();
        objectClient.onTick();
        areaClient.onTick();
        feedClient.onTick();
        cueClock.onTick();
        context.getRulesVerifier().reportDifferences();
    }

    private void onWorldMessage(int senderNodeId, WorldMessage message) {
        switch (message) {
            case WorldMessage.FeedRequest request ->
                runInBackground(() -> {
                    Leadership leadership = leaderships.get(request.shardId());
                    if (leadership != null) {
                        leadership.answerFeedRequest(senderNodeId, request);
                    }
                });
            case WorldMessage.ObjectReply reply -> objectClient.onReply(reply);
            case WorldMessage.AreaRequest request ->
                runInBackground(() -> {
                    if (leaderships.get(request.shardId()) instanceof Leadership leadership
                            && leadership.getLeader() instanceof RegionLeader region) {
                        byte[] listing = AreaListing.CODEC.encode(region.listArea(request.query()));
                        context.sendToNode(
                                senderNodeId,
                                new WorldMessage.AreaReply(request.shardId(), request.requestId(), listing));
                    }
                });
            case WorldMessage.AreaReply reply -> areaClient.onReply(reply);
            case WorldMessage.FeedReply reply -> feedClient.onReply(reply);
            case WorldMessage.ForShard forShard -> {
                Leadership leadership = leaderships.get(forShard.shardId());
                if (leadership != null) {
                    leadership.onMessage(senderNodeId, forShard);
                }
            }
            case WorldMessage.ForGossip forGossip -> gossip.onMessage(senderNodeId, forGossip);
            case WorldMessage.TransferOffer offer -> partitioner.onOffer(senderNodeId, offer);
            case WorldMessage.TransferReply reply -> partitioner.onReply(senderNodeId, reply);
            case WorldMessage.CreateShard create -> host.createShard(create.definition());
            case WorldMessage.GrantReply reply -> itemGrants.onReply(reply);
            case WorldMessage.SettingsReply reply -> settingsClient.onReply(reply);
            case WorldMessage.AvatarReply reply -> avatarClient.onReply(reply);
        }
    }

    private StateMachine createStateMachine(Replica replica) {
        var outbox = new Outbox(replica.getShardId(), context.getCluster());
        var listener = new LeadershipListener();
        if (ShardIds.isHome(replica.getShardId())) {
            var home = new HomeState(context.getCluster(), outbox, context.getMetrics(), avatarStore);
            return new ShardReplica(
                    context, replica, outbox, home, rules, avatarStore, () -> new HomeLeader(context, home), listener);
        }
        var region = new RegionState(layout, outbox, streams);
        return new ShardReplica(
                context,
                replica,
                outbox,
                region,
                rules,
                avatarStore,
                // A known time without a leader includes this node's own pauses, so the gaps between entries count
                // instead.
                () -> new RegionLeader(
                        context,
                        nodeLoad,
                        region,
                        replica.getPrecedingOutageNs() == Replica.UNKNOWN_OUTAGE_NS ? Replica.UNKNOWN_OUTAGE_NS : 0),
                listener);
    }

    private final class LeadershipListener implements ShardReplica.Listener {
        @Override
        public void onNewShardLed(ShardReplica replica) {
            newShards.add(replica);
        }

        @Override
        public void onLeadershipStarted(Leadership leadership) {
            leaderships.put(leadership.getShardId(), leadership);
            gossip.advertiseShard(leadership.createAdvertisement());
        }

        @Override
        public void onLeadershipEnded(Leadership leadership) {
            leaderships.remove(leadership.getShardId());
        }
    }
}
