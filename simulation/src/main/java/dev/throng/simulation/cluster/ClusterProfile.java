package dev.throng.simulation.cluster;

import dev.throng.gateway.GatewayOptions;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ReplicationLimits;
import dev.throng.simulation.runtime.Latency;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.shard.WorldTiming;
import java.util.concurrent.TimeUnit;

/**
 * The machines of a simulated cluster.
 *
 * @param gatewayCount the dedicated gateways; with 0, each node embeds one
 * @param zoneCount the availability zones over which the servers are spread, or 0 for none
 * @param peerLatency one way, between two nodes
 * @param clientLatency one way, drawn once for each connection
 * @param maxDiskLatencyNs the longest synced write of a healthy disk
 */
public record ClusterProfile(
        int nodeCount,
        int gatewayCount,
        int zoneCount,
        int sessionCapacity,
        int nodeCapacity,
        Latency peerLatency,
        Latency clientLatency,
        long maxDiskLatencyNs,
        ReplicationLimits replicationLimits,
        WorldTiming worldTiming) {

    public ClusterProfile {
        Limits.requireRange("nodeCount", nodeCount, ReplicaPlacement.REPLICA_COUNT, ShardIds.MAX_NODE_ID);
        Limits.requireRange("gatewayCount", gatewayCount, 0, ShardIds.MAX_NODE_ID - nodeCount);
        Limits.requireRange("zoneCount", zoneCount, 0, nodeCount);
        Limits.requireRange("nodeCapacity", nodeCapacity, 1, Integer.MAX_VALUE);
    }

    public ClusterProfile withGatewayCount(int newGatewayCount) {
        return withGateways(newGatewayCount, sessionCapacity);
    }

    public ClusterProfile withGateways(int newGatewayCount, int newSessionCapacity) {
        return new ClusterProfile(
                nodeCount,
                newGatewayCount,
                zoneCount,
                newSessionCapacity,
                nodeCapacity,
                peerLatency,
                clientLatency,
                maxDiskLatencyNs,
                replicationLimits,
                worldTiming);
    }

    public ClusterProfile withZoneCount(int newZoneCount) {
        return new ClusterProfile(
                nodeCount,
                gatewayCount,
                newZoneCount,
                sessionCapacity,
                nodeCapacity,
                peerLatency,
                clientLatency,
                maxDiskLatencyNs,
                replicationLimits,
                worldTiming);
    }

    public ClusterProfile withWorldTiming(WorldTiming newTiming) {
        return new ClusterProfile(
                nodeCount,
                gatewayCount,
                zoneCount,
                sessionCapacity,
                nodeCapacity,
                peerLatency,
                clientLatency,
                maxDiskLatencyNs,
                replicationLimits,
                newTiming);
    }

    /** Returns machines in one data centre, with their clients beside them. */
    public static ClusterProfile createDataCentre(int nodeCount, int nodeCapacity) {
        return new ClusterProfile(
                nodeCount,
                0,
                0,
                GatewayOptions.DEFAULTS.sessionCapacity(),
                nodeCapacity,
                Latency.ofMicros(100, 100),
                Latency.ofMicros(200, 100),
                TimeUnit.MILLISECONDS.toNanos(2),
                ReplicationLimits.SMALL,
                WorldTiming.DEFAULT);
    }
}
