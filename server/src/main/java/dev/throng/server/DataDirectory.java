package dev.throng.server;

import dev.throng.replication.storage.FileStorage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's data directory, locked while it is open. */
public final class DataDirectory implements AutoCloseable {
    static final String IDENTITY_FILE = "node.json";
    static final String PEERS_FILE = "peers.json";
    static final String PLAN_FILE = "restore-plan.json";
    static final String BACKUP_FILE = "backup.zip";
    static final String ZOOKEEPER_DIRECTORY = "zookeeper";
    private static final String LOCK_FILE = "node.lock";
    private static final String DECOMMISSION_FILE = "decommission";

    private final Path directory;
    private final FileChannel lockChannel;
    private @Nullable NodeIdentity identity;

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
            DurableFiles.createDirectories(directory);
        } catch (IOException e) {
            throw new UsageException("--data-directory=%s cannot be created: %s".formatted(directory, e));
        }
        DataDirectory data = lock(directory);
        try {
            data.identity = NodeIdentity.claim(data, nodeId);
            FileStorage.syncPath(directory.toRealPath().resolve(".."));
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

    Path getPath() {
        return directory;
    }

    /** Returns when the lock file was created. A copy of the files has another time, since no tool can set it. */
    long readLockCreationTimeMs() throws IOException {
        return selectCreationTimeMs(
                Files.readAttributes(directory, "creationTime,lastModifiedTime"),
                Files.readAttributes(directory.resolve(LOCK_FILE), "unix:creationTime,ctime"));
    }

    /**
     * Where the file system has no creation time, the JDK substitutes the modification time, which {@code cp -a} preserves. The
     * directory reveals that, since it is modified after its creation. The lock's status change time serves there, although a
     * {@code chown} then looks like a copy.
     */
    static long selectCreationTimeMs(Map<String, Object> directoryTimes, Map<String, Object> lockTimes) {
        boolean substituted =
                Objects.equals(directoryTimes.get("creationTime"), directoryTimes.get("lastModifiedTime"));
        return ((FileTime) Objects.requireNonNull(lockTimes.get(substituted ? "ctime" : "creationTime"))).toMillis();
    }

    /** Only a directory from {@link #open} has one. */
    NodeIdentity getIdentity() {
        return Objects.requireNonNull(identity);
    }

    boolean isDecommissioning() {
        return DurableFiles.exists(directory.resolve(DECOMMISSION_FILE));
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

    void writeDurably(String name, byte[] bytes) throws IOException {
        DurableFiles.write(directory.resolve(name), bytes);
    }
}
