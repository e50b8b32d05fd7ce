package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.check.StageReport;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageBreakdownTest {
    private static final SimulationSpec SPEC = SimulationSpec.ofScenario(ScenarioReader.parse("""
            {"name": "square", "seed": 1, "durationSeconds": 40, "warmupSeconds": 5,
             "populations": [{"name": "walkers", "count": 60, "joinDurationSeconds": 2,
               "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 30, "height": 30},
               "steps": [{"atSeconds": 2, "action": "wander", "speed": 3}]}]}
            """), 5, 50);

    private static final int INJECTION_SECOND = 24;

    private int busiestNodeId;

    @Test
    void stagesAddUpToLatencyThatBotsMeasure() {
        Report report = runScenario(SPEC, _ -> {});

        StageReport.Window run = report.stages().run();
        double clientRoundTripMs = 2 * SPEC.cluster().clientLatency().minNs() / 1e6;
        assertThat(run.pathMeanMs() + clientRoundTripMs)
                .isCloseTo(report.latencyMs().p50(), within(4.0));
        assertThat(run.missedTickFraction()).isLessThan(0.01);
        assertThat(report.timeSeries().get(10).get("stage.commit.p99Ms").doubleValue())
                .isBetween(0.1, 10.0);
    }

    @Test
    void slowDisksShowInFsyncAndCommit() {
        Report report = runScenario(
                SPEC,
                cluster -> cluster.getNodes().forEach(node -> {
                    long latencyNs = TimeUnit.MILLISECONDS.toNanos(node.getNodeId() == 4 ? 40 : 12);
                    node.getStorage().setLatency(latencyNs, latencyNs + 1);
                }));

        StageReport.Window window = report.stages().worstWindow();
        assertSlowest(window, Stage.FSYNC, 4, 40, 45);
        assertThat(getFigures(window, Stage.COMMIT).p50Ms()).isBetween(12.0, 26.0);
        assertThat(getFigures(window, Stage.STREAM).p99Ms()).isLessThan(3);
        assertThat(getFigures(report.stages().windows().get(1), Stage.COMMIT).p99Ms())
                .isLessThan(10);
        assertThat(report.formatSummary()).containsPattern("fsync [ .0-9]+ server 4: 4");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 12})
    void commitOfSeveralRegionsTakesOneSlowFsync(int latencyMs) {
        long latencyNs = TimeUnit.MILLISECONDS.toNanos(latencyMs);
        Report report = runScenario(
                SPEC,
                cluster -> cluster.getNodes().forEach(node -> node.getStorage().setLatency(latencyNs, latencyNs + 1)));

        StageReport.Figures commit = getFigures(report.stages().windows().getLast(), Stage.COMMIT);
        assertThat(report.finalRegions()).isGreaterThan(1);
        assertThat(commit.p50Ms()).isBetween((double) latencyMs, latencyMs + 4.5);
    }

    @Test
    void slowInboundLinksShowInTransitAndStreamOfReceiver() {
        Report report = runScenario(
                SPEC,
                cluster -> cluster.getNodes().forEach(node -> {
                    if (node.getNodeId() != busiestNodeId) {
                        var _ = cluster.getPeerNetwork()
                                .delayLink(node.getNodeId(), busiestNodeId, TimeUnit.MILLISECONDS.toNanos(20));
                    }
                }));

        StageReport.Window window = report.stages().windows().getLast();
        assertSlowest(window, Stage.TRANSIT, busiestNodeId, 19, 24);
        assertSlowest(window, Stage.STREAM, busiestNodeId, 19, 24);
        assertThat(getFigures(window, Stage.STREAM).medianProcessP99Ms()).isLessThan(3);
        assertThat(getFigures(window, Stage.BATCH_DELAY).p99Ms()).isLessThan(1);
        // Inputs miss their tick only until the gateways have measured the new transit.
        StageReport.Window onset = Collections.max(
                report.stages().windows(), Comparator.comparingDouble(StageReport.Window::missedTickFraction));
        assertSlowest(onset, Stage.MISSED_TICK, busiestNodeId, 19, 24);
        assertThat(onset.missedTickFraction()).isGreaterThan(0.01);
        assertThat(window.missedTickFraction()).isLessThan(0.01);
        assertThat(getFigures(window, Stage.REGION_WAIT).p99Ms()).isBetween(10.0, 17.0);
    }

    @Test
    void pausedServerShowsInItsOwnDelaysInWorstWindow() {
        Report report = runScenario(SPEC, cluster -> {
            SimulatedProcess process =
                    cluster.getNodes().get(busiestNodeId - 1).findProcess().orElseThrow();
            for (int startMs = 0; startMs < 4_000; startMs += 310) {
                cluster.getLoop().scheduleAfter(TimeUnit.MILLISECONDS.toNanos(startMs), process::pause);
                cluster.getLoop()
                        .scheduleAfter(
                                TimeUnit.MILLISECONDS.toNanos(startMs + 80),
                                () -> process.resume(new SplittableRandom(1)));
            }
        });

        StageReport.Window window = report.stages().worstWindow();
        assertSlowest(window, Stage.PROPOSAL_DELAY, busiestNodeId, 55, 90);
        assertSlowest(window, Stage.SESSION_LAG, busiestNodeId, 50, 90);
        assertSlowest(window, Stage.BATCH_DELAY, busiestNodeId, 40, 90);
    }

    @Test
    void slowLinksToDedicatedGatewayShowInItsStream() {
        var gatewayId = new AtomicInteger();
        Report report = runScenario(SPEC.withGatewayCount(3), cluster -> {
            gatewayId.set(cluster.getGateways().get(1).getNodeId());
            for (SimulatedNode node : cluster.getNodes()) {
                var _ = cluster.getPeerNetwork()
                        .delayLink(node.getNodeId(), gatewayId.get(), TimeUnit.MILLISECONDS.toNanos(20));
            }
        });

        StageReport.Window window = report.stages().worstWindow();
        assertSlowest(window, Stage.STREAM, gatewayId.get(), 19, 24);
        assertThat(getFigures(window, Stage.STREAM).medianProcessP99Ms()).isLessThan(3);
        assertThat(getFigures(window, Stage.TRANSIT).p99Ms()).isLessThan(3);
    }

    private static void assertSlowest(StageReport.Window window, Stage stage, int nodeId, double minMs, double maxMs) {
        StageReport.ProcessFigures slowest = getFigures(window, stage).slowest().getFirst();
        assertThat(slowest.process()).as(stage.getKey()).isEqualTo("server " + nodeId);
        assertThat(slowest.p99Ms()).as(stage.getKey()).isBetween(minMs, maxMs);
    }

    private static StageReport.Figures getFigures(StageReport.Window window, Stage stage) {
        return Objects.requireNonNull(window.stages().get(stage.getKey()));
    }

    private Report runScenario(SimulationSpec spec, Consumer<SimulatedCluster> injectDelay) {
        var elapsedSeconds = new AtomicInteger();
        SeedResult result = Simulation.runSpec(spec, cluster -> {
            if (elapsedSeconds.incrementAndGet() == INJECTION_SECOND) {
                busiestNodeId = cluster.listStatuses().stream()
                        .max(Comparator.comparingInt(WorldStatus::countAvatars))
                        .orElseThrow()
                        .node()
                        .nodeId();
                injectDelay.accept(cluster);
            }
        });

        return Objects.requireNonNull(result.report(), result.failures().toString());
    }
}
