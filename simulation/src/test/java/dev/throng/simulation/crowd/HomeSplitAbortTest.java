package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.TOWNS;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.population;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.WorldStatus;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.shard.WorldTiming;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HomeSplitAbortTest {
    /** A cluster of this size needs a second home shard. */
    private static final int GROWN_NODE_COUNT = 16;

    private static final int FOUNDER_COUNT = 5;
    private static final int LOST_NODE_COUNT = 3;
    private static final int AVATAR_COUNT = 20;

    private final CrowdRun run =
            new CrowdRun(createScenario(1, 10, population("players", AVATAR_COUNT, TOWNS, 0, 1)), FOUNDER_COUNT, 100);

    @Test
    void homeShardSplitsAlthoughItsFirstChildIsLostDuringCopy() {
        List<Integer> lostNodeIds = startCopy();

        lostNodeIds.forEach(nodeId -> run.cluster.getNode(nodeId).kill());
        addNodes(LOST_NODE_COUNT);
        run.loop.runFor(TimeUnit.SECONDS.toNanos(120));

        assertThat(listHomeShards(1).size() + listHomeShards(2).size())
                .as("home shards with a range")
                .isEqualTo(2);
        assertThat(run.cluster.listStatuses())
                .flatMap(status -> status.health().unavailableShardIds())
                .as("unavailable shards")
                .isEmpty();
    }

    @Test
    void decommissionsNodeWithReplicaOfReplacedChild() {
        assertSurvivorOfLostChildIsDecommissioned(LOST_NODE_COUNT + 1);
    }

    /** The remaining nodes need no second home shard, so no other child gets the range. */
    @Test
    @ExpectedFailure("decommission is complete")
    void decommissionsNodeWithReplicaOfAbandonedChild() {
        assertSurvivorOfLostChildIsDecommissioned(0);
    }

    @Test
    void childThatReturnsAfterAbortReceivesNoRange() {
        List<Integer> lostNodeIds = startCopy();
        int childId = listHomeShards(0).getFirst().shardId();
        lostNodeIds.forEach(nodeId -> run.cluster.getNode(nodeId).kill());
        for (int step = 0; step < 14_000 && isCopying(); step++) {
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(5));
        }
        assertThat(isCopying()).isFalse();

        lostNodeIds.forEach(nodeId -> run.cluster.getNode(nodeId).restart());
        run.loop.runFor(TimeUnit.SECONDS.toNanos(60));

        assertThat(listHomeShards(0))
                .extracting(WorldStatus.ShardStatus::shardId)
                .containsExactly(childId);
        assertThat(listHomeShards(2)).hasSize(2);
        assertThat(listHomeShards(2).stream()
                        .mapToInt(
                                shard -> Objects.requireNonNull(shard.storage()).avatarCount())
                        .sum())
                .as("avatars in the home shards with a range")
                .isEqualTo(AVATAR_COUNT);
        assertThat(run.cluster.listStatuses()).allMatch(WorldStatus::ready);
    }

    /** A restart of a member invalidates a candidate whose replicas have not been created. */
    @Test
    void homeShardSplitsAfterMoreFailedCandidatesThanNodes() {
        run.runUntil(2);
        run.cluster.timing = WorldTiming.DEFAULT.withHomeSplits(1, 1);
        run.cluster.dropsShardCreations = true;
        for (int index = 0; index < 3 * FOUNDER_COUNT; index++) {
            WorldCluster.Node node = run.cluster.getNode(index % FOUNDER_COUNT + 1);
            node.kill();
            node.restart();
            run.loop.runFor(TimeUnit.SECONDS.toNanos(4));
        }
        assertThat(listHomeShards(1)).hasSize(1);

        run.cluster.dropsShardCreations = false;
        run.loop.runFor(TimeUnit.SECONDS.toNanos(20));

        assertThat(listHomeShards(4)).hasSize(4);
    }

    private void assertSurvivorOfLostChildIsDecommissioned(int addedNodeCount) {
        List<Integer> lostNodeIds = startCopy();
        WorldCluster.Node survivor = listHomeShards(0).getFirst().memberNodeIds().stream()
                .filter(nodeId -> !lostNodeIds.contains(nodeId))
                .map(run.cluster::getNode)
                .findFirst()
                .orElseThrow();
        lostNodeIds.forEach(nodeId -> run.cluster.getNode(nodeId).kill());
        addNodes(addedNodeCount);
        run.loop.runFor(TimeUnit.SECONDS.toNanos(120));

        survivor.setDecommissioning(true);
        run.loop.runFor(TimeUnit.SECONDS.toNanos(30));

        WorldStatus.Decommission progress =
                Objects.requireNonNull(survivor.getWorld().getLifecycle().findDecommission());
        assertThat(progress.complete())
                .as("decommission is complete: %s", progress)
                .isTrue();
    }

    /** Returns a majority of the child's nodes that has no replica of the parent. */
    private List<Integer> startCopy() {
        run.runUntil(2);
        addNodes(GROWN_NODE_COUNT - FOUNDER_COUNT);
        for (int step = 0; step < 12_000 && !isCopying(); step++) {
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(5));
        }
        assertThat(isCopying()).isTrue();
        List<Integer> parentNodeIds = listHomeShards(1).getFirst().memberNodeIds();
        List<Integer> lostNodeIds = listHomeShards(0).getFirst().memberNodeIds().stream()
                .filter(nodeId -> !parentNodeIds.contains(nodeId))
                .limit(LOST_NODE_COUNT)
                .toList();
        assertThat(lostNodeIds).hasSize(LOST_NODE_COUNT);
        return lostNodeIds;
    }

    private void addNodes(int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            run.cluster.addNode();
        }
    }

    private boolean isCopying() {
        return listHomeShards(1).stream()
                .anyMatch(shard -> Objects.requireNonNull(shard.storage()).splitting());
    }

    /** A child has {@code modulus} 0 until it receives its range. */
    private List<WorldStatus.ShardStatus> listHomeShards(int modulus) {
        return run.cluster.listStatuses().stream()
                .flatMap(status -> status.shards().stream())
                .filter(shard -> shard.storage() != null && shard.storage().modulus() == modulus)
                .toList();
    }
}
