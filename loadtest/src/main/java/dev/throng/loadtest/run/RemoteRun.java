package dev.throng.loadtest.run;

import dev.throng.loadtest.cluster.CpuList;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plays one machine's share of a scenario against a cluster that runs elsewhere. It injects no fault.
 *
 * @param adminAddresses the nodes whose status this machine records; the machines together should list each server once
 */
public record RemoteRun(
        BotSettings settings, Machine machine, @Nullable CpuList cpus, List<String> adminAddresses) {
    private static final int CONNECT_TIMEOUT_MS = 3_000;

    /** Parses Unix seconds or ISO 8601. {@code name} is the value's name in an error. */
    public static Instant parseTime(String name, String text) {
        try {
            return text.matches("\\d{1,10}(\\.\\d+)?")
                    ? Instant.ofEpochMilli(
                            new BigDecimal(text).movePointRight(3).longValue())
                    : OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException _) {
            throw new UsageException(
                    "%s=%s must be Unix seconds or a time such as 2030-01-31T20:00:00Z".formatted(name, text));
        }
    }

    /** Plays the bots from {@code start}, or as soon as they are ready if that is null, and writes their histories. */
    public void play(@Nullable Instant start, PrintStream output) throws IOException, InterruptedException {
        play(new TerminalControl(output, start, settings.historyDirectory()));
    }

    /** Plays the bots as the commands from {@code input} say, and writes their histories. */
    public void playSupervised(InputStream input, PrintStream output) throws IOException, InterruptedException {
        play(new SupervisorControl(input, output));
    }

    private void play(RunControl control) throws IOException, InterruptedException {
        Scenario scenario = settings.source().load();
        requireReachableGateway();
        WorkerLayout layout = WorkerLayout.planRemote(
                scenario.getAvatarCount(), machine, cpus, Runtime.getRuntime().availableProcessors());
        int avatarCount = PlannedGroup.countAvatars(machine.selectGroups(Plan.create(scenario)));
        try (BotWorkers workers = BotWorkers.launch(settings, layout)) {
            Instant start = control.waitForStart(avatarCount);
            if (start == null) {
                return;
            }
            if (start.isBefore(Instant.now())) {
                throw new UsageException(
                        "the start time %s had passed when the bots were ready, at %s".formatted(start, Instant.now()));
            }
            workers.startScenario(start);
            try (var signal = new StopSignal(() -> workers.stopScenario(Instant.now()))) {
                followWorkers(control, workers, layout, start);
                control.reportFinished();
                signal.markSuccessful();
            }
        }
    }

    private void followWorkers(RunControl control, BotWorkers workers, WorkerLayout layout, Instant start)
            throws IOException, InterruptedException {
        Scenario scenario = settings.source().load();
        RunClock clock = RunClock.startingAt(start);
        if (adminAddresses.isEmpty()) {
            control.followWorkers(workers, scenario, clock, List::of);
            return;
        }
        try (var admin = new AdminClient(settings.credentials());
                var recorder = ClusterHistory.createRecorder(settings, layout, clock, start);
                var sampler = new StatusSampler(admin, adminAddresses, clock, recorder)) {
            control.followWorkers(workers, scenario, clock, sampler::getStatuses);
        }
    }

    /** Fails at once on a mistyped address, which would otherwise cost a whole run of unanswered logins. */
    private void requireReachableGateway() {
        List<String> failures = new ArrayList<>();
        for (String address : settings.gatewayAddresses()) {
            URI uri = URI.create(address);
            int defaultPort = "wss".equals(uri.getScheme()) ? 443 : 80;
            try (var socket = new Socket()) {
                socket.connect(
                        new InetSocketAddress(uri.getHost(), uri.getPort() < 0 ? defaultPort : uri.getPort()),
                        CONNECT_TIMEOUT_MS);
                return;
            } catch (IOException | IllegalArgumentException e) {
                failures.add(address + ": " + e);
            }
        }
        throw new UsageException("--connect: no address accepts a connection: " + String.join("; ", failures));
    }
}
