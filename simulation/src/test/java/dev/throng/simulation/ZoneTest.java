package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.WorldNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneTest {
    private static final int ENSEMBLE_SIZE = 5;

    private final EventLoop loop = new EventLoop();
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource({"kill, 3", "partition, 0", "partition, 3"})
    void playersOutlastLossOfZone(String action, int gatewayCount) {
        Scenario scenario = ScenarioReader.parse("""
                {
                  "name": "zone", "seed": 1, "durationSeconds": 48, "warmupSeconds": 8,
                  "populations": [{
                    "name": "traders", "count": 60, "joinDurationSeconds": 3,
                    "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 60, "height": 60},
                    "groupSizes": [{"size": 3, "weight": 1}],
                    "actionsPerMinute": {"chat": 6, "trade": 12, "push": 12}
                  }],
                  "faults": [{"atSeconds": 10, "action": "%s", "target": "zone", "count": 1, "durationSeconds": 28}]
                }""".formatted(action));
        List<Redundancy> samples = new ArrayList<>();

        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(scenario, 9, 40)
                        .withGatewayCount(gatewayCount)
                        .withZoneCount(3),
                running -> running.getNodes().stream()
                        .flatMap(node -> node.findProcess().stream())
                        .map(process -> process.getWorld().getAvailability().assessRedundancy(ENSEMBLE_SIZE))
                        .forEach(samples::add));

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().faults().getFirst().nodeIds()).hasSize(3 + gatewayCount / 3);
        assertThat(result.report().recoveryMs().p99()).isLessThan(2_000);
        assertThat(result.counters().get("raftLearnersPromoted")).isPositive();
        assertThat(samples)
                .allMatch(sample -> sample.layoutProblems().isEmpty())
                .anyMatch(sample -> !sample.healthy());
        assertThat(samples.getLast().healthy()).isTrue();
    }

    @Test
    void shardsHaveFourReplicasWhileZoneIsAway() {
        startCluster(9, 3);
        assertThat(assessRedundancy().healthy()).isTrue();
        assertThat(assessRedundancy().zone().spareAvatars()).isEqualTo(600);

        cluster.listZoneServers("zone-2").forEach(server -> server.stop(false));
        runSeconds(30);
        assertThat(listShards()).allMatch(shard -> shard.healthyNodeIds().size() == 4);
        assertThat(assessRedundancy().twoNodes().survivable()).isFalse();
        assertThat(assessRedundancy().zone().survivable()).isFalse();
        assertThat(assessRedundancy().layoutProblems()).isEmpty();

        cluster.listZoneServers("zone-2").forEach(SimulatedNode::start);
        runSeconds(15);
        assertThat(assessRedundancy().listProblems()).isEmpty();
    }

    @Test
    void replicasLevelOutAfterZoneReturns() {
        startCluster(12, 3);
        cluster.listZoneServers("zone-2").forEach(server -> server.stop(false));
        runSeconds(30);
        cluster.listZoneServers("zone-2").forEach(SimulatedNode::start);
        runSeconds(60);

        assertThat(listShards().stream()
                        .filter(shard -> !shard.home())
                        .flatMap(shard -> shard.memberNodeIds().stream())
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                        .values())
                .hasSize(12)
                .containsOnly(5L);
        assertThat(assessRedundancy().listProblems()).isEmpty();
    }

    @Test
    void clusterGainsZonesByRollingRestart() {
        startCluster(9, 0);
        assertThat(assessRedundancy().healthy()).isTrue();
        assertThat(assessRedundancy().zone().survivable()).isFalse();

        restartInZones("aabbcabcc");
        runSeconds(10);
        assertThat(assessRedundancy().listProblems()).isEmpty();
        assertThat(assessRedundancy().zone().survivable()).isTrue();
        assertThat(cluster.sumCounters().get("raftLearnersPromoted")).isPositive();

        cluster.listZoneServers("c").forEach(server -> server.stop(false));
        runSeconds(4);
        assertThat(getWorld().getAvailability().listUnavailableShards()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"aaabc, two replicas in one zone", "ababa, two replicas in one zone", "aaabcbcc, ZooKeeper's members"})
    void reportsZonesThatCannotBeLost(String zones, String expectedProblem) {
        startCluster(zones.length(), 0);
        restartInZones(zones);
        runSeconds(10);

        assertThat(cluster.listDegradedShards()).isEmpty();
        assertThat(assessRedundancy().healthy()).isFalse();
        assertThat(assessRedundancy().twoNodes().survivable()).isTrue();
        assertThat(assessRedundancy().layoutProblems()).anyMatch(problem -> problem.contains(expectedProblem));
    }

    @Test
    void reportsRestartInThreeFailureDomains() {
        startCluster(5, 0);
        List<SimulatedNode> nodes = cluster.getNodes();
        for (int index : List.of(1, 3)) {
            nodes.get(index).joinFailureDomain(nodes.get(index - 1));
            restartNode(nodes.get(index));
        }

        assertThat(cluster.isReady()).isTrue();
        assertThat(assessRedundancy().twoNodes().survivable()).isFalse();
        assertThat(assessRedundancy().layoutProblems())
                .singleElement()
                .asString()
                .contains("five failure domains");
    }

    @Test
    void refusesToDecommissionLastNodeOfThirdZone() {
        startCluster(6, 0);
        restartInZones("aabbca");

        assertThat(getWorld(5).getLifecycle().findRefusal().reason()).contains("at most 2 in each zone");
        assertThat(getWorld(6).getLifecycle().findRefusal()).isNull();
    }

    private void startCluster(int nodeCount, int zoneCount) {
        cluster = new SimulatedCluster(
                loop,
                ClusterProfile.createDataCentre(nodeCount, 100).withZoneCount(zoneCount),
                new SplittableRandom(1));
        runSeconds(5);
    }

    private void restartInZones(String zones) {
        for (SimulatedNode node : cluster.getNodes()) {
            node.setZone(zones.substring(node.getNodeId() - 1, node.getNodeId()));
            restartNode(node);
        }
    }

    private void restartNode(SimulatedNode node) {
        node.stop(false);
        runSeconds(3);
        node.start();
        runSeconds(3);
    }

    private List<WorldStatus.ShardStatus> listShards() {
        return cluster.listStatuses().stream()
                .flatMap(status -> status.shards().stream())
                .toList();
    }

    private Redundancy assessRedundancy() {
        return getWorld().getAvailability().assessRedundancy(ENSEMBLE_SIZE);
    }

    private WorldNode getWorld() {
        return getWorld(1);
    }

    private WorldNode getWorld(int nodeId) {
        return cluster.getNodes().get(nodeId - 1).findProcess().orElseThrow().getWorld();
    }

    private void runSeconds(long seconds) {
        loop.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }
}
