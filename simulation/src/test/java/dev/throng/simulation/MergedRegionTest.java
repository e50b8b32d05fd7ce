package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.protocol.node.WorldStatus;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MergedRegionTest {
    private static final String SCENARIO = """
            {"name": "litter", "seed": 1, "durationSeconds": 300, "populations": [{
              "name": "visitors", "count": 70, "joinDurationSeconds": 3, "actionsPerMinute": {"drop": 10},
              "spawn": {"shape": "rectangle", "x": 21000, "y": 18000, "width": 30, "height": 25},
              "steps": [{"atSeconds": 15, "action": "leave"}]}],
              "faults": [{"atSeconds": 30, "action": "kill", "target": "random", "count": 2, "durationSeconds": 2}]}
            """;

    @Test
    void handsItsGroundObjectsToRegionWithArea() {
        Scenario scenario = new ScenarioSource(SCENARIO.getBytes(StandardCharsets.UTF_8), 1, null).load();
        Map<Integer, Integer> secondsByRegionId = new TreeMap<>();
        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(scenario, 8, 16),
                cluster -> cluster.listProcesses().stream()
                        .flatMap(process -> process.getWorld().getStatus().shards().stream())
                        .filter(shard -> shard.area().isEmpty() && shard.avatarCount() == 0 && shard.objectCount() > 0)
                        .forEach(shard -> secondsByRegionId.merge(shard.shardId(), 1, Integer::sum)));
        assertThat(result.counters().get(WorldStatus.MERGES)).isPositive();
        assertThat(secondsByRegionId.values())
                .as("seconds with ground objects and no area")
                .allMatch(seconds -> seconds <= 3);
    }
}
