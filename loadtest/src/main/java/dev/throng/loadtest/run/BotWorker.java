package dev.throng.loadtest.run;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.throng.client.ClientLoop;
import dev.throng.loadtest.bots.RunPlans;
import dev.throng.loadtest.history.HistoryException;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.game.Identity;
import dev.throng.server.Preloader;
import dev.throng.server.UsageException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * A process that plays one shard. It talks to its {@link BotWorkers} in lines:
 *
 * <ol>
 *   <li>It reads an {@link Assignment} in JSON, prepares, and writes {@link #READY_LINE}.
 * <li>It reads the assignment of a {@link WarmUpCluster}, or {@link #SIMULATED_WARM_UP_LINE}, warms up, and writes {@link #READY_LINE}.
 *   <li>It reads the start instant, and writes its progress in JSON every second.
 *   <li>It may read the instant of an early stop.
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
    static final String SIMULATED_WARM_UP_LINE = "simulate";

    /** The process plays part {@code processIndex} of {@code processCount} of the groups of {@code machine}. */
    record Assignment(
            BotSettings settings,
            Machine machine,
            int processIndex,
            int processCount,
            int shardIndex,
            int shardCount,
            int threadCount,
            boolean polled) {
        static Assignment create(BotSettings settings, WorkerLayout layout, int processIndex) {
            return new Assignment(
                    settings,
                    layout.machine(),
                    processIndex,
                    layout.processCount(),
                    layout.firstShardIndex() + processIndex,
                    layout.shardCount(),
                    layout.threadCount(),
                    settings.isPolled());
        }

        /** Returns this process's assignment in a run of this machine alone. */
        Assignment toWarmUp(BotSettings warmUpSettings) {
            return new Assignment(
                    warmUpSettings,
                    Machine.ONLY,
                    processIndex,
                    processCount,
                    processIndex,
                    processCount,
                    threadCount,
                    polled);
        }
    }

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
        RunPlan runPlan = RunPlans.create(
                settings.source().load(),
                assignment.shardIndex(),
                assignment.shardCount(),
                settings.clientRoundTripMs(),
                true);
        var player = new ShardPlayer(assignment);
        reserveDescriptors(player.getBotCount());
        Preloader.initializeModules(List.of(Identity.class, ClientLoop.class, BotWorker.class));
        output.println(READY_LINE);

        String warmUpLine = readLine(input);
        // This read also notices the parent's exit during the warm-up.
        var startLine = CompletableFuture.supplyAsync(() -> readLine(input));
        if (warmUpLine.equals(SIMULATED_WARM_UP_LINE)) {
            BotWarmUp.runProvider();
        } else {
            var warmUpPlayer = new ShardPlayer(MAPPER.readValue(warmUpLine, Assignment.class));
            warmUpPlayer.scheduleStalls();
            // The real run's plan selects the same sampling, and so the same branches.
            warmUpPlayer.playScenario(runPlan, Instant.now(), _ -> {});
        }
        player.warmUpConnections();
        // The scenario starts with an empty heap; see HeapPlan.
        System.gc();
        output.println(READY_LINE);

        Instant start = Instant.parse(startLine.join());
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                player.stopAt(Instant.parse(readLine(input)));
            }
        });
        // A terminal sends its interrupt to every process of the command.
        try (var signal = new StopSignal(() -> player.stopAt(Instant.now()))) {
            player.playScenario(runPlan, start, progress -> output.println(MAPPER.<JsonNode>valueToTree(progress)));
            signal.markSuccessful();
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
