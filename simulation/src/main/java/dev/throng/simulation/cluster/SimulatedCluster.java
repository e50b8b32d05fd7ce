package dev.throng.simulation.cluster;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.rules.GameRules;
import dev.throng.simulation.invariant.DurableCopies;
import dev.throng.simulation.invariant.LogAgreement;
import dev.throng.simulation.invariant.SingleOwnership;
import dev.throng.simulation.network.ClientNetwork;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.shard.RulesEvaluator;
import dev.throng.world.shard.VersionedRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The servers and networks of one run. It also stands in for the ZooKeeper node registry. */
public final class SimulatedCluster {
    private static final long MAX_REGISTRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_LISTED_NODE_COUNT = 32;

    private final EventLoop loop;
    private final ClusterProfile profile;
    private final SplittableRandom random;
    private final PeerNetwork peerNetwork;
    private final ClientNetwork clientNetwork;
    private final TokenTable tokens;
    private final LogAgreement logAgreement = new LogAgreement();
    private final DurableCopies durableCopies = new DurableCopies();
    private final SingleOwnership singleOwnership;
    private final List<SimulatedNode> servers = new ArrayList<>();
    private final Map<String, Long> stoppedProcessCounters = new TreeMap<>();
    private final Set<Integer> advertisedShardIds = new TreeSet<>();
    private final ClusterDefinition definition;
    private final @Nullable SimulatedBackup backup;
    private final List<GameRules> jars = new ArrayList<>(List.of(GameRules.NONE));
    private RulesVersion optionRules = RulesVersion.NONE;

    /** Starts the founding nodes, each at a random time within {@link #MAX_REGISTRY_DELAY_NS}. */
    public SimulatedCluster(EventLoop loop, ClusterProfile profile, SplittableRandom random) {
        this(loop, profile, random, null);
    }

    /** Starts a world that is restored from {@code backup}, or a new one without it. */
    public SimulatedCluster(
            EventLoop loop, ClusterProfile profile, SplittableRandom random, @Nullable SimulatedBackup backup) {
        this.backup = backup;
        this.loop = loop;
        this.profile = profile;
        tokens = new TokenTable(loop);
        this.random = random;
        peerNetwork = new PeerNetwork(loop, random.split(), profile.peerLatency());
        clientNetwork = new ClientNetwork(loop, random.split(), profile.clientLatency());
        List<NodeDescriptor> founders = new ArrayList<>();
        for (int index = 0; index < profile.nodeCount(); index++) {
            SimulatedNode node = addNode();
            NodeDescriptor descriptor = node.createDescriptor();
            founders.add(descriptor);
            loop.scheduleAfter(random.nextLong(MAX_REGISTRY_DELAY_NS), () -> node.start(descriptor));
        }
        long clusterId = random.nextLong();
        definition = backup == null
                ? new ClusterDefinition(clusterId, founders)
                : backup.createDefinition(clusterId, founders);
        singleOwnership = new SingleOwnership(definition.getHomeCount());
        for (int index = 0; index < profile.gatewayCount(); index++) {
            loop.scheduleAfter(random.nextLong(MAX_REGISTRY_DELAY_NS), addGateway()::start);
        }
    }

    /** Adds a stopped node with an empty disk. */
    public SimulatedNode addNode() {
        return addServer(profile.gatewayCount() == 0 ? ServerRole.NODE_WITH_GATEWAY : ServerRole.NODE);
    }

    /** Adds a stopped dedicated gateway. */
    public SimulatedNode addGateway() {
        return addServer(ServerRole.DEDICATED_GATEWAY);
    }

    private SimulatedNode addServer(ServerRole role) {
        var server = new SimulatedNode(this, servers.size() + 1, role, random.split());
        servers.add(server);
        return server;
    }

    /** Returns the nodes and the dedicated gateways, in order of identifier. */
    public List<SimulatedNode> getServers() {
        return Collections.unmodifiableList(servers);
    }

    public List<SimulatedNode> getNodes() {
        return servers.stream().filter(server -> server.getRole().hasWorld()).toList();
    }

    /** Returns the servers that accept clients. */
    public List<SimulatedNode> getGateways() {
        return servers.stream().filter(server -> server.getRole().hasGateway()).toList();
    }

    public List<SimulatedNode> listZoneServers(String zone) {
        return servers.stream().filter(server -> server.getZone().equals(zone)).toList();
    }

    public List<SimulatedProcess> listProcesses() {
        return servers.stream().flatMap(server -> server.findProcess().stream()).toList();
    }

    public List<NodeDescriptor> listRunningDedicatedGateways() {
        return listProcesses().stream()
                .filter(process -> !process.hasWorld())
                .map(SimulatedProcess::getDescriptor)
                .toList();
    }

    public List<WorldStatus> listStatuses() {
        return listProcesses().stream()
                .filter(SimulatedProcess::hasWorld)
                .map(process -> process.getWorld().getStatus())
                .toList();
    }

    public List<String> listClientAddresses() {
        return getGateways().stream()
                .map(node -> SimulatedNode.formatClientAddress(node.getNodeId()))
                .toList();
    }

    /** Returns whether every server is running and accepts logins. */
    public boolean isReady() {
        List<SimulatedProcess> processes = listProcesses();
        return processes.size() == servers.size() && processes.stream().allMatch(SimulatedProcess::isReady);
    }

    /** Describes each shard that has ever been advertised, and that has no leader, fewer than five healthy replicas, or three in one of three or more zones. */
    public List<String> listDegradedShards() {
        Map<Integer, String> degradedShards = new TreeMap<>();
        listProcesses().forEach(this::recordAdvertisedShards);
        advertisedShardIds.forEach(shardId -> degradedShards.put(shardId, "no leader"));
        // A paused leader still reports the health that it saw before its pause.
        List<WorldStatus> statuses = listProcesses().stream()
                .filter(process -> process.hasWorld() && !process.isPaused())
                .map(process -> process.getWorld().getStatus())
                .toList();
        statuses.forEach(status -> status.shards().forEach(shard -> degradedShards.remove(shard.shardId())));
        for (WorldStatus status : statuses) {
            for (WorldStatus.ShardStatus shard : status.shards()) {
                if (shard.healthyNodeIds().size() < ReplicaPlacement.REPLICA_COUNT || dependsOnOneZone(shard)) {
                    degradedShards.put(
                            shard.shardId(),
                            "leaderNodeId=%d memberNodeIds=%s healthyNodeIds=%s"
                                    .formatted(status.node().nodeId(), shard.memberNodeIds(), shard.healthyNodeIds()));
                }
            }
        }
        return degradedShards.entrySet().stream()
                .map(entry -> "shardId=%d: %s".formatted(entry.getKey(), entry.getValue()))
                .toList();
    }

    private boolean dependsOnOneZone(WorldStatus.ShardStatus shard) {
        List<String> zones = shard.memberNodeIds().stream()
                .map(nodeId -> servers.get(nodeId - 1).getZone())
                .toList();
        return profile.zoneCount() >= 3 && zones.stream().anyMatch(zone -> Collections.frequency(zones, zone) >= 3);
    }

    /** Returns each counter's sum over all processes, stopped ones included. */
    public Map<String, Long> sumCounters() {
        Map<String, Long> totals = sumRunningCounters();
        stoppedProcessCounters.forEach((name, value) -> totals.merge(name, value, Long::sum));
        return totals;
    }

    /** Returns each counter's sum over the running processes, which suits gauges. */
    public Map<String, Long> sumRunningCounters() {
        Map<String, Long> totals = new TreeMap<>();
        listProcesses().forEach(process -> addCounters(process, totals));
        return totals;
    }

    /** Returns one line with the time, each node's avatar count, and the totals of the split tree. */
    public String formatProgress() {
        List<WorldStatus> statuses = listStatuses();
        List<Integer> avatarCounts = statuses.stream()
                .map(status -> listActiveRegions(status).stream()
                        .mapToInt(WorldStatus.ShardStatus::avatarCount)
                        .sum())
                .toList();
        Map<String, Long> counters = sumCounters();
        return "%4.0f s: avatars=%d regions=%d handoffs=%d splits=%d merges=%d refusals=%d avatarsByNode=%s"
                .formatted(
                        loop.nanoTime() / 1e9,
                        avatarCounts.stream().mapToInt(Integer::intValue).sum(),
                        statuses.stream()
                                .mapToInt(status -> listActiveRegions(status).size())
                                .sum(),
                        singleOwnership.getHandoffCount(),
                        counters.getOrDefault(WorldStatus.SPLITS, 0L),
                        counters.getOrDefault(WorldStatus.MERGES, 0L),
                        counters.getOrDefault(WorldStatus.REFUSALS, 0L),
                        avatarCounts.subList(0, Math.min(MAX_LISTED_NODE_COUNT, avatarCounts.size())));
    }

    private static List<WorldStatus.ShardStatus> listActiveRegions(WorldStatus status) {
        return status.shards().stream()
                .filter(shard -> !shard.home()
                        && (shard.avatarCount() > 0 || !shard.area().isEmpty()))
                .toList();
    }

    /** Gives game rules to the nodes that start later, as their option. They run on the calling thread, and must not fail. */
    public void setRules(GameRules gameRules) {
        optionRules = addJar(gameRules);
    }

    /** Makes a jar available to every node, so that the settings can deploy it. */
    public RulesVersion addJar(GameRules gameRules) {
        jars.add(gameRules);
        return new RulesVersion(jars.size() - 1, gameRules.getStateVersion());
    }

    VersionedRules createRules() {
        return new VersionedRules(
                optionRules,
                rulesId -> RulesEvaluator.createSynchronous(jars.get((int) rulesId)),
                rulesId -> jars.get((int) rulesId));
    }

    public EventLoop getLoop() {
        return loop;
    }

    public ClusterProfile getProfile() {
        return profile;
    }

    public PeerNetwork getPeerNetwork() {
        return peerNetwork;
    }

    public ClientNetwork getClientNetwork() {
        return clientNetwork;
    }

    public TokenTable getTokens() {
        return tokens;
    }

    public SingleOwnership getSingleOwnership() {
        return singleOwnership;
    }

    DurableCopies getDurableCopies() {
        return durableCopies;
    }

    LogAgreement getLogAgreement() {
        return logAgreement;
    }

    @Nullable
    SimulatedBackup findBackup() {
        return backup;
    }

    public ClusterDefinition getDefinition() {
        return definition;
    }

    /** Tells a new process and the running ones about each other, each after a random delay. */
    void registerProcess(SimulatedProcess process) {
        for (SimulatedProcess peer : listProcesses()) {
            if (peer.getDescriptor().nodeId() != process.getDescriptor().nodeId()) {
                loop.scheduleAfter(random.nextLong(MAX_REGISTRY_DELAY_NS), () -> {
                    process.addPeer(peer);
                    peer.addPeer(process);
                });
            }
        }
    }

    void onProcessStopped(SimulatedProcess process) {
        addCounters(process, stoppedProcessCounters);
        recordAdvertisedShards(process);
    }

    private void recordAdvertisedShards(SimulatedProcess process) {
        if (process.hasWorld()) {
            process.getWorld().getDirectory().getShards().forEach(shard -> advertisedShardIds.add(shard.shardId()));
        }
    }

    private static void addCounters(SimulatedProcess process, Map<String, Long> totals) {
        process.getCounters().forEach((name, value) -> totals.merge(name, value, Long::sum));
    }
}
