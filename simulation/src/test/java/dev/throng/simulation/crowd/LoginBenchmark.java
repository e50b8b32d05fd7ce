package dev.throng.simulation.crowd;

import dev.throng.loadtest.scenario.Plan;
import dev.throng.simulation.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Logs in the main job's mix of parties on simulated nodes, for a profiler. Its arguments are the nodes, the logins a second, and the
 * seconds. All replicas of all shards run on the one thread.
 */
final class LoginBenchmark {
    private LoginBenchmark() {}

    static void main(String[] arguments) {
        int nodeCount = Integer.parseInt(arguments[0]);
        int durationSeconds = Integer.parseInt(arguments[2]);
        int avatarCount = Integer.parseInt(arguments[1]) * durationSeconds;
        String residents = """
                {"name": "residents", "count": %d, "joinDurationSeconds": %d, "steps": [{"atSeconds": 0, "action": "idle"}],
                 "spawn": {"shape": "towns", "count": 300, "sigma": 250, "zipfExponent": 0.9},
                 "groupSizes": [{"size": 1, "weight": 2}, {"size": 2, "weight": 3}, {"size": 5, "weight": 4},
                                {"size": 12, "weight": 1.5}, {"size": 25, "weight": 0.4}, {"size": 50, "weight": 0.15}]}
                """.formatted(avatarCount, durationSeconds);
        var loop = new EventLoop();
        var crowd =
                new SyntheticCrowd(loop, Plan.create(Populations.createScenario(1, 2 * durationSeconds, residents)));
        var cluster = new WorldCluster(loop, nodeCount, 8_000, 1, crowd.createStreams(), crowd::onNotice);
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        crowd.start(cluster);
        loop.runFor(TimeUnit.SECONDS.toNanos(durationSeconds + 1));
        System.out.printf(
                "admitted=%d meanLoginMs=%.0f maxLoginMs=%.0f%n%s%n",
                crowd.countAdmitted("residents"),
                crowd.loginNs.getAverage() / 1e6,
                crowd.loginNs.getMax() / 1e6,
                cluster.sumCounters());
    }
}
