package dev.throng.loadtest.run;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.throng.client.ClientLoop;
import dev.throng.client.netty.NettyClientGroup;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.loadtest.bots.BotEnvironment;
import dev.throng.loadtest.bots.BotSwarm;
import dev.throng.loadtest.bots.RunPlans;
import dev.throng.loadtest.history.HistoryException;
import dev.throng.loadtest.history.HistoryFile;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.HistorySink;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.server.Preloader;
import dev.throng.server.TelemetryProbe;
import dev.throng.server.UsageException;
import dev.throng.server.WarmUp;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * A process that plays one shard. It talks to its {@link BotWorkers} in lines:
 *
 * <ol>
 *   <li>It reads an {@link Assignment} in JSON, prepares, and writes {@link #READY_LINE}.
 *   <li>It reads the start instant, and writes its progress in JSON every second.
 *   <li>It exits with status 0 once the history is complete, or at once if its input closes.
 * </ol>
 */
public final class BotWorker {
    /** Writes only the components of a record, and none of its derived getters. */
    static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build();

    static final String READY_LINE = "ready";
    private static final Duration TOKEN_LIFETIME_MARGIN = Duration.ofHours(1);

    record Assignment(BotSettings settings, int shardIndex, int shardCount, int threadCount) {}

    private BotWorker() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        PrintStream output = System.out;
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            LoggerFactory.getLogger(BotWorker.class).error("bot process failed", failure);
            Runtime.getRuntime().halt(1);
        });
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try {
            play(MAPPER.readValue(readLine(input), Assignment.class), input, output);
        } catch (UsageException | HistoryException e) {
            System.err.println(e.getMessage());
            System.exit(2);
        }
        System.exit(0);
    }

    private static void play(Assignment assignment, BufferedReader input, PrintStream output)
            throws IOException, InterruptedException {
        BotSettings settings = assignment.settings();
        Scenario scenario = settings.source().load();
        Plan plan = Plan.create(scenario);
        List<PlannedGroup> groups = plan.getShard(assignment.shardIndex(), assignment.shardCount());
        reserveDescriptors(groups.stream().mapToInt(PlannedGroup::size).sum());
        var tokens = new JwtTokens(settings.credentials().readTokenKey(), InstantSource.system());
        Duration tokenLifetime = TOKEN_LIFETIME_MARGIN.plusSeconds((long) scenario.durationSeconds());
        Preloader.initializeModules(List.of(Identity.class, ClientLoop.class, BotWorker.class));
        WarmUp.runProvider();
        RunPlan runPlan = RunPlans.create(
                scenario, assignment.shardIndex(), assignment.shardCount(), settings.clientRoundTripMs(), true);
        var clients = new NettyClientGroup(
                assignment.threadCount(), settings.credentials().getAuthorityFile(), settings.transport());

        ConnectionWarmUp.openConnections(
                clients.getLoops(),
                settings.gatewayAddresses(),
                tokens.issueToken(new Identity(1, false, Roster.NONE), TOKEN_LIFETIME_MARGIN.negated()));
        output.println(READY_LINE);
        RunClock clock = RunClock.startingAt(Instant.parse(readLine(input)));
        Thread.ofPlatform().daemon().start(() -> readLine(input));

        HistorySink history = HistoryFile.create(settings.historyDirectory(), "bots-" + assignment.shardIndex());
        try (var recorder = new HistoryRecorder(System::nanoTime, clock.startNs(), runPlan, history);
                clients) {
            List<ClientLoop> loops = clients.getLoops();
            List<List<PlannedGroup>> groupsByLoop = Plan.partition(groups, loops.size());
            var runningLoops = new CountDownLatch(loops.size());
            for (int index = 0; index < loops.size(); index++) {
                var environment = new BotEnvironment(
                        loops.get(index),
                        settings.gatewayAddresses(),
                        identity -> tokens.issueToken(identity, tokenLifetime),
                        recorder,
                        clock.startNs());
                new BotSwarm(environment, plan, groupsByLoop.get(index)).start(runningLoops::countDown);
            }
            var probe = new TelemetryProbe();
            while (!runningLoops.await(1, TimeUnit.SECONDS)) {
                recorder.recordBotTelemetry(probe.read(recorder.getBotStages()));
                output.println(MAPPER.writeValueAsString(recorder.getProgress()));
            }
        }
    }

    /** Returns the next line. The end of the input means that the parent is gone, and halts the process. */
    private static String readLine(BufferedReader input) {
        String line;
        try {
            line = input.readLine();
        } catch (IOException _) {
            line = null;
        }
        if (line == null) {
            Runtime.getRuntime().halt(1);
        }
        return Objects.requireNonNull(line);
    }

    private static void reserveDescriptors(int botCount) {
        long requiredCount =
                (long) (botCount * WorkerLayout.DESCRIPTORS_PER_BOT) + WorkerLayout.RESERVED_DESCRIPTOR_COUNT;
        long limit = WorkerLayout.getDescriptorLimit();
        if (requiredCount > limit) {
            throw new UsageException(
                    "botCount=%d needs %d file descriptors, but the limit is %d; raise 'ulimit -n' or use more shards"
                            .formatted(botCount, requiredCount, limit));
        }
        Preloader.growDescriptorTable((int) requiredCount);
    }
}
