package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
}
