package dev.throng.simulation.crowd;

import dev.throng.loadtest.scenario.Plan;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.shard.WorldTiming;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Logs in the main job's mix of parties on simulated nodes whose world threads are charged their real CPU time. With one home shard,
 * 90 nodes and 720 logins a second, that shard has the conditions of each of the main job's 21. As there, 30 s of logins fill 61% of the nodes, so regions split throughout.
 * Each world thread stalls for 20 to 200 ms about every 10 s.
 *
 * <p>Arguments: NODE_COUNT HOME_COUNT LOGINS_PER_SECOND DURATION_SECONDS CPU_COST_FACTOR BACKLOG_MS [SEED]. After a third of the run, the
 * requests of BACKLOG_MS are held back and arrive together. A first run of 5 s warms the JVM up.
 */
final class LoginBenchmark {
    private static final double FILLED_FRACTION = 0.61;
    private static final int MAIN_JOB_LOGIN_SECONDS = 30;
    private static final int WARM_UP_SECONDS = 5;
    private static final int DRAIN_SECONDS = 6;
    private static final long MEAN_STALL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_STALL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Options(
            int nodeCount,
            int homeCount,
            int loginsPerSecond,
            int durationSeconds,
            double cpuCostFactor,
            int backlogMs,
            long seed) {}

    private LoginBenchmark() {}

    static void main(String[] arguments) {
        var options = new Options(
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]),
                Double.parseDouble(arguments[4]),
                Integer.parseInt(arguments[5]),
                arguments.length > 6 ? Long.parseLong(arguments[6]) : 1);
        var _ = runLogins(new Options(12, 1, 2_000, WARM_UP_SECONDS, 0.5, 200, 0));
        System.out.println(runLogins(options));
    }

    private static String runLogins(Options options) {
        int avatarCount = options.loginsPerSecond * options.durationSeconds;
        String residents = """
                {"name": "residents", "count": %d, "joinDurationSeconds": %d, "steps": [{"atSeconds": 0, "action": "idle"}],
                 "spawn": {"shape": "towns", "count": 300, "sigma": 250, "zipfExponent": 0.9},
                 "groupSizes": [{"size": 1, "weight": 2}, {"size": 2, "weight": 3}, {"size": 5, "weight": 4},
                                {"size": 12, "weight": 1.5}, {"size": 25, "weight": 0.4}, {"size": 50, "weight": 0.15}]}
                """.formatted(avatarCount, options.durationSeconds);
        var loop = new EventLoop();
        var crowd = new SyntheticCrowd(
                loop, Plan.create(Populations.createScenario(options.seed, 2 * options.durationSeconds, residents)));
        var cluster = new WorldCluster(
                loop,
                options.nodeCount,
                options.homeCount,
                (int) (options.loginsPerSecond * MAIN_JOB_LOGIN_SECONDS / FILLED_FRACTION / options.nodeCount),
                options.seed,
                crowd.createStreams(),
                crowd::onNotice);
        cluster.timing = WorldTiming.DEFAULT.withHomeSplits(Integer.MAX_VALUE, Integer.MAX_VALUE);
        cluster.computeCostFactor = options.cpuCostFactor;
        loop.runFor(TimeUnit.SECONDS.toNanos(5));

        Map<String, Long> startCounters = cluster.sumCounters();
        var random = new SplittableRandom(options.seed);
        cluster.listRunningNodes().forEach(node -> scheduleStall(loop, node, random));
        WorldCluster.Node homeNode = cluster.getNode(ShardIds.getOriginNodeId(cluster.definition.getHomeShardId(0)));
        long startComputeNs = homeNode.computeNs;
        long startMessageCount = homeNode.sentMessageCount;
        long backlogStartNs = loop.nanoTime() + TimeUnit.SECONDS.toNanos(options.durationSeconds) / 3;
        long backlogEndNs = backlogStartNs + TimeUnit.MILLISECONDS.toNanos(options.backlogMs);
        crowd.loginDelayNs = () -> random.nextLong(Limits.TICK_NS)
                + (loop.nanoTime() < backlogStartNs ? 0 : Math.max(0, backlogEndNs - loop.nanoTime()));
        crowd.start(cluster);
        loop.runFor(TimeUnit.SECONDS.toNanos(options.durationSeconds));
        double homeLoginCount = (double) avatarCount / options.homeCount;
        String cost = "homeMicrosPerLogin=%.0f homeMessagesPerLogin=%.1f"
                .formatted(
                        (homeNode.computeNs - startComputeNs) / 1e3 / homeLoginCount,
                        (homeNode.sentMessageCount - startMessageCount) / homeLoginCount);
        loop.runFor(TimeUnit.SECONDS.toNanos(DRAIN_SECONDS));

        var result = new StringBuilder("admitted=%d of %d loginMs p50=%d p99=%d max=%d %s"
                .formatted(
                        crowd.countAdmitted("residents"),
                        avatarCount,
                        crowd.loginHistogramNs.getValueAtPercentile(50) / 1_000_000,
                        crowd.loginHistogramNs.getValueAtPercentile(99) / 1_000_000,
                        crowd.loginHistogramNs.getMaxValue() / 1_000_000,
                        cost));
        Map<String, Long> counters = cluster.sumCounters();
        for (String name :
                new String[] {"loginFallbacks", "raftElectionsWon", "avoidances", "tickOverruns", "repartitionMoves"}) {
            result.append(
                    " %s=%d".formatted(name, counters.getOrDefault(name, 0L) - startCounters.getOrDefault(name, 0L)));
        }
        return result.toString();
    }

    private static void scheduleStall(EventLoop loop, WorldCluster.Node node, SplittableRandom random) {
        loop.scheduleAfter(random.nextLong(2 * MEAN_STALL_INTERVAL_NS), () -> {
            node.pendingStallNs = random.nextLong(MIN_STALL_NS, MAX_STALL_NS);
            scheduleStall(loop, node, random);
        });
    }
}
