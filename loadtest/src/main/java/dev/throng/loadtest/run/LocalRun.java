package dev.throng.loadtest.run;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.cluster.CpuList;
import dev.throng.loadtest.cluster.Directories;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plays a scenario, with its faults, against a local cluster. */
public final class LocalRun {
    /** The time from when the bot processes are ready until the scenario starts. */
    static final Duration START_DELAY = Duration.ofSeconds(1);

    private final LocalCluster cluster;
    private final ScenarioSource source;
    private final ClientTransport transport;
    private final @Nullable CpuList botCpus;
    private final PrintStream output;

    public LocalRun(
            LocalCluster cluster,
            ScenarioSource source,
            ClientTransport transport,
            @Nullable CpuList botCpus,
            PrintStream output) {
        this.cluster = cluster;
        this.source = source;
        this.transport = transport;
        this.botCpus = botCpus;
        this.output = output;
    }

    /** Throws unless {@code zoneCount} suffices for each fault with the target {@code zone}. */
    public static void requireZones(Scenario scenario, int zoneCount) {
        for (Fault fault : scenario.faults()) {
            if (fault.target() == Fault.Target.ZONE && fault.count() > zoneCount) {
                throw new UsageException("faults: the fault with atSeconds=%s hits count=%d zones, but --zones=%d"
                        .formatted(fault.atSeconds(), fault.count(), zoneCount));
            }
        }
    }

    /** Throws unless a cluster of {@code nodeCount} nodes and {@code gatewayCount} dedicated gateways has enough targets for each fault. */
    public static void requireFaultTargets(Scenario scenario, int nodeCount, int gatewayCount) {
        for (Fault fault : scenario.faults()) {
            boolean dedicated = (fault.target() == Fault.Target.GATEWAY || fault.target() == Fault.Target.ALL_GATEWAYS)
                    && gatewayCount > 0;
            int targetCount = dedicated ? gatewayCount : nodeCount;
            if (fault.target() != Fault.Target.ALL && fault.count() > targetCount) {
                throw new UsageException("faults: count=%d of the fault with atSeconds=%s exceeds %s=%d"
                        .formatted(
                                fault.count(), fault.atSeconds(), dedicated ? "--gateways" : "--nodes", targetCount));
            }
        }
    }

    /** Plays the scenario and writes its histories. The cluster keeps running. */
    public List<RunJournal.Event> play(Path historyDirectory) throws IOException, InterruptedException {
        Scenario scenario = source.load();
        BotSettings settings = createSettings(historyDirectory);
        WorkerLayout layout = planWorkers();
        try (BotWorkers workers = BotWorkers.launch(settings, layout)) {
            Instant start = Instant.now().plus(START_DELAY);
            workers.startScenario(start);
            RunClock clock = RunClock.startingAt(start);

            List<String> adminAddresses = cluster.listServerIds().stream()
                    .map(cluster::getAdminAddress)
                    .toList();
            try (var recorder = ClusterHistory.createRecorder(settings, layout, clock, start);
                    var sampler = new StatusSampler(cluster.getAdminClient(), adminAddresses, clock, recorder)) {
                if (cluster.getOptions().rulesJar() != null) {
                    recorder.recordMissingEvidence(
                            List.of(Promise.P1.name()),
                            "bots send no custom action, so the determinism of --rules was not tested");
                }
                var journal = new RunJournal(clock, output, recorder);
                try (var injector = new FaultInjector(cluster, sampler::getStatuses, clock, recorder, journal)) {
                    injector.start(scenario);
                    new ProgressPrinter(output, clock, sampler::getStatuses)
                            .followWorkers(workers, scenario, injector::detectCrashes);
                    injector.finish();
                }
                return journal.getEvents();
            }
        }
    }

    /** Restarts any stopped node, and then repeats the scenario without its faults until the process is stopped. */
    public void repeatUnchecked(Path historyDirectory) throws IOException, InterruptedException {
        for (int nodeId : cluster.listServerIds()) {
            if (!cluster.isRunning(nodeId)) {
                cluster.restart(nodeId);
            }
        }
        while (true) {
            try (BotWorkers workers = BotWorkers.launch(createSettings(historyDirectory), planWorkers())) {
                workers.startScenario(Instant.now());
                while (!workers.isFinished()) {
                    Thread.sleep(START_DELAY);
                }
            }
            Directories.delete(historyDirectory);
        }
    }

    private WorkerLayout planWorkers() {
        return WorkerLayout.planLocal(
                source.load().getAvatarCount(),
                botCpus,
                Runtime.getRuntime().availableProcessors(),
                WorkerLayout.getDescriptorLimit());
    }

    private BotSettings createSettings(Path historyDirectory) {
        return new BotSettings(
                source, cluster.getClientAddresses(), cluster.getCredentials(), historyDirectory, 0, transport);
    }
}
