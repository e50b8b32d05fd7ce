package dev.throng.cli;

import dev.throng.server.RestorePlanner;
import dev.throng.server.backup.RestorePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng plan-restore}. */
@Command(name = "plan-restore", description = "Checks a backup, and fixes the identity of one restore of it.")
final class PlanRestoreCommand implements Callable<Integer> {
    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "For an online backup: the restored cluster has nodes 1..N.")
    int nodeCount;

    @Option(names = "--ignore-runs", description = "Accepts archives whose nodes last ran without hearing each other.")
    boolean runsIgnored;

    @Parameters(index = "0", paramLabel = "PLAN", description = "The JSON file to create.")
    Path planFile = Path.of("");

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "ARCHIVE",
            description = "One online backup, or the archives of all stopped nodes.")
    List<Path> archives = List.of();

    @Override
    public Integer call() throws IOException {
        RestorePlan plan = RestorePlanner.createPlan(archives, nodeCount, !runsIgnored);
        plan.write(planFile);
        System.out.printf(
                "Wrote %s for clusterId=%d. Use it for one restore only.%n",
                planFile, plan.definition().clusterId());
        return 0;
    }
}
