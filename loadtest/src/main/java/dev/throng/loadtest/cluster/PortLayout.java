package dev.throng.loadtest.cluster;

import dev.throng.server.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The loopback ports of a local cluster: one block per server. Nodes count up from {@code basePort}, and gateways down. */
record PortLayout(int basePort) {
    static final String HOST = "127.0.0.1";
    static final int PORTS_PER_NODE = LoopbackPorts.BLOCK_SIZE;
    static final int ENSEMBLE_SIZE = 5;

    private static final int MIN_PORT = 10_000;
    private static final int PORT_LIMIT = 65_536;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    /** Covers the defaults of Linux, macOS and Windows. */
    private static final String DEFAULT_EPHEMERAL_RANGE = "32768 65535";

    /** Ports are also reserved for this many nodes, and as many gateways, that are added later. */
    private static final int SPARE_SERVER_COUNT = 4;

    /** The ports from {@code start} up to but excluding {@code end}. */
    record Range(int start, int end) {
        int getSize() {
            return end - start;
        }
    }

    /** Prefers ports outside the ephemeral range, so that no outgoing connection takes the port of a stopped node. */
    static Range selectRange(String ephemeralRange, int portCount) {
        int[] bounds = Pattern.compile("\\s+")
                .splitAsStream(ephemeralRange.strip())
                .mapToInt(Integer::parseInt)
                .toArray();
        var below = new Range(MIN_PORT, bounds[0]);
        var above = new Range(bounds[1] + 1, PORT_LIMIT);
        Range larger = below.getSize() >= above.getSize() ? below : above;
        return larger.getSize() >= 2 * portCount ? larger : new Range(MIN_PORT, PORT_LIMIT);
    }

    /** Reserves the ports until this process exits, so that a cluster that starts concurrently selects others. */
    static PortLayout findFree(int nodeCount, int gatewayCount) throws IOException {
        int blockCount = nodeCount + gatewayCount + 2 * SPARE_SERVER_COUNT;
        // Files.readString starts with a one-byte read of a file of size 0, after which this file reports its end.
        Range range = selectRange(
                Files.isReadable(EPHEMERAL_RANGE_FILE)
                        ? Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst()
                        : DEFAULT_EPHEMERAL_RANGE,
                blockCount * PORTS_PER_NODE);
        return new PortLayout(LoopbackPorts.reserveBlocks(blockCount, range.start(), range.end())
                + (gatewayCount + SPARE_SERVER_COUNT) * PORTS_PER_NODE);
    }

    /** Returns a port of the layout that cannot be bound, or 0. */
    int findUsedPort(int nodeCount, int gatewayCount) {
        return LoopbackPorts.findUsedPort(basePort - gatewayCount * PORTS_PER_NODE, nodeCount + gatewayCount)
                .orElse(0);
    }

    int getClientPort(int nodeId) {
        int blockIndex = ClusterManifest.isGateway(nodeId) ? ClusterManifest.GATEWAY_ID_OFFSET - nodeId : nodeId - 1;
        return basePort + blockIndex * PORTS_PER_NODE;
    }

    int getAdminPort(int nodeId) {
        return getClientPort(nodeId) + 1;
    }

    /** Returns the first of two ports. */
    int getPeerPort(int nodeId) {
        return getClientPort(nodeId) + 2;
    }

    /** Returns the value of {@code --ensemble}. Each member uses three ports. */
    String getEnsemble() {
        return IntStream.rangeClosed(1, ENSEMBLE_SIZE)
                .mapToObj(nodeId -> HOST + ":" + (getClientPort(nodeId) + 4))
                .collect(Collectors.joining(","));
    }
}
