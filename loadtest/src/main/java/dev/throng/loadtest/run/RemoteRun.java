package dev.throng.loadtest.run;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plays one machine's share of a scenario against a cluster that runs elsewhere. It injects no fault.
 *
 * @param start the scenario's time 0, or null for as soon as the bots are ready
 * @param adminAddresses the nodes whose status this machine records; one machine should list all of them
 */
public record RemoteRun(
        BotSettings settings,
        int machineIndex,
        int machineCount,
        @Nullable CpuList cpus,
        @Nullable Instant start,
        List<String> adminAddresses) {

    /** Plays the bots and writes their histories. */
    public void play(PrintStream output) throws IOException, InterruptedException {
        Scenario scenario = settings.source().load();
        WorkerLayout layout = WorkerLayout.planRemote(
                scenario.getAvatarCount(),
                machineIndex,
                machineCount,
                cpus,
                Runtime.getRuntime().availableProcessors());
        try (BotWorkers workers = BotWorkers.launch(settings, layout)) {
            Instant actualStart = start != null ? start : Instant.now().plus(LocalRun.START_DELAY);
            if (actualStart.isBefore(Instant.now())) {
                throw new UsageException(
                        "--start-at=%s had passed when the bots were ready, at %s".formatted(start, Instant.now()));
            }
            output.println("The scenario starts at " + actualStart);
            workers.startScenario(actualStart);
            RunClock clock = RunClock.startingAt(actualStart);
            if (adminAddresses.isEmpty()) {
                new ProgressPrinter(output, clock, List::of).followWorkers(workers, scenario, () -> {});
                return;
            }
            try (var admin = new AdminClient(settings.credentials());
                    var recorder = ClusterHistory.createRecorder(settings, layout, clock);
                    var sampler = new StatusSampler(admin, adminAddresses, clock, recorder)) {
                new ProgressPrinter(output, clock, sampler::getStatuses).followWorkers(workers, scenario, () -> {});
            }
        }
    }
}
