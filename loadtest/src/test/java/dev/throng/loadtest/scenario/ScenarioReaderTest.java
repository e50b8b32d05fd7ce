package dev.throng.loadtest.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
    private static final String JSON = """
            {"name": "test", "seed": 7, "durationSeconds": 60, "warmupSeconds": 5,
             "populations": [{"name": "fans", "count": 10,
               "spawn": {"shape": "rectangle", "x": 100, "y": 200.5, "width": 30, "height": 40},
               "groupSizes": [{"size": 2, "weight": 1}], "actionsPerMinute": {"chat": 4}, "performer": false,
               "steps": [{"atSeconds": 20, "action": "dance"}, {"atSeconds": 10, "action": "wander", "speed": 2}]}],
             "faults": [{"atSeconds": 30, "action": "powerCut", "target": "busiestAndReplica", "count": 2,
               "durationSeconds": 0.4}]}
            """;

    @Test
    void readsFieldsAndSortsSteps() {
        Scenario scenario = ScenarioReader.parse(JSON);

        Population fans = scenario.populations().getFirst();
        assertThat(fans.spawn()).isEqualTo(new Area.Rectangle(100, 200.5, 30, 40));
        assertThat(fans.actionsPerMinute()).isEqualTo(new ActionRates(4, 0, 0, 0, 0, 0));
        assertThat(fans.steps())
                .containsExactly(new Step(10, 0, new Step.Wander(2)), new Step(20, 0, new Step.Dance()));
        assertThat(scenario.faults())
                .containsExactly(new Fault(30, Fault.Kind.POWER_CUT, Fault.Target.BUSIEST_AND_REPLICA, 2, 0.4));
    }

    @Test
    void readsFileWithByteOrderMarkAndCrlf(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("windows.json"), "\uFEFF" + JSON.replace("\n", "\r\n"));

        assertThat(ScenarioReader.parseBytes(ScenarioReader.readBytes(file))).isEqualTo(ScenarioReader.parse(JSON));
    }

    @Test
    void readsEveryBundledScenario() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../scenarios"))) {
            assertThat(files.map(ScenarioReader::readBytes).map(ScenarioReader::parseBytes))
                    .extracting(Scenario::name)
                    .contains("field", "market-faults");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed": 7             | "seed": 7, "colour": 1    | colour: unknown field
            "seed": 7             | "seed": 7.5               | seed: expected an integer
            "seed": 7             | "seed": 1e30              | seed: expected an integer
            "seed": 7             | "seed": 7, "seed": 8      | Duplicate field
            "seed": 7,            | "seed": 7                 | line 1
            "seed": 7,            | ''                        | seed: required field is missing
            "warmupSeconds": 5    | "warmupSeconds": 60       | warmupSeconds: expected less than durationSeconds
            "count": 10           | "count": "10"             | populations[0].count: expected an integer
            "count": 10           | "count": 0                | populations[0].count: expected an integer in 1..
            "x": 100              | "x": 64001                | populations[0].spawn.x: expected a number in 0..64000
            "x": 100              | "x": null                 | populations[0].spawn.x: expected a number
            "x": 100              | "x": 1e999                | populations[0].spawn.x: expected a number
            "x": 100              | "x": 100, "sigma": 1      | populations[0].spawn.sigma: unknown field
            "rectangle"           | "circle"                  | populations[0].spawn.shape: expected one of
            "weight": 1           | "weight": 0               | populations[0].groupSizes: expected at least one
            "chat": 4             | "shout": 4                | populations[0].actionsPerMinute.shout: unknown field
            "chat": 4             | "chat": 700, "push": 700  | populations[0].actionsPerMinute: total=1400
            "performer": false    | "performer": 1            | populations[0].performer: expected true or false
            "performer": false    | "roles": "ticket"         | populations[0].roles: expected an array of strings
            "performer": false    | "roles": ["a b"]          | populations[0].roles: roles[0] must have 1 to 32
            "performer": false    | "roles": ["performer"]    | populations[0].roles: the role performer comes from
            "action": "dance"     | "action": "teleport"      | populations[0].steps[0].area: required field
            "action": "dance"     | "action": "fly"           | populations[0].steps[0].action: expected one of
            "speed": 2            | "speed": 26               | populations[0].steps[1].speed: expected a number
            "atSeconds": 30       | "atSeconds": 61           | faults[0].atSeconds: expected a number in 0..60
            "powerCut"            | "POWER_CUT"               | faults[0].action: expected one of
            "durationSeconds": 0.4}]} | "durationSeconds": 0.4}]} {} | invalid JSON
            """)
    void namesPathOfInvalidField(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> ScenarioReader.parse(JSON.replace(original, replacement)))
                .isInstanceOf(ScenarioException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsEmptyAndMissingFiles(@TempDir Path directory) {
        assertThatThrownBy(() -> ScenarioReader.parse("")).hasMessageContaining("top level: expected an object");
        assertThatThrownBy(() -> ScenarioReader.readBytes(directory.resolve("absent.json")))
                .isInstanceOf(ScenarioException.class)
                .hasMessageContaining("absent.json");
    }
}
