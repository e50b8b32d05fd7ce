package dev.throng.server;

import dev.throng.replication.storage.FileStorage;
import dev.throng.server.backup.RestorePlan;
import dev.throng.server.backup.WorldArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Creates the data directories of a {@link RestorePlan}. It overwrites nothing, and a failure leaves no partial directory. */
public final class Restore {
    private Restore() {}

    /**
     * Creates {@code directory} from one of the plan's archives.
     *
     * @param pathsByNodeId for an online backup, the data directories to create, relative to {@code directory}
     */
    public static void restoreArchive(RestorePlan plan, Path archive, Path directory, Map<Integer, Path> pathsByNodeId)
            throws IOException {
        if (DurableFiles.exists(directory)) {
            throw new UsageException("directory=%s already exists; move it away first".formatted(directory));
        }
        if (!plan.archiveHashes().contains(RestorePlan.hashArchive(archive))) {
            throw new UsageException("archive=%s is damaged, or is none of the plan's".formatted(archive));
        }
        Path staging = Files.createTempDirectory(
                DurableFiles.createDirectories(DurableFiles.getParent(directory)), ".restore");
        try {
            if (plan.hasOnlineBackup()) {
                for (Map.Entry<Integer, Path> node : pathsByNodeId.entrySet()) {
                    prepareFounder(plan, archive, staging.resolve(node.getValue()), node.getKey());
                }
            } else {
                extractNodes(plan, archive, staging);
            }
            try (Stream<Path> paths = Files.walk(staging)) {
                for (Path path : paths.toList()) {
                    FileStorage.syncPath(path);
                }
            }
            DurableFiles.move(staging, directory);
        } finally {
            FileUtils.deleteDirectory(staging.toFile());
        }
    }

    /** Restores the archive of a whole stopped cluster, which needs no separate plan. */
    public static void restoreCluster(Path archive, Path directory) throws IOException {
        restoreArchive(RestorePlanner.createPlan(List.of(archive), 0, true), archive, directory, Map.of());
    }

    /** Each founder gets the whole archive, since its shards depend on the failure domains with which the founders start. */
    private static void prepareFounder(RestorePlan plan, Path archive, Path directory, int nodeId) throws IOException {
        UsageException.requireRange("--node-id", nodeId, 1, plan.founderCount());
        try (DataDirectory data = DataDirectory.open(directory, nodeId);
                var backup = WorldArchive.open(archive)) {
            for (long rulesId : backup.readManifest().rulesIds()) {
                data.writeRulesJar(rulesId, backup.readJar(rulesId));
            }
            Files.copy(archive, directory.resolve(DataDirectory.BACKUP_FILE));
            plan.write(directory.resolve(DataDirectory.PLAN_FILE));
        }
    }

    private static void extractNodes(RestorePlan plan, Path archive, Path directory) throws IOException {
        Backup.extractFiles(archive, directory, _ -> true);
        for (Path dataDirectory : Backup.listDataDirectories(directory)) {
            try (DataDirectory data = DataDirectory.lock(dataDirectory)) {
                NodeIdentity.read(data).markRestored(plan.definition());
            }
        }
    }
}
