package dev.throng.world.shard;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.world.backup.BackupCuts;
import dev.throng.world.cluster.LogicalClock;
import dev.throng.world.cluster.SlownessDetector;
import java.util.Collection;
import java.util.random.RandomGenerator;

/** What the shards of one node share. */
public final class NodeContext {
    private final NodeEnvironment environment;
    private final NodeDescriptor node;
    private final WorldTiming timing;
    private final Directory directory;
    private final ClusterLoad clusterLoad;
    private final WorldMetrics metrics;
    private final CapacityMeter capacityMeter;
    private final SlownessDetector slowness;
    private final VersionedRules rules;
    private final RulesVerifier rulesVerifier;
    private final BackupCuts backupCuts;
    private final LogicalClock logicalClock;

    public NodeContext(
            NodeEnvironment environment, NodeDescriptor node, ClusterDefinition cluster, WorldTiming timing) {
        this(environment, node, cluster, timing, VersionedRules.createWithoutJar());
    }

    public NodeContext(
            NodeEnvironment environment,
            NodeDescriptor node,
            ClusterDefinition cluster,
            WorldTiming timing,
            VersionedRules rules) {
        this.timing = timing;
        this.environment = environment;
        this.node = node;
        this.directory = new Directory(cluster, environment.clock());
        this.clusterLoad = new ClusterLoad(directory, environment.clock());
        this.metrics = new WorldMetrics(environment.clock(), clusterLoad);
        this.capacityMeter =
                new CapacityMeter(node.capacity(), environment.clock().nanoTime());
        this.rules = rules;
        this.rulesVerifier = new RulesVerifier(rules.getJars(), metrics);
        this.backupCuts = new BackupCuts(environment.clock());
        this.logicalClock = new LogicalClock(environment.clock());
        this.slowness = new SlownessDetector(this);
    }

    public int getNodeId() {
        return node.nodeId();
    }

    public NodeDescriptor getNode() {
        return node;
    }

    public int getCapacity() {
        return node.capacity();
    }

    /** Returns the load that the node can tick in time. */
    public int getUsableCapacity() {
        return capacityMeter.getUsableCapacity();
    }

    public CapacityMeter getCapacityMeter() {
        return capacityMeter;
    }

    public SlownessDetector getSlowness() {
        return slowness;
    }

    public VersionedRules getRules() {
        return rules;
    }

    public RulesVerifier getRulesVerifier() {
        return rulesVerifier;
    }

    public BackupCuts getBackupCuts() {
        return backupCuts;
    }

    public LogicalClock getLogicalClock() {
        return logicalClock;
    }

    public long nanoTime() {
        return environment.clock().nanoTime();
    }

    public long getThreadCpuTimeNs() {
        return environment.clock().getThreadCpuTimeNs();
    }

    public WorldTiming getTiming() {
        return timing;
    }

    public RandomGenerator getRandom() {
        return environment.random();
    }

    public Directory getDirectory() {
        return directory;
    }

    public ClusterDefinition getCluster() {
        return directory.getCluster();
    }

    public ClusterLoad getClusterLoad() {
        return clusterLoad;
    }

    public StageRecorder getStages() {
        return environment.stages();
    }

    public WorldMetrics getMetrics() {
        return metrics;
    }

    public void sendToNode(int nodeId, WorldMessage message) {
        environment.transport().send(nodeId, Service.WORLD, WorldMessage.CODEC.encode(message));
    }

    /** Sends one encoding of {@code message} to each of {@code nodeIds}. */
    public void sendToNodes(Collection<Integer> nodeIds, WorldMessage message) {
        byte[] bytes = WorldMessage.CODEC.encode(message);
        nodeIds.forEach(nodeId -> environment.transport().send(nodeId, Service.WORLD, bytes));
    }

    /** Sends to the shard's advertised leader, if one is known. */
    public void sendToShard(WorldMessage.ForShard message) {
        int leaderNodeId = directory.findLeaderNodeId(message.shardId());
        if (leaderNodeId != 0) {
            sendToNode(leaderNodeId, message);
        }
    }

    public void sendToGateway(int nodeId, WorldNotice notice) {
        environment.transport().send(nodeId, Service.WORLD_NOTICE, WorldNotice.CODEC.encode(notice));
    }
}
