package dev.throng.simulation;

import dev.throng.loadtest.bots.BotEnvironment;
import dev.throng.loadtest.bots.BotSwarm;
import dev.throng.loadtest.bots.RunPlans;
import dev.throng.loadtest.check.Checker;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.MemoryHistory;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.fault.FaultInjector;
import dev.throng.simulation.fault.RandomFaults;
import dev.throng.simulation.fault.ScenarioFaults;
import dev.throng.simulation.runtime.EventLoop;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run on the calling thread: starts a cluster, runs bots and faults, requires recovery, and checks the history. */
public final class Simulation {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STATUS_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long PROGRESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);
    /** Covers the longest backlog of inputs that a client can hold. */
    private static final long BACKLOG_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(5);

    /** Random faults end this long before the scenario, since nothing excuses a miss at the final audit. */
    private static final long FAULT_FREE_END_NS = TimeUnit.SECONDS.toNanos(20);

    private final SimulationSpec spec;
    private final SplittableRandom random;
    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster;
    private final MemoryHistory history = new MemoryHistory();
    private final List<String> failures = new ArrayList<>();
    private final List<ChurnBot> churnBots = new ArrayList<>();
    private @Nullable FaultInjector injector;
    private @Nullable Report report;
    private boolean swarmFinished;

    private Simulation(SimulationSpec spec) {
        this.spec = spec;
        random = new SplittableRandom(spec.scenario().seed());
        cluster = new SimulatedCluster(loop, spec.cluster(), random.split());
        cluster.getClientNetwork().setLinks(spec.clientLinks());
    }

    /** Runs {@code spec}, and passes {@code progressListener} the cluster once per virtual second. */
    public static SeedResult runSpec(SimulationSpec spec, Consumer<SimulatedCluster> progressListener) {
        var simulation = new Simulation(spec);
        simulation.loop.schedulePeriodically(STATUS_PERIOD_NS, () -> progressListener.accept(simulation.cluster));
        try {
            simulation.runPhases();
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            var trace = new StringWriter();
            e.printStackTrace(new PrintWriter(trace));
            simulation.failures.add("at virtualSeconds=%.3f: %s".formatted(simulation.loop.nanoTime() / 1e9, trace));
        }
        return simulation.createResult();
    }

    /** Runs the cluster, bots and faults of {@code spec} until its scenario ends, and judges nothing afterwards. */
    static void playSpec(SimulationSpec spec) {
        var simulation = new Simulation(spec);
        simulation.waitUntilReady();
        try (HistoryRecorder recorder = simulation.openRecorder()) {
            simulation.playScenario(recorder);
        }
    }

    private void runPhases() {
        waitUntilReady();
        try (HistoryRecorder recorder = openRecorder()) {
            FaultInjector faults = playScenario(recorder);
            if (!runUntil(this::areBotsFinished, BACKLOG_TIMEOUT_NS)) {
                failures.add("the bots did not finish");
            }
            requireRecovery(faults);
        }
        checkHistory();
    }

    private void waitUntilReady() {
        if (!runUntil(cluster::isReady)) {
            throw new IllegalStateException("the simulated cluster did not become ready within timeoutSeconds="
                    + TimeUnit.NANOSECONDS.toSeconds(PROGRESS_TIMEOUT_NS));
        }
    }

    private HistoryRecorder openRecorder() {
        int roundTripMs = (int) (2
                * (spec.cluster().clientLatency().minNs() + spec.clientLinks().delayNs())
                / 1_000_000);
        RunPlan runPlan = RunPlans.create(spec.scenario(), 0, 1, roundTripMs, spec.timingChecked());
        return new HistoryRecorder(loop, loop.nanoTime(), runPlan, history);
    }

    /** Runs the bots and faults until the scenario ends, and returns the injector of the faults. */
    private FaultInjector playScenario(HistoryRecorder recorder) {
        Scenario scenario = spec.scenario();
        long durationNs = Scenario.toNanos(scenario.durationSeconds());
        injector = new FaultInjector(cluster, recorder, random.split());
        ScenarioFaults.scheduleFaults(scenario.faults(), cluster, injector, new Random(random.nextLong()));
        RandomFaults.scheduleFaults(spec.faults(), durationNs - FAULT_FREE_END_NS, cluster, injector, random.split());
        FaultInjector faults = injector;
        loop.schedulePeriodically(STATUS_PERIOD_NS, () -> recordStatuses(recorder, faults));
        startBots(recorder);
        loop.runFor(durationNs);
        // Under heavy loss some input is always overdue, so the bots would never settle.
        cluster.getClientNetwork().setLinks(spec.clientLinks().withoutImpairments());
        return injector;
    }

    private void startBots(HistoryRecorder recorder) {
        Plan plan = Plan.create(spec.scenario());
        var environment = new BotEnvironment(
                cluster.getClientNetwork(),
                cluster.listClientAddresses(),
                cluster.getTokens()::issueToken,
                recorder,
                loop.nanoTime());
        List<PlannedGroup> churnGroups = plan.getGroups().stream()
                .filter(group -> group.populationIndex() == spec.churnPopulationIndex())
                .toList();
        List<PlannedGroup> swarmGroups = plan.getGroups().stream()
                .filter(group -> group.populationIndex() != spec.churnPopulationIndex())
                .toList();
        var swarm = new BotSwarm(environment, plan, swarmGroups);
        if (!spec.timingChecked()) {
            swarm.waitForBacklog();
        }
        swarm.start(() -> swarmFinished = true);
        List<Long> churnIds =
                churnGroups.stream().map(PlannedGroup::firstAvatarId).toList();
        long endNs = loop.nanoTime() + Scenario.toNanos(spec.scenario().durationSeconds());
        churnGroups.forEach(group -> churnBots.add(new ChurnBot(environment, group, churnIds, endNs, random.split())));
    }

    private boolean areBotsFinished() {
        return swarmFinished && churnBots.stream().allMatch(ChurnBot::isFinished);
    }

    private void recordStatuses(HistoryRecorder recorder, FaultInjector faults) {
        if (!areBotsFinished()) {
            cluster.listStatuses().stream()
                    .filter(status -> !faults.isPaused(status.node().nodeId()))
                    .forEach(status -> recorder.recordServerStatus(status, 0, 0));
            cluster.getGateways().stream()
                    .forEach(gateway -> gateway.findProcess()
                            .ifPresent(process -> recorder.recordGatewayCapacity(
                                    gateway.getNodeId(), process.getGateway().getMeasuredCapacity())));
            cluster.listRunningDedicatedGateways().stream()
                    .filter(gateway -> !faults.isPaused(gateway.nodeId()))
                    .forEach(gateway -> recorder.recordGatewayStatus(gateway.nodeId(), gateway.bootNonce(), 0, 0));
            cluster.getServers()
                    .forEach(server -> server.findProcess()
                            .ifPresent(process -> process.recordTelemetry(recorder, loop.nanoTime())));
        }
    }

    private void requireRecovery(FaultInjector faults) {
        if (!runUntil(() -> faults.isIdle()
                && cluster.isReady()
                && cluster.listDegradedShards().isEmpty())) {
            failures.add("the cluster did not recover: ready=%s degradedShards=%s"
                    .formatted(cluster.isReady(), cluster.listDegradedShards()));
        }
        if (!runUntil(() -> cluster.sumRunningCounters().getOrDefault("outboxMessages", 0L) == 0)) {
            failures.add("the channels did not drain");
        }
        long divergenceCount = cluster.sumCounters().getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L);
        if (divergenceCount > 0) {
            failures.add("replicas diverged: stateDivergences=" + divergenceCount);
        }
    }

    private void checkHistory() {
        report = Checker.check(List.of(history));
        if (report.verdict().getExitStatus() != 0) {
            failures.add("verdict=%s violations=%s".formatted(report.verdict(), report.violations()));
            failures.addAll(report.findings());
        }
    }

    /** Returns whether {@code condition} held within {@link #PROGRESS_TIMEOUT_NS}. */
    private boolean runUntil(Supplier<Boolean> condition) {
        return runUntil(condition, PROGRESS_TIMEOUT_NS);
    }

    private boolean runUntil(Supplier<Boolean> condition, long timeoutNs) {
        long deadlineNs = loop.nanoTime() + timeoutNs;
        while (!condition.get()) {
            if (loop.nanoTime() >= deadlineNs) {
                return false;
            }
            loop.runFor(STEP_NS);
        }
        return true;
    }

    private SeedResult createResult() {
        Map<String, Long> counters = cluster.sumCounters();
        if (report != null) {
            report.evidence().forEach((name, count) -> counters.put("judged." + name, count));
        }
        return new SeedResult(
                spec.scenario().seed(),
                spec.scenario().name(),
                List.copyOf(failures),
                report,
                cluster.getSingleOwnership().getHandoffCount(),
                counters,
                injector == null ? Map.of() : injector.getFaultCounts(),
                injector == null ? List.of() : injector.getFaultLog(),
                loop.nanoTime() / 1e9,
                loop.getTraceHash());
    }
}
