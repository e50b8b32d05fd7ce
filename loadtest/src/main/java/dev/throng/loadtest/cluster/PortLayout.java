package dev.throng.loadtest.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The loopback ports of a local cluster: one block per node. */
record PortLayout(int basePort) {
    static final String HOST = "127.0.0.1";
    static final int PORTS_PER_NODE = 8;
    static final int ENSEMBLE_SIZE = 5;

    /** Below the ephemeral range, so that no outgoing connection takes the port of a stopped node. */
    private static final int MIN_PORT = 10_000;

    private static final int MAX_PORT = 32_000;
    private static final int MAX_SEARCH_ATTEMPTS = 100;

    static PortLayout findFree(int nodeCount) throws IOException {
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            var layout = new PortLayout(
                    ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - nodeCount * PORTS_PER_NODE));
            if (layout.findUsedPort(nodeCount) == 0) {
                return layout;
            }
        }
        throw new IOException("found no %d consecutive free ports".formatted(nodeCount * PORTS_PER_NODE));
    }

    /** Returns a port of the layout that cannot be bound, or 0. */
    int findUsedPort(int nodeCount) {
        for (int port = basePort; port < basePort + nodeCount * PORTS_PER_NODE; port++) {
            try (var socket = new ServerSocket()) {
                socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            } catch (IOException e) {
                return port;
            }
        }
        return 0;
    }

    int getClientPort(int nodeId) {
        return basePort + (nodeId - 1) * PORTS_PER_NODE;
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
