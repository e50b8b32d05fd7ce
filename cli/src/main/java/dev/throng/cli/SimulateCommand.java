package dev.throng.cli;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.run.LocalRun;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.node.ShardIds;
import dev.throng.server.LogConfigurator;
import dev.throng.server.NodeOptions;
import dev.throng.server.UsageException;
import dev.throng.simulation.Campaign;
import dev.throng.simulation.CampaignReport;
import dev.throng.simulation.SeedResult;
import dev.throng.simulation.Simulation;
import dev.throng.simulation.SimulationSpec;
import dev.throng.simulation.SpecGenerator;
import dev.throng.simulation.Workload;
import dev.throng.simulation.network.ClientLinks;
import dev.throng.world.cluster.ReplicaPlacement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs generated seeds, or one scenario file, in the deterministic simulator. */
@Command(
        name = "simulate",
        description = "Runs whole clusters with faults in virtual time, and checks every promise.",
        showDefaultValues = true)
final class SimulateCommand implements Callable<Integer> {
    private static final int DEFAULT_SEED_COUNT = 20;
    private static final int MAX_GATEWAY_COUNT = 1_000;
    private static final int MAX_THREAD_COUNT = 1_024;
    private static final int MAX_ROUND_TRIP_MS = 10_000;

    /** The options of a run of a scenario file. */
    static final class ScenarioRun {
        @Option(names = "--scenario", paramLabel = "FILE", required = true, description = "Runs this scenario file.")
        Path file = Path.of("");

        @Option(names = "--nodes", paramLabel = "N", required = true, description = "The node count.")
        int nodeCount;

        @Option(names = "--scale", paramLabel = "S", description = "Multiplies the avatar counts.")
        double scale = 1;

        @Option(names = "--node-capacity", paramLabel = "AVATARS", description = "The most avatars of a node.")
        int nodeCapacity = NodeOptions.DEFAULT_CAPACITY;

        @Option(
                names = "--round-trip-ms",
                paramLabel = "MS",
                description = "The round trip between clients and gateways.")
        int roundTripMs;

        @Option(names = "--loss-percent", paramLabel = "P", description = "The clients' packet loss in each direction.")
        int lossPercent;
    }

    @Option(names = "--seed", paramLabel = "K", description = "The first seed. Default: 1, or the scenario file's.")
    @Nullable
    Long firstSeed;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "The seed count. Default: 1 with --seed, else 20.")
    @Nullable
    Integer seedCount;

    @Option(names = "--workload", paramLabel = "NAME", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
    List<Workload> workloads = List.of(Workload.values());

    @Option(
            names = "--gateways",
            paramLabel = "G",
            description =
                    "The dedicated gateways; with 0, each node embeds one. Default: 0 with --scenario, else drawn from the seed.")
    @Nullable
    Integer gatewayCount;

    @Option(
            names = "--zones",
            paramLabel = "Z",
            description =
                    "The availability zones of the servers. Default: 0 with --scenario, else drawn from the seed.")
    @Nullable
    Integer zoneCount;

    @Option(
            names = "--transport",
            paramLabel = "websocket|udp",
            description = "The clients' transport. Default: udp with --scenario, else drawn from the seed.")
    @Nullable
    ClientTransport transport;

    @Option(names = "--no-faults", description = "Omits the generated faults.")
    boolean faultFree;

    @Option(names = "--fail-fast", description = "Starts no further seed after one has failed.")
    boolean failFast;

    @Option(names = "--threads", paramLabel = "COUNT", description = "The seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--report", paramLabel = "FILE", description = "Writes a JSON report.")
    @Nullable
    Path reportFile;

    @ArgGroup(exclusive = false, heading = "Instead of generated seeds:%n")
    @Nullable
    ScenarioRun scenarioRun;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (gatewayCount != null) {
            UsageException.requireRange("--gateways", gatewayCount, 0, MAX_GATEWAY_COUNT);
        }
        if (zoneCount != null) {
            UsageException.requireRange(
                    "--zones",
                    zoneCount,
                    0,
                    scenarioRun == null ? ReplicaPlacement.REPLICA_COUNT : scenarioRun.nodeCount);
        }
        ReportOption.prepareDirectory(reportFile);
        // Replicas report each injected disk fault as an error, which would bury the results.
        LogConfigurator.disableByDefault("dev.throng.replication");
        return scenarioRun == null ? runCampaign() : runScenario(scenarioRun);
    }

    private int runCampaign() throws IOException, InterruptedException, ExecutionException {
        int count = Objects.requireNonNullElse(seedCount, firstSeed == null ? DEFAULT_SEED_COUNT : 1);
        UsageException.requireRange("--seeds", count, 1, Integer.MAX_VALUE);
        UsageException.requireRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
        CampaignReport report = Campaign.runSeeds(
                Objects.requireNonNullElse(firstSeed, 1L),
                count,
                threadCount,
                failFast,
                this::generateSpec,
                this::printSeed);
        System.out.println(report.formatSummary());
        writeReport(report.toJson());
        return report.listFailedSeeds().isEmpty() ? 0 : 1;
    }

    private SimulationSpec generateSpec(long seed) {
        SimulationSpec spec = SpecGenerator.generateSpec(seed, workloads, gatewayCount, zoneCount);
        spec = transport == null ? spec : spec.withTransport(transport);
        return faultFree ? spec.withoutFaults() : spec;
    }

    private SimulationSpec applyGatewayCount(SimulationSpec spec) {
        return gatewayCount == null ? spec : spec.withGatewayCount(gatewayCount);
    }

    private void printSeed(SeedResult result) {
        System.out.printf(
                "seed %d %s: %s, %,d handoffs, %d faults, %strace %016x%n",
                result.seed(),
                result.scenarioName(),
                result.isPassed() ? "pass" : "FAIL",
                result.handoffCount(),
                result.faultLog().size(),
                formatRecovery(result),
                result.traceHash());
        if (!result.isPassed()) {
            printFailure(result);
            System.out.printf(
                    "  Replay: throng simulate --seed %d --workload %s%s%s%s%s%n",
                    result.seed(),
                    result.scenarioName().toUpperCase(Locale.ROOT),
                    faultFree ? " --no-faults" : "",
                    gatewayCount == null ? "" : " --gateways " + gatewayCount,
                    zoneCount == null ? "" : " --zones " + zoneCount,
                    transport == null ? "" : " --transport " + transport.name().toLowerCase(Locale.ROOT));
        }
    }

    private static String formatRecovery(SeedResult result) {
        Report report = result.report();
        return report != null
                        && Stream.of(Workload.values())
                                .anyMatch(workload -> workload.isTimed()
                                        && result.scenarioName().equals(Fault.formatName(workload)))
                ? "recovery p99 %.0f ms, ".formatted(report.recoveryMs().p99())
                : "";
    }

    private static void printFailure(SeedResult result) {
        result.faultLog().forEach(line -> System.out.print(line.indent(2)));
        result.failures().forEach(failure -> System.out.print(failure.indent(2)));
    }

    private int runScenario(ScenarioRun options) throws IOException {
        if (seedCount != null || faultFree) {
            throw new UsageException("--seeds and --no-faults apply to generated seeds, not to --scenario");
        }
        UsageException.requireRange(
                "--nodes",
                options.nodeCount,
                ReplicaPlacement.REPLICA_COUNT,
                ShardIds.MAX_NODE_ID - Objects.requireNonNullElse(gatewayCount, 0));
        UsageException.requireRange("--node-capacity", options.nodeCapacity, 1, Integer.MAX_VALUE);
        UsageException.requireRange("--round-trip-ms", options.roundTripMs, 0, MAX_ROUND_TRIP_MS);
        UsageException.requireRange("--loss-percent", options.lossPercent, 0, 100);
        ClientLinks links = ClientLinks.createLossy(
                Objects.requireNonNullElse(transport, ClientTransport.UDP),
                options.roundTripMs,
                options.lossPercent / 100.0);
        Scenario scenario = ScenarioOptions.readSource(options.file, options.scale, firstSeed)
                .load();
        LocalRun.requireZones(scenario, Objects.requireNonNullElse(zoneCount, 0));
        SimulationSpec spec = applyGatewayCount(
                        SimulationSpec.ofScenario(scenario, options.nodeCount, options.nodeCapacity))
                .withZoneCount(Objects.requireNonNullElse(zoneCount, 0))
                .withClientLinks(links);
        SeedResult result = Simulation.runSpec(spec, cluster -> System.out.println(cluster.formatProgress()));
        System.out.println("Counters: " + result.counters());
        printFailure(result);
        Report report = result.report();
        if (report != null) {
            System.out.println(report.formatSummary());
            writeReport(report.toJson());
        }
        return result.isPassed() ? 0 : 1;
    }

    private void writeReport(String json) throws IOException {
        if (reportFile != null) {
            Files.writeString(reportFile, json);
        }
    }
}
