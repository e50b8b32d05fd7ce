import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.simulation.Simulation;
import dev.throng.simulation.SimulationSpec;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.runtime.Latency;
import java.util.SplittableRandom;

/**
 * Simulates a town of 1,200 avatars on three gateways, with a jittery network and servers that stall at random, and prints the latency.
 *
 * <p>Arguments: SEED MEAN_JITTER_MICROS STALLS_PER_SECOND MEAN_STALL_MS
 */
public final class StallModel {
    private static final int WARM_UP_SECONDS = 25;

    public static void main(String[] arguments) {
        SimulationSpec base = SimulationSpec.ofScenario(ScenarioReader.parse("""
                {"name": "town", "seed": %s, "durationSeconds": 85, "warmupSeconds": %d,
                 "populations": [{"name": "walkers", "count": 1200, "joinDurationSeconds": 5,
                   "spawn": {"shape": "rectangle", "x": 27000, "y": 36000, "width": 2000, "height": 2000}}]}
                """.formatted(arguments[0], WARM_UP_SECONDS)), 5, 8_000);
        ClusterProfile defaults = base.cluster();
        var profile = new ClusterProfile(5, 3, 0, 8_000, 8_000, Latency.ofMicros(1_000, Long.parseLong(arguments[1])),
                defaults.clientLatency(), defaults.maxDiskLatencyNs(), defaults.replicationLimits(), defaults.worldTiming());
        var random = new SplittableRandom(Long.parseLong(arguments[0]));
        var result = Simulation.runSpec(
                new SimulationSpec(base.scenario(), profile, base.faults(), true, base.churnPopulationIndex()),
                cluster -> cluster.listProcesses().forEach(process -> scheduleStalls(
                        cluster, process, random, Double.parseDouble(arguments[2]), Double.parseDouble(arguments[3]))));
        var report = result.report();
        System.out.printf("%s: p50=%.1f p99=%.1f worstWindowP99=%.1f missedTickPercent=%.2f%n", String.join(" ", arguments),
                report.latencyMs().p50(), report.latencyMs().p99(), report.latencyMs().worstWindowP99(),
                100 * report.stages().run().missedTickFraction());
    }

    /** Schedules the stalls of the next second. */
    private static void scheduleStalls(
            SimulatedCluster cluster, SimulatedProcess process, SplittableRandom random, double stallsPerSecond, double meanStallMs) {
        for (double startMs = 0; (startMs += random.nextExponential() * 1_000 / stallsPerSecond) < 950; ) {
            cluster.getLoop().scheduleAfter((long) (startMs * 1e6), process::pause);
            startMs += Math.min(50, random.nextExponential() * meanStallMs);
            SplittableRandom resumeRandom = random.split();
            cluster.getLoop().scheduleAfter((long) (startMs * 1e6), () -> process.resume(resumeRandom));
        }
    }
}
