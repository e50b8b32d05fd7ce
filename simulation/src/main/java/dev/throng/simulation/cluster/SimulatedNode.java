package dev.throng.simulation.cluster;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.storage.MemoryStorage;
import dev.throng.simulation.network.GatewayPort;
import dev.throng.simulation.runtime.DriftingClock;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A machine: a clock, a disk, a client port, and at most one running process. */
public final class SimulatedNode {
    private static final long MAX_CLOCK_ORIGIN_NS = TimeUnit.DAYS.toNanos(30);
    private static final double MAX_HEALTHY_DRIFT_PPM = 50;
    private static final int DISK_LATENCY_RATIO = 10;

    private final SimulatedCluster cluster;
    private final int nodeId;
    private final ServerRole role;
    private final SplittableRandom random;
    private final GatewayPort clientPort;
    private final MemoryStorage storage;
    private DriftingClock clock;
    private String failureDomain;
    private String zone;
    private @Nullable SimulatedProcess process;

    SimulatedNode(SimulatedCluster cluster, int nodeId, ServerRole role, SplittableRandom random) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.role = role;
        this.random = random;
        failureDomain = formatHost(nodeId);
        int zoneCount = cluster.getProfile().zoneCount();
        zone = zoneCount == 0 ? NodeDescriptor.NO_ZONE : ClusterOptions.formatZone(nodeId, zoneCount);
        clientPort = cluster.getClientNetwork().getPort(formatClientAddress(nodeId));
        clock = new DriftingClock(cluster.getLoop(), 0);
        storage = new MemoryStorage(clock, random.split());
        setDiskLatency(cluster.getProfile().maxDiskLatencyNs());
    }

    static String formatClientAddress(int nodeId) {
        return "ws://node-%d.invalid/".formatted(nodeId);
    }

    private static String formatHost(int nodeId) {
        return "node-%d.invalid".formatted(nodeId);
    }

    public int getNodeId() {
        return nodeId;
    }

    public ServerRole getRole() {
        return role;
    }

    public DriftingClock getClock() {
        return clock;
    }

    public MemoryStorage getStorage() {
        return storage;
    }

    public GatewayPort getClientPort() {
        return clientPort;
    }

    public Optional<SimulatedProcess> findProcess() {
        return Optional.ofNullable(process);
    }

    public void setDiskLatency(long maxLatencyNs) {
        storage.setLatency(maxLatencyNs / DISK_LATENCY_RATIO, maxLatencyNs);
    }

    /** Makes later processes report the failure domain of {@code other}. */
    public void joinFailureDomain(SimulatedNode other) {
        failureDomain = other.failureDomain;
    }

    public String getZone() {
        return zone;
    }

    /** Makes later processes report {@code zone}. */
    public void setZone(String zone) {
        this.zone = zone;
    }

    /** Starts a process with a new boot nonce and clock origin, unless one is running. */
    public void start() {
        if (process == null) {
            start(createDescriptor());
        }
    }

    /** Ends the process, if one is running. With {@code powerCut}, writes in progress are lost or torn. */
    public void stop(boolean powerCut) {
        if (process == null) {
            return;
        }
        cluster.onProcessStopped(process);
        process.stop();
        process = null;
        clientPort.stopListening();
        if (powerCut) {
            storage.cutPower();
        } else {
            storage.crashProcess();
        }
    }

    NodeDescriptor createDescriptor() {
        String host = formatHost(nodeId);
        return new NodeDescriptor(
                nodeId,
                random.nextLong(),
                failureDomain,
                zone,
                host + ":1",
                formatClientAddress(nodeId),
                "http://" + host,
                cluster.getProfile().nodeCapacity());
    }

    void start(NodeDescriptor descriptor) {
        clock = new DriftingClock(cluster.getLoop(), random.nextLong(MAX_CLOCK_ORIGIN_NS));
        clock.setDriftPpm(random.nextDouble(-MAX_HEALTHY_DRIFT_PPM, MAX_HEALTHY_DRIFT_PPM));
        storage.setClock(clock);
        cluster.getPeerNetwork().attachNode(nodeId, (hopId, componentId, packet) -> {
            if (process != null) {
                process.receivePacket(hopId, componentId, packet);
            }
        });
        process = new SimulatedProcess(cluster, this, descriptor, random.split());
        cluster.registerProcess(process);
    }
}
