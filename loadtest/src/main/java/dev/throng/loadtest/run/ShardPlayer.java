package dev.throng.loadtest.run;

import com.sun.management.OperatingSystemMXBean;
import dev.throng.client.ClientLoop;
import dev.throng.client.netty.NettyClientGroup;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.loadtest.bots.BotEnvironment;
import dev.throng.loadtest.bots.BotSwarm;
import dev.throng.loadtest.history.HistoryFile;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.HistorySink;
import dev.throng.loadtest.history.Progress;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.server.TelemetryProbe;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Plays the bots of one {@link BotWorker.Assignment} once, on threads of its own. */
final class ShardPlayer {
    private static final Duration TOKEN_LIFETIME_MARGIN = Duration.ofHours(1);
    private static final List<Integer> STALL_SECONDS = List.of(2, 4, 8, 12);
    private static final Duration STALL_DURATION = Duration.ofMillis(600);

    private final BotSettings settings;
    private final int shardIndex;
    private final Plan plan;
    private final List<PlannedGroup> groups;
    private final JwtTokens tokens;
    private final NettyClientGroup clients;
    private final CompletableFuture<Instant> stop = new CompletableFuture<>();

    ShardPlayer(BotWorker.Assignment assignment) {
        settings = assignment.settings();
        shardIndex = assignment.shardIndex();
        plan = Plan.create(settings.source().load());
        groups = Plan.partition(assignment.machine().selectGroups(plan), assignment.processCount())
                .get(assignment.processIndex());
        tokens = new JwtTokens(settings.credentials().readTokenKey(), InstantSource.system());
        clients = new NettyClientGroup(
                assignment.threadCount(),
                settings.credentials().getAuthorityFile(),
                settings.transport(),
                assignment.polled());
    }

    int getBotCount() {
        return PlannedGroup.countAvatars(groups);
    }

    void warmUpConnections() throws InterruptedException {
        ConnectionWarmUp.openConnections(
                clients.getLoops(),
                settings.gatewayAddresses(),
                tokens.issueToken(new Identity(1, false, Roster.NONE), TOKEN_LIFETIME_MARGIN.negated()));
    }

    /** Stops every thread a few times within the next seconds, so that a warm-up compiles the code that catches up. */
    void scheduleStalls() {
        for (ClientLoop loop : clients.getLoops()) {
            for (int second : STALL_SECONDS) {
                loop.schedule(
                        loop.nanoTime() + TimeUnit.SECONDS.toNanos(second),
                        () -> LockSupport.parkNanos(STALL_DURATION.toNanos()));
            }
        }
    }

    /** Ends the scenario early. Any thread may call it; only the first call counts. */
    void stopAt(Instant end) {
        stop.complete(end);
    }

    /** Reports the progress every second, and returns when the threads have ended and the history is complete. */
    void playScenario(RunPlan runPlan, Instant start, Consumer<Progress> progressConsumer) throws InterruptedException {
        RunClock clock = RunClock.startingAt(start);
        Duration tokenLifetime =
                TOKEN_LIFETIME_MARGIN.plusSeconds((long) plan.getScenario().durationSeconds());
        HistorySink history = HistoryFile.create(settings.historyDirectory(), "bots-" + shardIndex);
        try (var recorder = new HistoryRecorder(System::nanoTime, clock.startNs(), runPlan, history);
                clients) {
            recorder.recordStart(start);
            if (clients.isPolled()) {
                recorder.recordPolledSockets();
            }
            List<ClientLoop> loops = clients.getLoops();
            List<List<PlannedGroup>> groupsByLoop = Plan.partition(groups, loops.size());
            List<BotSwarm> swarms = new ArrayList<>();
            // The loops' timers fire at whole milliseconds, so any other phase would make every input late.
            long wheelStartNs = Math.ceilDiv(clock.startNs(), 1_000_000) * 1_000_000;
            var runningLoops = new CountDownLatch(loops.size());
            for (int index = 0; index < loops.size(); index++) {
                var environment = new BotEnvironment(
                        loops.get(index),
                        settings.gatewayAddresses(),
                        identity -> tokens.issueToken(identity, tokenLifetime),
                        recorder,
                        wheelStartNs);
                swarms.add(new BotSwarm(environment, plan, groupsByLoop.get(index)));
                swarms.getLast().start(runningLoops::countDown);
            }
            var _ = stop.thenAccept(end -> {
                long endNs = Math.max(
                        System.nanoTime(),
                        clock.startNs() + Duration.between(start, end).toNanos());
                recorder.recordStop(endNs);
                swarms.forEach(swarm -> swarm.stopAt(endNs));
            });
            var probe = new TelemetryProbe();
            double startCpuSeconds = readCpuSeconds();
            while (!runningLoops.await(clock.getNanosUntilNextSecond(), TimeUnit.NANOSECONDS)) {
                recorder.recordBotTelemetry(probe.read(recorder.getBotStages()));
                progressConsumer.accept(recorder.takeProgress(readCpuSeconds() - startCpuSeconds));
            }
        }
    }

    private static double readCpuSeconds() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9;
    }
}
