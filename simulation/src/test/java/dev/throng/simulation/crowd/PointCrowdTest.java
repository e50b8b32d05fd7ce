package dev.throng.simulation.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All avatars have one position, so no cut divides them. {@link SyntheticCrowd} would scatter them by a few centimetres. */
class PointCrowdTest {
    private static final int NODE_COUNT = 5;
    private static final int CAPACITY = 50;
    private static final int AVATAR_COUNT = 170;
    private static final Position SPAWN = new Position(1_000_000, 1_000_000, 0);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void drainOfAnyNodeKeepsOtherNodesWithinCapacity(int seed) {
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            WorldCluster cluster = createPopulatedCluster(seed);

            cluster.getNode(nodeId).setDraining(true);

            for (long elapsedNs = 0; elapsedNs < TimeUnit.SECONDS.toNanos(25); elapsedNs += Limits.TICK_NS) {
                cluster.loop.runFor(Limits.TICK_NS);
                assertThat(listAvatarCounts(cluster))
                        .as("avatars per node after the drain of nodeId=%d", nodeId)
                        .allMatch(count -> count <= CAPACITY);
            }
            assertThat(cluster.getNode(nodeId).getWorld().isDrained()).isTrue();
            assertAllAvatarsWithinCapacity(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void survivorsShareTheAvatarsOfAnyFailedNode(int seed) {
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            WorldCluster cluster = createPopulatedCluster(seed);

            cluster.getNode(nodeId).kill();
            cluster.loop.runFor(TimeUnit.SECONDS.toNanos(3));

            assertThat(listAvatarCounts(cluster)).allMatch(count -> count <= CAPACITY);
            // An avatar that was released in the last tick is in no region yet.
            cluster.loop.runFor(Limits.TICK_NS);
            assertAllAvatarsWithinCapacity(cluster);
            cluster.loop.runFor(TimeUnit.SECONDS.toNanos(7) - Limits.TICK_NS);
            Long handoffCount = cluster.sumCounters().get(WorldStatus.HANDOFFS);
            cluster.loop.runFor(TimeUnit.SECONDS.toNanos(10));
            assertThat(cluster.sumCounters().get(WorldStatus.HANDOFFS)).isEqualTo(handoffCount);
            assertAllAvatarsWithinCapacity(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void survivorsOfOverfullClusterShareTheExcess(int seed) {
        WorldCluster cluster = createPopulatedCluster(seed);

        cluster.getNode(1).kill();
        cluster.getNode(2).kill();
        cluster.loop.runFor(TimeUnit.SECONDS.toNanos(10));

        // The limit is the mean of 56.7 plus 5% of the capacity, rounded up.
        assertThat(listAvatarCounts(cluster)).hasSize(3).allMatch(count -> count >= 50 && count <= 60);
        Long handoffCount = cluster.sumCounters().get(WorldStatus.HANDOFFS);
        cluster.loop.runFor(TimeUnit.SECONDS.toNanos(10));
        assertThat(cluster.sumCounters().get(WorldStatus.HANDOFFS)).isEqualTo(handoffCount);
    }

    /** The avatars send no inputs, and stay online for the logout timeout. */
    private static WorldCluster createPopulatedCluster(int seed) {
        var loop = new EventLoop();
        var cluster = new WorldCluster(
                loop, NODE_COUNT, CAPACITY, seed, new UnretainedStreams((_, _) -> (_, _, _) -> {}), _ -> {});
        loop.runFor(TimeUnit.SECONDS.toNanos(4));
        WorldCluster.Node node = cluster.getNode(1);
        IntStream.rangeClosed(1, AVATAR_COUNT).forEach(avatarId -> {
            int homeShardId = node.getWorld().getDirectory().getHomeMap().findShardId(avatarId);
            var identity = new Identity(avatarId, false, Roster.NONE);
            node.sendRequest(new GatewayRequest.Login(homeShardId, identity, avatarId, SPAWN, 0, false));
            loop.runFor(TimeUnit.MILLISECONDS.toNanos(80));
        });
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        assertAllAvatarsWithinCapacity(cluster);
        return cluster;
    }

    private static void assertAllAvatarsWithinCapacity(WorldCluster cluster) {
        List<Integer> counts = listAvatarCounts(cluster);
        assertThat(counts).allMatch(count -> count <= CAPACITY);
        assertThat(counts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(AVATAR_COUNT);
    }

    private static List<Integer> listAvatarCounts(WorldCluster cluster) {
        return cluster.listStatuses().stream().map(WorldStatus::countAvatars).toList();
    }
}
