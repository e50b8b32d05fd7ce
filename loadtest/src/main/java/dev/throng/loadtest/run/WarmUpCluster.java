package dev.throng.loadtest.run;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.Directories;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.loadtest.scenario.ScenarioSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * A temporary cluster, on any CPUs of this machine, against which the bots' processes play until their code is compiled. The cluster under test
 * gets none of that load. See journal/bot-cold-start.md.
 */
final class WarmUpCluster implements AutoCloseable {
    private static final Duration FAULT_INTERVAL = Duration.ofMillis(800);

    /** Longer than a client waits for its gateway, so each pause of a node makes all its clients fail over. */
    private static final Duration FAILOVER_PAUSE = Duration.ofMillis(600);

    private static final Duration LATENESS_PAUSE = Duration.ofMillis(200);

    private final Path directory;
    private final LocalCluster cluster;
    private final BotSettings settings;

    private WarmUpCluster(Path directory, LocalCluster cluster, BotSettings settings) {
        this.directory = directory;
        this.cluster = cluster;
        this.settings = settings;
    }

    /** Starts a cluster with the encryption and the transport of {@code runSettings}. */
    static WarmUpCluster start(BotSettings runSettings, WorkerLayout layout) throws IOException {
        ScenarioSource source;
        try (InputStream json =
                Objects.requireNonNull(WarmUpCluster.class.getResourceAsStream("cluster-warm-up.json"))) {
            source = new ScenarioSource(json.readAllBytes(), layout.processCount(), null);
        }
        // The crowd exceeds one node, so the bots see handoffs.
        int nodeCapacity = source.load().getAvatarCount() * 3 / 4;
        boolean tls = runSettings.gatewayAddresses().getFirst().startsWith("wss:");
        Path directory = Files.createTempDirectory("throng-warm-up");
        var cluster = LocalCluster.start(
                new ClusterOptions(
                        directory, ClusterOptions.MIN_NODE_COUNT, nodeCapacity, null, tls, null, 0, false, null),
                List.of("--warm-up-seconds=0"));
        return new WarmUpCluster(
                directory,
                cluster,
                new BotSettings(
                        source,
                        cluster.getClientAddresses(),
                        cluster.getCredentials(),
                        directory.resolve("history"),
                        0,
                        runSettings.transport()));
    }

    BotSettings getBotSettings() {
        return settings;
    }

    /** Pauses each node in turn, then all of them, and kills one. Code that was compiled without late frames and failovers is discarded at the first one. */
    void injectFaults() throws IOException, InterruptedException {
        List<Integer> nodeIds = cluster.listNodeIds();
        Thread.sleep(FAULT_INTERVAL);
        for (int nodeId : nodeIds) {
            pauseNodes(List.of(nodeId), FAILOVER_PAUSE);
        }
        pauseNodes(nodeIds, LATENESS_PAUSE);
        Thread.sleep(FAULT_INTERVAL);
        cluster.kill(nodeIds.getLast());
    }

    private void pauseNodes(List<Integer> nodeIds, Duration duration) throws IOException, InterruptedException {
        Thread.sleep(FAULT_INTERVAL);
        for (int nodeId : nodeIds) {
            cluster.pause(nodeId);
        }
        Thread.sleep(duration);
        for (int nodeId : nodeIds) {
            cluster.resume(nodeId);
        }
    }

    @Override
    public void close() throws IOException {
        cluster.close();
        Directories.delete(directory);
    }
}
