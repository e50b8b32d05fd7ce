package dev.throng.simulation.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Plan;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.shard.WorldTiming;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomeGrowthTest {
    private static final int NODE_COUNT = Integer.getInteger("nodeCount", 50);
    private static final int AVATAR_COUNT = Integer.getInteger("avatarCount", 3_000);
    private static final int JOIN_SECONDS = 10;

    /** {@code maxLoginCount} is the most logins that one node decided, and {@code splitCount} counts the splits during the logins. */
    private record Result(
            int homeCount,
            int maxLoginCount,
            double meanLoginMs,
            double maxLoginMs,
            long splitCount,
            long maxReplicaCount) {}

    @Test
    void grownClusterHandlesLoginsAsFastAsOneFoundedAtThatSize() {
        Result founded = runLogins(NODE_COUNT, 40, 5, WorldTiming.DEFAULT);
        Result grown = runLogins(5, 40, 5, WorldTiming.DEFAULT);
        System.out.printf("founded=%s%ngrown=%s%n", founded, grown);

        assertThat(grown.homeCount).isEqualTo(16);
        assertThat(grown.maxLoginCount).isLessThanOrEqualTo(founded.maxLoginCount);
        assertThat(grown.meanLoginMs).isLessThan(founded.meanLoginMs * 1.1);
    }

    @Test
    void loginsLandWithinOneSecondWhileHomeShardsSplit() {
        Result result = runLogins(5, 4, 5, WorldTiming.DEFAULT);
        System.out.printf("growing=%s%n", result);

        assertThat(result.splitCount).isPositive();
        assertThat(result.maxLoginMs).isLessThan(1_000);
    }

    @Test
    void oversizedShardsSpreadEvenlyOverGrownCluster() {
        Result result = runLogins(
                5, 4, 60, WorldTiming.DEFAULT.withHomeSplits(1, WorldTiming.DEFAULT.homeCheckIntervalTicks()));
        System.out.printf("oversized=%s%n", result);

        assertThat(result.homeCount).isEqualTo(Integer.highestOneBit(NODE_COUNT));
        assertThat(result.maxReplicaCount).isLessThanOrEqualTo(ReplicaPlacement.REPLICA_COUNT + 1);
    }

    private static Result runLogins(int founderCount, int growthSeconds, int endSeconds, WorldTiming timing) {
        long seed = Long.getLong("seed", 1);
        String players = Populations.population(
                "players",
                AVATAR_COUNT,
                Populations.rectangle(32_000, 32_000, 60_000, 60_000),
                0,
                JOIN_SECONDS,
                Populations.step(0, "idle", ""));
        var loop = new EventLoop();
        var crowd = new SyntheticCrowd(loop, Plan.create(Populations.createScenario(seed, 2 * JOIN_SECONDS, players)));
        var cluster = new WorldCluster(loop, founderCount, 4_000, seed, crowd.createStreams(), crowd::onNotice);
        cluster.timing = timing;
        loop.runFor(TimeUnit.SECONDS.toNanos(4));
        IntStream.range(founderCount, NODE_COUNT).forEach(_ -> cluster.addNode());
        loop.runFor(TimeUnit.SECONDS.toNanos(growthSeconds));
        assertThat(cluster.listStatuses()).allMatch(WorldStatus::ready);
        // The crowd sends once a tick, so every run must start at the same phase of the nodes' ticks.
        loop.runFor(
                Math.floorMod(cluster.getNode(1).lastTickNs + Limits.TICK_NS / 2 - loop.nanoTime(), Limits.TICK_NS));
        long earlierSplitCount = cluster.sumCounters().getOrDefault("homeSplits", 0L);
        crowd.start(cluster);
        loop.runFor(TimeUnit.SECONDS.toNanos(JOIN_SECONDS));
        long splitCount = cluster.sumCounters().getOrDefault("homeSplits", 0L) - earlierSplitCount;
        loop.runFor(TimeUnit.SECONDS.toNanos(endSeconds));

        assertThat(crowd.countAdmitted("players")).isEqualTo(AVATAR_COUNT);
        List<List<WorldStatus.HomeStorage>> homesByNode = cluster.listStatuses().stream()
                .map(status -> status.shards().stream()
                        .map(WorldStatus.ShardStatus::storage)
                        .filter(Objects::nonNull)
                        .toList())
                .toList();
        return new Result(
                homesByNode.stream().mapToInt(List::size).sum(),
                homesByNode.stream()
                        .mapToInt(homes -> homes.stream()
                                .mapToInt(WorldStatus.HomeStorage::avatarCount)
                                .sum())
                        .max()
                        .orElseThrow(),
                crowd.loginNs.getAverage() / 1e6,
                crowd.loginNs.getMax() / 1e6,
                splitCount,
                cluster.listStatuses().stream()
                        .flatMap(status -> status.shards().stream())
                        .filter(WorldStatus.ShardStatus::home)
                        .flatMap(shard -> shard.memberNodeIds().stream())
                        .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()))
                        .values()
                        .stream()
                        .max(Long::compare)
                        .orElseThrow());
    }
}
