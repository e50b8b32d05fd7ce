package dev.throng.server;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.replication.storage.FileStorage;
import dev.throng.server.registry.DefinitionFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** A node's data directory, locked while it is open. */
public final class DataDirectory implements AutoCloseable {
    static final String IDENTITY_FILE = "node.json";
    static final String ZOOKEEPER_DIRECTORY = "zookeeper";
    private static final String LOCK_FILE = "node.lock";
    private static final String DEFINITION_FILE = "definition.json";
    private static final String DECOMMISSION_FILE = "decommission";
    private static final int FORMAT_VERSION = 1;

    private record Identity(int formatVersion, int nodeId) {}

    private final Path directory;
    private final FileChannel lockChannel;

    private DataDirectory(Path directory, FileChannel lockChannel) {
        this.directory = directory;
        this.lockChannel = lockChannel;
    }

    /** Returns the subdirectory with the write-ahead log and the checkpoints. */
    public static Path getReplicaDirectory(Path dataDirectory) {
        return dataDirectory.resolve("replicas");
    }

    /** Opens or creates the directory of {@code nodeId}, and refuses that of another node. */
    static DataDirectory open(Path directory, int nodeId) throws IOException {
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UsageException("--data-directory=%s cannot be created: %s".formatted(directory, e));
        }
        DataDirectory data = lock(directory);
        try {
            data.claim(nodeId);
            return data;
        } catch (IOException | RuntimeException e) {
            data.close();
            throw e;
        }
    }

    /** Locks an existing directory, and refuses one whose node is running. */
    static DataDirectory lock(Path directory) throws IOException {
        FileChannel channel = FileStorage.tryLockFile(directory.resolve(LOCK_FILE));
        if (channel == null) {
            throw new UsageException("data directory=%s is in use by a running node".formatted(directory));
        }
        return new DataDirectory(directory, channel);
    }

    @Nullable
    ClusterDefinition findDefinition() throws IOException {
        Path file = directory.resolve(DEFINITION_FILE);
        return Files.exists(file) ? DefinitionFormat.decode(Files.readAllBytes(file)) : null;
    }

    void writeDefinition(ClusterDefinition definition) throws IOException {
        writeDurably(DEFINITION_FILE, DefinitionFormat.encode(definition));
    }

    boolean isDecommissioning() {
        return Files.exists(directory.resolve(DECOMMISSION_FILE));
    }

    void writeDecommissioning(boolean decommissioning) throws IOException {
        if (decommissioning) {
            writeDurably(DECOMMISSION_FILE, new byte[0]);
        } else {
            Files.deleteIfExists(directory.resolve(DECOMMISSION_FILE));
            FileStorage.syncPath(directory);
        }
    }

    Path getRulesJar(long rulesId) {
        return directory.resolve(formatRulesJarName(rulesId));
    }

    void writeRulesJar(long rulesId, byte[] bytes) throws IOException {
        writeDurably(formatRulesJarName(rulesId), bytes);
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static String formatRulesJarName(long rulesId) {
        return "rules-%016x.jar".formatted(rulesId);
    }

    private void claim(int nodeId) throws IOException {
        Path file = directory.resolve(IDENTITY_FILE);
        var expected = new Identity(FORMAT_VERSION, nodeId);
        if (!Files.exists(file)) {
            writeDurably(IDENTITY_FILE, Json.MAPPER.writeValueAsBytes(expected));
            FileStorage.syncPath(directory.toRealPath().resolve(".."));
            return;
        }
        Identity stored = Json.MAPPER.readValue(file.toFile(), Identity.class);
        if (!stored.equals(expected)) {
            throw new UsageException(
                    "--data-directory=%s has nodeId=%d and formatVersion=%d; expected --node-id=%d and formatVersion=%d"
                            .formatted(directory, stored.nodeId, stored.formatVersion, nodeId, FORMAT_VERSION));
        }
    }

    private void writeDurably(String name, byte[] bytes) throws IOException {
        Path temporary = Files.write(directory.resolve(name + ".tmp"), bytes);
        FileStorage.syncPath(temporary);
        Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        FileStorage.syncPath(directory);
    }
}
