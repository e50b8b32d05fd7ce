package dev.throng.loadtest.cluster;

import dev.throng.server.NodeOptions;
import dev.throng.server.UsageException;
import dev.throng.server.registry.NodeRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link LocalCluster}.
 *
 * @param stateDirectory holds the credentials, and each node's data directory and log; an existing world is resumed
 * @param gatewayCount the dedicated gateways, or 0 for a gateway in each node
 * @param zoneCount the availability zones over which the servers are spread, or 0 for none
 * @param cpus the CPUs of all servers, or null for any
 * @param basePort the first of 8 consecutive ports per node, or 0 for a free range
 * @param faultInjection enables the admin endpoints that partitions and clock skew need
 * @param zooKeeper the connect string of an external ensemble, or null to embed one in nodes 1..5
 */
public record ClusterOptions(
        Path stateDirectory,
        int nodeCount,
        int gatewayCount,
        int zoneCount,
        int nodeCapacity,
        @Nullable CpuList cpus,
        boolean tls,
        @Nullable Path rulesJar,
        int basePort,
        boolean faultInjection,
        @Nullable String zooKeeper) {
    public static final int MIN_NODE_COUNT = NodeRegistry.MIN_FAILURE_DOMAIN_COUNT;
    public static final int MAX_NODE_COUNT = 1000;
    public static final int DEFAULT_NODE_CAPACITY = NodeOptions.DEFAULT_CAPACITY;
    private static final int MAX_GATEWAY_COUNT = 200;
    private static final int LARGE_NODE_CAPACITY = 1000;

    public ClusterOptions {
        stateDirectory = stateDirectory.toAbsolutePath().normalize();
        UsageException.requireRange("--nodes", nodeCount, MIN_NODE_COUNT, MAX_NODE_COUNT);
        UsageException.requireRange("--gateways", gatewayCount, 0, MAX_GATEWAY_COUNT);
        UsageException.requireRange("--zones", zoneCount, 0, nodeCount);
        NodeOptions.validateCapacity(nodeCapacity);
        if (basePort != 0) {
            UsageException.requireRange(
                    "--base-port",
                    basePort,
                    1024 + gatewayCount * PortLayout.PORTS_PER_NODE,
                    65_536 - nodeCount * PortLayout.PORTS_PER_NODE);
        }
        if (rulesJar != null && !Files.isRegularFile(rulesJar)) {
            throw new UsageException("--rules=%s is not a file".formatted(rulesJar));
        }
    }

    /** Creates the options of a cluster without zones. */
    public ClusterOptions(
            Path stateDirectory,
            int nodeCount,
            int gatewayCount,
            int nodeCapacity,
            @Nullable CpuList cpus,
            boolean tls,
            @Nullable Path rulesJar,
            int basePort,
            boolean faultInjection,
            @Nullable String zooKeeper) {
        this(
                stateDirectory,
                nodeCount,
                gatewayCount,
                0,
                nodeCapacity,
                cpus,
                tls,
                rulesJar,
                basePort,
                faultInjection,
                zooKeeper);
    }

    /** Creates the options of a cluster whose nodes serve the clients. */
    public ClusterOptions(
            Path stateDirectory,
            int nodeCount,
            int nodeCapacity,
            @Nullable CpuList cpus,
            boolean tls,
            @Nullable Path rulesJar,
            int basePort,
            boolean faultInjection,
            @Nullable String zooKeeper) {
        this(stateDirectory, nodeCount, 0, nodeCapacity, cpus, tls, rulesJar, basePort, faultInjection, zooKeeper);
    }

    /** Without {@code cpus}, half of the machine's CPUs count as the clients'. */
    int getCpuCount() {
        return cpus == null ? Runtime.getRuntime().availableProcessors() / 2 : cpus.count();
    }

    /** Returns whether C2's code repays its compilation in a node: with a CPU each, or with half of one and large nodes. */
    boolean benefitsFromC2() {
        return getCpuCount() * (nodeCapacity >= LARGE_NODE_CAPACITY ? 2 : 1) >= nodeCount;
    }

    /** Returns the zone of a node or gateway, in rotation. {@code zoneCount} must be positive. */
    public static String formatZone(int serverId, int zoneCount) {
        return "zone-" + (1 + (serverId - 1) % zoneCount);
    }

    public ClusterOptions withGateways(int count) {
        return withLayout(count, zoneCount);
    }

    public ClusterOptions withZones(int count) {
        return withLayout(gatewayCount, count);
    }

    private ClusterOptions withLayout(int newGatewayCount, int newZoneCount) {
        return new ClusterOptions(
                stateDirectory,
                nodeCount,
                newGatewayCount,
                newZoneCount,
                nodeCapacity,
                cpus,
                tls,
                rulesJar,
                basePort,
                faultInjection,
                zooKeeper);
    }

    /** Returns the options of a load test: free ports, plaintext, no rules jar, and fault injection. */
    public static ClusterOptions forLoadTest(
            Path stateDirectory, int nodeCount, int nodeCapacity, @Nullable CpuList cpus) {
        return new ClusterOptions(stateDirectory, nodeCount, nodeCapacity, cpus, false, null, 0, true, null);
    }
}
