package dev.throng.cli;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.server.Restore;
import dev.throng.server.RestorePlanner;
import dev.throng.server.UsageException;
import dev.throng.server.backup.RestorePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng restore}. */
@Command(
        name = "restore",
        description =
                "Creates a node's data directory from a backup, or without --plan a local cluster's state directory.")
final class RestoreCommand implements Callable<Integer> {
    @Option(
            names = "--plan",
            paramLabel = "PLAN",
            description = "The output of 'throng plan-restore'; the same on every node.")
    @Nullable
    Path planFile;

    @Option(
            names = "--node-id",
            paramLabel = "ID",
            description = "With --plan and an online backup: the node that gets DIRECTORY.")
    int nodeId;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Without --plan, for an online backup: the nodes of the local cluster.")
    int nodeCount;

    @Parameters(index = "0", paramLabel = "ARCHIVE", description = "The output of 'throng backup'.")
    Path archive = Path.of("");

    @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The directory to create.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        if (planFile == null ? nodeId != 0 : nodeCount != 0) {
            throw new UsageException("--node-id needs --plan, and --nodes excludes it");
        }
        RestorePlan plan = planFile == null
                ? RestorePlanner.createPlan(List.of(archive), nodeCount, true)
                : RestorePlan.read(planFile);
        if (planFile != null && plan.hasOnlineBackup() == (nodeId == 0)) {
            throw new UsageException(
                    nodeId == 0
                            ? "an online backup needs --node-id"
                            : "--node-id needs an online backup; a stopped node's archive names its node");
        }
        Map<Integer, Path> pathsByNodeId = planFile != null
                ? Map.of(nodeId, Path.of(""))
                : IntStream.rangeClosed(1, nodeCount)
                        .boxed()
                        .collect(Collectors.toMap(id -> id, id -> ClusterManifest.getDataDirectory(Path.of(""), id)));
        Restore.restoreArchive(plan, archive, directory, pathsByNodeId);
        System.out.printf(
                "Restored %s as clusterId=%d.%n", directory, plan.definition().clusterId());
        return 0;
    }
}
