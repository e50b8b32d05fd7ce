package dev.throng.cli;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.loadtest.run.CpuAssignment;
import dev.throng.loadtest.run.LocalRun;
import dev.throng.loadtest.run.RunJournal;
import dev.throng.loadtest.run.RunReport;
import dev.throng.loadtest.scenario.ScenarioSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@code scenarios/demo.json} at a size that suits the machine. */
@Command(
        name = "demo",
        description =
                "Surges a crowd onto one field of a local cluster, kills the busiest node, and checks every promise.")
final class DemoCommand implements Callable<Integer> {
    private static final int AVATARS_PER_CORE = 60;
    private static final int MAX_AVATAR_COUNT = 3_000;
    private static final int CORES_PER_NODE = 3;
    private static final int MAX_NODE_COUNT = 12;
    /** One for each client's session, and two to which it can fail over. */
    private static final int GATEWAY_COUNT = 3;

    /** Each region has a fixed cost, and smaller nodes would need many regions for the scenario's groups. */
    private static final int MIN_NODE_CAPACITY = 50;

    /** The cluster's capacity per avatar. The field then needs several nodes, and the others can absorb a failure. */
    private static final double CAPACITY_PER_AVATAR = 2.5;

    @Mixin
    ReportOption reportOption = new ReportOption();

    @Option(names = "--keep-running", description = "After the verdict, repeats the surge until Ctrl-C.")
    boolean keepRunning;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        // The nodes' fixed costs take one core.
        int avatarCount = Math.clamp((coreCount - 1L) * AVATARS_PER_CORE, AVATARS_PER_CORE, MAX_AVATAR_COUNT);
        int nodeCount = Math.clamp(coreCount / CORES_PER_NODE, ClusterOptions.MIN_NODE_COUNT, MAX_NODE_COUNT);
        int nodeCapacity = Math.max(MIN_NODE_CAPACITY, (int) (avatarCount * CAPACITY_PER_AVATAR / nodeCount));
        Path file = Path.of(System.getProperty("throng.home", "."), "scenarios", "demo.json");
        double scale =
                (double) avatarCount / ScenarioSource.read(file, 1, null).load().getAvatarCount();
        ScenarioSource source = ScenarioSource.read(file, scale, null);
        reportOption.prepareDirectory();

        RunDirectory directory = RunDirectory.create(RunDirectory.DEFAULT_PARENT);
        var cpus = CpuAssignment.complete(null, null);
        var options = ClusterOptions.forLoadTest(
                        directory.getClusterDirectory(), nodeCount, nodeCapacity, cpus.serverCpus())
                .withGateways(GATEWAY_COUNT);
        RunReport report;
        try (LocalCluster cluster = RunCommand.startCluster(options, source.load())) {
            System.out.printf(
                    "For %.0f s, teleports and short pauses warm up the JVMs; latency is judged after that.%n"
                            + "Then the fans surge onto the field, lose their busiest node and go home, and the regions merge.%n",
                    source.load().warmupSeconds());
            var run = new LocalRun(cluster, source, ClientTransport.DEFAULT, cpus.botCpus(), System.out);
            List<RunJournal.Event> events = run.play(directory.getHistoryDirectory());
            report = RunReport.check(directory.getHistoryDirectory(), events);
            reportOption.publishReport(report, directory.getReportFile());
            if (keepRunning) {
                System.out.println("The surge repeats until Ctrl-C.");
                RunCommand.printAddresses(cluster);
                run.repeatUnchecked(directory.path().resolve("unchecked-history"));
            }
        }
        directory.cleanUp(report);
        return report.getExitStatus();
    }
}
