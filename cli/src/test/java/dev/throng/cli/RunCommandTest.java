package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.rules.GameRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a scenario on real processes. The verdict depends on the machine's load, so only safety is asserted. */
class RunCommandTest {
    private static final String SCENARIO = """
            {"name": "small", "seed": 1, "durationSeconds": 15,
             "populations": [{"name": "traders", "count": 20,
               "spawn": {"shape": "rectangle", "x": 1000, "y": 1000, "width": 5, "height": 5},
               "actionsPerMinute": {"trade": 20, "drop": 5, "pickup": 5}}],
             "faults": [{"atSeconds": 8, "action": "wipe", "target": "busiest", "durationSeconds": 1}]}
            """;

    @Test
    void playsScenarioWithItsFaultWritesReportsAndLeavesNoProcess(@TempDir Path directory) throws IOException {
        Path scenario = Files.writeString(directory.resolve("scenario.json"), SCENARIO);
        Path reportFile = directory.resolve("report.json");

        int exitStatus = Main.createCommandLine()
                .execute("run", scenario.toString(), "--output-directory=" + directory, "--report=" + reportFile);

        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(exitStatus)
                .isEqualTo(Map.of("pass", 0, "fail", 1, "void", 3)
                        .get(report.get("verdict").asText()));
        assertThat(report.get("peakAvatars").asInt()).isEqualTo(20);
        assertThat(report.get("faults")).hasSize(1);
        assertThat(report.get("maxMirroredAvatars").asInt()).isBetween(1, 20);
        assertThat(report.at("/evidence/itemsAudited").asInt()).isPositive();
        assertThat(List.of(
                        report.at("/violations/P1").asText(),
                        report.at("/violations/P2").asText()))
                .as("findings=%s", report.get("findings"))
                .containsOnly("0");
        assertThat(directory.resolve("report.html")).content().contains("<svg");
        assertThat(ProcessHandle.current().descendants())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(directory.toString()));
    }

    @Test
    void failsIfNodeWithFaultExits(@TempDir Path directory) throws Exception {
        Path scenario = Files.writeString(directory.resolve("scenario.json"), """
            {"name": "crash", "seed": 1, "durationSeconds": 15,
             "populations": [{"name": "fans", "count": 2, "spawn": {"shape": "gaussian", "x": 1000, "y": 1000, "sigma": 1}}],
             "faults": [{"atSeconds": 0, "action": "clockSkew", "target": "all", "durationSeconds": 600}]}
            """);
        Path reportFile = directory.resolve("report.json");
        Path rulesJar = TestRulesJars.writeJar(directory, EchoRules.class);
        Path outputDirectory = Files.createDirectory(directory.resolve("runs"));

        var exitStatus = CompletableFuture.supplyAsync(() -> Main.createCommandLine()
                .execute(
                        "run",
                        scenario.toString(),
                        "--rules=" + rulesJar,
                        "--output-directory=" + outputDirectory,
                        "--report=" + reportFile));
        Path runDirectory = waitUntilStarted(outputDirectory, exitStatus);
        Thread.sleep(Duration.ofSeconds(3));
        long pid = Long.parseLong(
                Files.readString(runDirectory.resolve("cluster/node-5/pid")).strip());
        ProcessHandle.of(pid).orElseThrow().destroyForcibly();

        assertThat(exitStatus.get()).isEqualTo(1);
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.get("findings").toString()).contains("server 5 exited by itself");
        assertThat(report.get("quotable").asBoolean()).isFalse();
        assertThat(report.at("/unchecked/P1").asText()).contains("--rules");
    }

    /** Returns the run's directory once it has the cluster's history, which is created 1 s before the scenario starts. */
    private static Path waitUntilStarted(Path outputDirectory, Future<?> run) throws IOException, InterruptedException {
        while (!run.isDone()) {
            try (Stream<Path> directories = Files.list(outputDirectory)) {
                Optional<Path> started = directories
                        .filter(path -> Files.exists(path.resolve("history/cluster-0.history")))
                        .findFirst();
                if (started.isPresent()) {
                    return started.get();
                }
            }
            Thread.sleep(Duration.ofMillis(100));
        }
        throw new AssertionError("the run ended before its scenario started");
    }

    public static final class EchoRules implements GameRules {
        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.of(payload);
        }
    }
}
