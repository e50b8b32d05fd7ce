package dev.throng.loadtest.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts real bot processes, whose gateway is a socket that never answers. */
class BotWorkersTest {
    private static final String SCENARIO = """
            {"name": "a", "seed": 1, "durationSeconds": 600, "populations": [
              {"name": "a", "count": 2, "spawn": {"shape": "gaussian", "x": 1, "y": 1, "sigma": 0}}]}""";
    private static final WorkerLayout LAYOUT = new WorkerLayout(0, 2, 2, 1, null);

    @TempDir
    Path directory;

    @Test
    void botsConnectAfterStartAndEndOnClose() throws IOException, InterruptedException {
        try (var gateway = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            gateway.setSoTimeout(60_000);
            BotSettings settings =
                    createSettings(gateway.getLocalPort(), Credentials.generate(directory.resolve("keys"), List.of()));
            List<ProcessHandle> processes;
            try (BotWorkers workers = BotWorkers.launch(settings, LAYOUT)) {
                processes = ProcessHandle.current()
                        .children()
                        .filter(child -> child.info().commandLine().orElse("").contains("BotWorker"))
                        .toList();
                workers.startScenario(Instant.now());
                try (Socket connection = gateway.accept()) {
                    assertThat(connection.getInputStream().readNBytes(3))
                            .asString()
                            .isEqualTo("GET");
                }
                assertThat(workers.isFinished()).isFalse();
            }
            assertThat(processes).hasSize(2).noneMatch(ProcessHandle::isAlive);
        }
    }

    @Test
    void missingCredentialsAreUsageError() {
        assertThatThrownBy(() -> BotWorkers.launch(createSettings(1, new Credentials(directory)), LAYOUT))
                .isInstanceOf(UsageException.class);
    }

    private BotSettings createSettings(int port, Credentials credentials) {
        var source = new ScenarioSource(SCENARIO.getBytes(StandardCharsets.UTF_8), 1, null);
        return new BotSettings(
                source, List.of("ws://127.0.0.1:" + port), credentials, directory, 0, ClientTransport.DEFAULT);
    }
}
