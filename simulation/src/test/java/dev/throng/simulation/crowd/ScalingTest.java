package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.WorldStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScalingTest {
    private static final int FOUNDER_COUNT = 6;
    private static final int CAPACITY = 200;
    private static final String FIELD = rectangle(27_000, 36_000, 60, 60);

    /** The fans who come first would fill the founders to 125%. As many as were refused try again from 50 s on, and all fans leave at 70 s. */
    @Test
    void clusterDoublesDuringSurgeAdmitsThoseWhoWereRefusedAndShrinksAgain() {
        String leave = step(70, "leave", "");
        var run = new CrowdRun(
                createScenario(
                        1,
                        100,
                        population("residents", 300, Populations.TOWNS, 0, 3, DANCE),
                        population("fans", 1_200, FIELD, 5, 15, DANCE, leave),
                        population("returning", 480, FIELD, 50, 10, DANCE, leave)),
                FOUNDER_COUNT,
                CAPACITY);
        run.crowd.minStep = 100;
        run.runUntil(5);
        assertThat(countNeededNodes(run)).isLessThanOrEqualTo(FOUNDER_COUNT);

        run.runUntil(20);
        assertThat(run.crowd.refusedGroupCount).isPositive();
        assertThat(countNeededNodes(run)).isGreaterThan(FOUNDER_COUNT);
        List<WorldCluster.Node> addedNodes =
                Stream.generate(run.cluster::addNode).limit(FOUNDER_COUNT).toList();

        run.runUntil(50);
        assertThat(addedNodes.stream()
                        .filter(node -> node.getWorld().getStatus().countAvatars() > 0))
                .as("added nodes with avatars after 30 s")
                .hasSizeGreaterThanOrEqualTo(FOUNDER_COUNT / 2);
        long refusedGroupCount = run.crowd.refusedGroupCount;

        run.runUntil(69);
        assertThat(run.crowd.countAdmitted("returning")).isEqualTo(480);
        assertThat(run.crowd.refusedGroupCount).isEqualTo(refusedGroupCount);

        run.runUntil(75);
        assertThat(countNeededNodes(run)).isLessThanOrEqualTo(FOUNDER_COUNT);
        addedNodes.forEach(node -> node.setDecommissioning(true));
        run.runUntil(90);
        assertThat(addedNodes)
                .allMatch(node ->
                        node.getWorld().getLifecycle().findDecommission().complete());
        addedNodes.forEach(WorldCluster.Node::kill);

        CrowdRun.Sample last = run.runToEnd();
        assertThat(last.getAvatarCount()).isEqualTo(300);
        assertThat(last.statuses()).allMatch(WorldStatus::ready);
        assertThat(run.crowd.maxInputDelayNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
    }

    @Test
    void homeReplicasAreSpreadOverNewCluster() {
        var run = new CrowdRun(createScenario(1, 10, population("players", 10, FIELD, 0, 1, DANCE)), 48, CAPACITY);

        CrowdRun.Sample last = run.runToEnd();

        assertThat(last.statuses().stream()
                        .flatMap(status -> status.shards().stream())
                        .filter(WorldStatus.ShardStatus::home)
                        .flatMap(shard -> shard.memberNodeIds().stream())
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                        .values())
                .hasSize(48)
                .containsOnly(1L, 2L);
        assertThat(last.getCounter("raftLearnersAdded")).isZero();
    }

    private static int countNeededNodes(CrowdRun run) {
        return run.cluster
                .getNode(1)
                .getWorld()
                .getAvailability()
                .assessRedundancy(0)
                .neededNodeCount();
    }
}
