package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.ActionRates;
import dev.throng.loadtest.scenario.Area;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Population;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.Settings;
import dev.throng.replication.storage.MemoryStorage;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.fault.RandomFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Under steady churn, whatever accumulates must level off: a linear leak would grow by 50% between the two windows. */
class BoundedGrowthTest {
    private static final int WINDOW_SECONDS = 80;
    private static final int DURATION_SECONDS = 3 * WINDOW_SECONDS;
    private static final int FAULT_PERIOD_SECONDS = 20;
    private static final double MAX_GROWTH = 1.25;

    /** The default exceeds the run, so the feed could not level off. */
    private static final int FEED_RETENTION_SECONDS = 10;

    private static final String DISK_BYTES = "diskBytes";
    private static final String CHECKPOINT_BYTES = "checkpointBytes";
    private static final List<String> GAUGE_NAMES = List.of(
            DISK_BYTES,
            CHECKPOINT_BYTES,
            "walSegments",
            "raftLogBytes",
            "raftReplicas",
            "outboxMessages",
            "forwardingHints",
            "gateway.mirrorEntities",
            "gateway.views");

    @Test
    void levelsOffUnderSteadyChurn() {
        List<Map<String, Long>> samples = new ArrayList<>();
        var spec = new SimulationSpec(
                createScenario(), ClusterProfile.createDataCentre(6, 16), RandomFaults.Profile.NONE, false, 1);

        SeedResult result = Simulation.runSpec(spec, cluster -> {
            if (samples.isEmpty()) {
                StudioCluster.proposeFirstSettings(
                        cluster,
                        Settings.DEFAULT.withFeedRetention(
                                FEED_RETENTION_SECONDS, Settings.DEFAULT.feedRetentionBytes()));
            }
            samples.add(sampleGauges(cluster));
        });

        assertThat(result.failures()).isEmpty();
        assertThat(result.handoffCount()).isGreaterThan(1_000);
        assertThat(result.counters())
                .hasEntrySatisfying(
                        WorldStatus.SPLITS, count -> assertThat(count).isPositive());
        SoftAssertions.assertSoftly(softly -> GAUGE_NAMES.forEach(name -> {
            double earlierMean = computeMean(samples, 1, name);
            softly.assertThat(computeMean(samples, 2, name))
                    .as(name)
                    .isPositive()
                    .isLessThan(MAX_GROWTH * earlierMean);
        }));
    }

    private static double computeMean(List<Map<String, Long>> samples, int windowIndex, String name) {
        return samples.subList(windowIndex * WINDOW_SECONDS, (windowIndex + 1) * WINDOW_SECONDS).stream()
                .mapToLong(sample -> sample.getOrDefault(name, 0L))
                .average()
                .orElseThrow();
    }

    private static Map<String, Long> sampleGauges(SimulatedCluster cluster) {
        Map<String, Long> gauges = cluster.sumRunningCounters();
        for (SimulatedNode node : cluster.getNodes()) {
            MemoryStorage disk = node.getStorage();
            gauges.merge(DISK_BYTES, disk.getUsedBytes(), Long::sum);
            // Snapshots hold the results, trades, hints and parked messages.
            disk.listCheckpoints()
                    .forEach(shardId ->
                            gauges.merge(CHECKPOINT_BYTES, (long) disk.readCheckpoint(shardId).length, Long::sum));
        }
        return gauges;
    }

    private static Scenario createScenario() {
        Area towns = new Area.Towns(4, 3, 0);
        List<Step> steps = IntStream.range(3, DURATION_SECONDS)
                .mapToObj(second -> new Step(second, 1, new Step.Teleport(towns)))
                .toList();
        List<Fault.Kind> kinds = List.of(Fault.Kind.KILL, Fault.Kind.WIPE);
        List<Fault> faults = IntStream.range(0, DURATION_SECONDS / FAULT_PERIOD_SECONDS)
                .mapToObj(index -> new Fault(
                        5 + index * FAULT_PERIOD_SECONDS, kinds.get(index % kinds.size()), Fault.Target.RANDOM, 1, 1))
                .toList();
        List<Population> populations = List.of(
                createPopulation("travellers", 24, towns, new ActionRates(20, 10, 60, 60, 20, 5), steps),
                createPopulation(ChurnBot.POPULATION_NAME, 4, towns, ActionRates.NONE, steps.subList(0, 3)));
        return new Scenario("steady-churn", 1, DURATION_SECONDS, 0, populations, faults);
    }

    private static Population createPopulation(
            String name, int count, Area spawn, ActionRates rates, List<Step> steps) {
        return new Population(
                name, count, spawn, 0, 2, List.of(new Population.GroupSize(1, 1)), rates, 0, 0, 30, 0, false, steps);
    }
}
