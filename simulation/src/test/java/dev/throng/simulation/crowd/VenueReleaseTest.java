package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.TOWNS;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static dev.throng.simulation.crowd.Populations.teleport;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An emptied venue gives its nodes back within 120 s (P7), although nodes that serve it are killed at random times. */
class VenueReleaseTest {
    private static final int CAPACITY = 200;
    private static final int SURROUNDINGS_DISTANCE = 40_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 6, 15})
    void releasesNodesAfterCrowdTeleportsAway(int seed) {
        assertReleases(seed);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 29, 40, 128, 193})
    void releasesNodesAfterCrowdWalksNextDoor(int seed) {
        assertReleases(seed);
    }

    private static void assertReleases(int seed) {
        var random = new SplittableRandom(seed);
        CrowdRun run = createRun(seed, random);
        Rectangle venue = run.listVenues().getFirst();
        int second = 0;
        for (int faultCount = random.nextInt(1, 3); faultCount > 0; faultCount--) {
            second = random.nextInt(Math.max(second + 15, 32), Math.max(second + 16, 180));
            run.runUntil(second);
            List<WorldCluster.Node> nodes = listServingNodes(run, venue.expand(SURROUNDINGS_DISTANCE));
            Collections.shuffle(nodes, random);
            List<WorldCluster.Node> killedNodes = nodes.subList(0, Math.min(nodes.size(), random.nextInt(1, 3)));
            killedNodes.forEach(WorldCluster.Node::kill);
            second += random.nextInt(3, 25);
            run.runUntil(second);
            killedNodes.forEach(WorldCluster.Node::restart);
        }
        run.runToEnd();

        assertThat(run.samples).anyMatch(sample -> sample.countNodes(venue) >= 4);
        assertThat(Stability.findMaxReleaseSeconds(run.samples, venue).orElseThrow())
                .isLessThan(120);
    }

    /** The crowd fills a venue, and leaves it at 60 s: on foot for one seed in four. */
    private static CrowdRun createRun(int seed, SplittableRandom random) {
        int nodeCount = random.nextInt(7, 13);
        int avatarCount = nodeCount * random.nextInt(45, 70);
        int x = random.nextInt(5_000, 59_000);
        int y = random.nextInt(5_000, 59_000);
        String departure = random.nextInt(4) == 0
                ? step(60, "walk", ", \"speed\": 10, \"area\": " + rectangle(x + random.nextInt(80, 300), y, 30, 25))
                : teleport(60, 20, TOWNS);
        String movement = random.nextBoolean() ? DANCE : step(0, "wander", ", \"speed\": 1.4");
        String fans = population(
                "fans", avatarCount, TOWNS, 0, 5, movement, teleport(10, 20, rectangle(x, y, 30, 25)), departure);
        var run = new CrowdRun(createScenario(seed, 260, fans), nodeCount, CAPACITY);
        run.crowd.minStep = 100;
        return run;
    }

    private static List<WorldCluster.Node> listServingNodes(CrowdRun run, Rectangle bounds) {
        List<WorldCluster.Node> nodes = new ArrayList<>(run.cluster.listRunningNodes());
        nodes.removeIf(node -> node.getWorld().getStatus().shards().stream()
                .flatMap(shard -> shard.area().stream())
                .noneMatch(bounds::intersects));
        return nodes;
    }
}
