package dev.throng.cli;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.CpuList;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.loadtest.run.CpuAssignment;
import dev.throng.loadtest.run.LocalRun;
import dev.throng.loadtest.run.RunJournal;
import dev.throng.loadtest.run.RunReport;
import dev.throng.loadtest.run.RunSettings;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a scenario against a new local cluster. */
@Command(
        name = "run",
        description = {
            "Starts a local cluster, runs a scenario with its faults, checks every promise, and stops.",
            "Exit status: 0 pass, 1 fail, 2 bad usage or input, 3 void (the load or a fault fell short of the scenario)."
        },
        showDefaultValues = true)
final class RunCommand implements Callable<Integer> {
    @Mixin
    ScenarioOptions scenarioOptions = new ScenarioOptions();

    @Mixin
    ReportOption reportOption = new ReportOption();

    @Mixin
    LocalNodeOptions nodes = new LocalNodeOptions();

    @Option(
            names = "--server-cpus",
            paramLabel = "LIST",
            description =
                    "The CPUs of the nodes and gateways, such as 0-9. By default they and the bots get half each.")
    @Nullable
    String serverCpus;

    @Option(
            names = "--output-directory",
            paramLabel = "DIRECTORY",
            description = "Receives one new directory per run, with its histories, logs and disks.")
    Path outputDirectory = RunDirectory.DEFAULT_PARENT;

    @Option(
            names = "--settings",
            paramLabel = "FILE",
            description = "Settings in JSON, as for 'throng settings set', which apply from the start.")
    @Nullable
    Path settingsFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ScenarioSource source = scenarioOptions.readSource();
        Scenario scenario = source.load();
        var cpus = CpuAssignment.complete(
                CpuList.parseOptional("--server-cpus", serverCpus), scenarioOptions.parseBotCpus());
        // Validates the options before anything is created.
        var _ = createClusterOptions(outputDirectory, cpus);
        LocalRun.requireFaultTargets(scenario, nodes.count, nodes.gatewayCount);
        LocalRun.requireZones(scenario, nodes.zoneCount);
        var settings = new RunSettings(scenario, settingsFile);
        reportOption.prepareDirectory();

        RunDirectory directory = RunDirectory.create(outputDirectory);
        List<RunJournal.Event> events;
        try (LocalCluster cluster =
                startCluster(createClusterOptions(directory.getClusterDirectory(), cpus), scenario)) {
            settings.applyTo(cluster, System.out);
            events = new LocalRun(cluster, source, scenarioOptions.transport, cpus.botCpus(), System.out)
                    .play(directory.getHistoryDirectory());
        }
        RunReport report = RunReport.check(directory.getHistoryDirectory(), events);
        reportOption.publishReport(report, directory.getReportFile());
        directory.cleanUp(report);
        return report.getExitStatus();
    }

    /** Starts the cluster, and prints what will run on it and where to watch it. */
    static LocalCluster startCluster(ClusterOptions options, Scenario scenario) throws IOException {
        System.out.printf(
                "Starting %d nodes of capacity %d%s for %d avatars (%.0f s, seed %d).%n",
                options.nodeCount(),
                options.nodeCapacity(),
                options.gatewayCount() == 0 ? "" : " and %d gateways".formatted(options.gatewayCount()),
                scenario.getAvatarCount(),
                scenario.durationSeconds(),
                scenario.seed());
        long startNs = System.nanoTime();
        LocalCluster cluster = LocalCluster.start(options);
        System.out.printf("The cluster accepts logins after %.1f s.%n", (System.nanoTime() - startNs) / 1e9);
        printAddresses(cluster);
        return cluster;
    }

    static void printAddresses(LocalCluster cluster) {
        System.out.println("Viewer:  " + cluster.getViewerUrl());
        System.out.println("Console: " + cluster.getConsoleUrl());
    }

    private ClusterOptions createClusterOptions(Path stateDirectory, CpuAssignment cpus) {
        return new ClusterOptions(
                stateDirectory,
                nodes.count,
                nodes.gatewayCount,
                nodes.zoneCount,
                nodes.capacity,
                cpus.serverCpus(),
                nodes.tls,
                nodes.rulesJar,
                0,
                true,
                null);
    }
}
