package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that no node outlives its launcher. */
class LauncherTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() throws IOException {
        LocalCluster.stop(directory);
    }

    @Test
    void failedStartReportsNodeLogAndLeavesNoProcess() throws IOException {
        Files.createDirectories(directory.resolve("node-3"));
        Files.writeString(directory.resolve("node-3/data"), "not a directory");
        assertThatThrownBy(() -> LocalCluster.start(ClusterOptions.forLoadTest(directory, 5, 100, null)))
                .hasMessageContainingAll("node 3 exited", "--data-directory");
        assertThat(LocalCluster.listRunningNodeIds(directory)).isEmpty();
    }

    @Test
    void killedLauncherLeavesNoProcess() throws Exception {
        Process launcher = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "cluster",
                        "up",
                        "--state-directory",
                        directory.toString())
                .start();
        try {
            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> LocalCluster.listRunningNodeIds(directory).size() == 5);
        } finally {
            launcher.destroyForcibly().waitFor();
        }
        await().atMost(TIMEOUT)
                .until(() -> LocalCluster.listRunningNodeIds(directory).isEmpty());
    }
}
