package dev.throng.loadtest.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.check.Verdict;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts real bot processes, whose gateway is a socket that never answers. */
class BotWorkersTest {
    private static final String SCENARIO = """
            {"name": "a", "seed": 1, "durationSeconds": 600, "populations": [
              {"name": "a", "count": 2, "spawn": {"shape": "gaussian", "x": 1, "y": 1, "sigma": 0}}]}""";
    private static final WorkerLayout LAYOUT = new WorkerLayout(Machine.ONLY, 0, 2, 2, 1, null);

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
    void supervisedRunStopsEarlyWithHistoryThatCanBeChecked() throws Exception {
        try (var gateway = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            BotSettings settings =
                    createSettings(gateway.getLocalPort(), Credentials.generate(directory.resolve("keys"), List.of()));
            Pipe commandPipe = Pipe.open();
            Pipe eventPipe = Pipe.open();
            Future<?> run = executor.submit(() -> {
                try (var output = new PrintStream(Channels.newOutputStream(eventPipe.sink()))) {
                    new RemoteRun(settings, Machine.ONLY, null, List.of())
                            .playSupervised(Channels.newInputStream(commandPipe.source()), output);
                }
                return null;
            });
            try (var commands = new PrintStream(Channels.newOutputStream(commandPipe.sink()));
                    var events = new BufferedReader(Channels.newReader(eventPipe.source(), StandardCharsets.UTF_8))) {
                assertThat(events.readLine()).isEqualTo("{\"event\":\"ready\",\"avatarCount\":2}");
                commands.println("start " + Instant.now().plusSeconds(2));
                assertThat(events.readLine()).startsWith("{\"event\":\"progress\",\"second\":1,\"avatarCount\":0,");
                commands.println("mistyped");
                commands.println("stop");
                assertThat(events.lines().toList()).last().isEqualTo("{\"event\":\"finished\"}");
            }
            run.get();
        }

        Report report = RunReport.check(List.of(directory), List.of()).checkerReport();
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.findings()).anyMatch(finding -> finding.startsWith("load: the run was stopped after"));
        assertThat(report.findings()).noneMatch(finding -> finding.contains("histories end before"));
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
