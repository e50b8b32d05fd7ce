package dev.throng.loadtest.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.server.DurableFiles;
import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The record of a local cluster in its state directory, by which later commands find its servers. */
public record ClusterManifest(
        int formatVersion, int nodeCount, int gatewayCount, int founderCount, int basePort, boolean tls) {
    static final int FORMAT_VERSION = 1;
    /** Gateway identifiers start above this, so a world can be resumed with more nodes. */
    static final int GATEWAY_ID_OFFSET = ClusterOptions.MAX_NODE_COUNT;

    private static final String FILE_NAME = "cluster.json";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    public static Optional<ClusterManifest> find(Path stateDirectory) throws IOException {
        Path file = stateDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        ClusterManifest manifest = MAPPER.readValue(file.toFile(), ClusterManifest.class);
        UsageException.requireRange(file + ": formatVersion", manifest.formatVersion, FORMAT_VERSION, FORMAT_VERSION);
        return Optional.of(manifest);
    }

    public static Credentials getCredentials(Path stateDirectory) {
        return new Credentials(stateDirectory.resolve("credentials"));
    }

    public static Path getDataDirectory(Path stateDirectory, int nodeId) {
        return new NodeProcess(stateDirectory, nodeId).getDataDirectory();
    }

    public List<Integer> listNodeIds() {
        return IntStream.rangeClosed(1, nodeCount).boxed().toList();
    }

    public List<Integer> listGatewayIds() {
        return IntStream.rangeClosed(GATEWAY_ID_OFFSET + 1, GATEWAY_ID_OFFSET + gatewayCount)
                .boxed()
                .toList();
    }

    /** Returns the nodes, and then the dedicated gateways. */
    public List<Integer> listServerIds() {
        return Stream.concat(listNodeIds().stream(), listGatewayIds().stream()).toList();
    }

    public static boolean isGateway(int serverId) {
        return serverId > GATEWAY_ID_OFFSET;
    }

    /** Returns {@code node} or {@code gateway}. */
    public static String getRoleName(int serverId) {
        return isGateway(serverId) ? "gateway" : "node";
    }

    public String getClientAddress(int nodeId) {
        return "%s://%s:%d"
                .formatted(tls ? "wss" : "ws", PortLayout.HOST, getPorts().getClientPort(nodeId));
    }

    public String getAdminAddress(int nodeId) {
        return "%s://%s:%d"
                .formatted(tls ? "https" : "http", PortLayout.HOST, getPorts().getAdminPort(nodeId));
    }

    ClusterManifest withCounts(int newNodeCount, int newGatewayCount) {
        return new ClusterManifest(formatVersion, newNodeCount, newGatewayCount, founderCount, basePort, tls);
    }

    PortLayout getPorts() {
        return new PortLayout(basePort);
    }

    void write(Path stateDirectory) throws IOException {
        DurableFiles.write(stateDirectory.resolve(FILE_NAME), MAPPER.writeValueAsBytes(this));
    }
}
