package dev.throng.loadtest.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The record of a local cluster in its state directory, by which later commands find its nodes. */
public record ClusterManifest(int formatVersion, int nodeCount, int founderCount, int basePort, boolean tls) {
    static final int FORMAT_VERSION = 1;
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

    public List<Integer> listNodeIds() {
        return IntStream.rangeClosed(1, nodeCount).boxed().toList();
    }

    public String getClientAddress(int nodeId) {
        return "%s://%s:%d"
                .formatted(tls ? "wss" : "ws", PortLayout.HOST, getPorts().getClientPort(nodeId));
    }

    public String getAdminAddress(int nodeId) {
        return "%s://%s:%d"
                .formatted(tls ? "https" : "http", PortLayout.HOST, getPorts().getAdminPort(nodeId));
    }

    PortLayout getPorts() {
        return new PortLayout(basePort);
    }

    void write(Path stateDirectory) throws IOException {
        Path temporary = stateDirectory.resolve(FILE_NAME + ".tmp");
        MAPPER.writeValue(temporary.toFile(), this);
        Files.move(temporary, stateDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }
}
