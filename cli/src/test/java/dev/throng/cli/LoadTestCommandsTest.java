package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadTestCommandsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            run TEMP/absent.json                                             | absent.json: cannot read
            run TEMP/invalid.json                                            | seed: expected an integer
            run DEMO --scale 0                                               | --scale
            run DEMO --nodes 4                                               | --nodes=4
            run DEMO --bot-cpus 3-1                                          | --bot-cpus=3-1
            run DEMO --server-cpus all                                       | --server-cpus=all
            run DEMO --report TEMP                                           | --report=
            bots DEMO --connect 127.0.0.1:1 --history TEMP --shard 3/2       | --shard=3/2
            bots DEMO --connect 127.0.0.1:1 --history TEMP --shard-weights 1,2 | --shard-weights=[1.0, 2.0]
            bots DEMO --connect 127.0.0.1:1 --history TEMP --shard-weights NaN | --shard-weights=[NaN]
            bots DEMO --connect 127.0.0.1:1 --history TEMP --supervised --start-at 1 | conflicts with --supervised
            bots DEMO --connect ftp://127.0.0.1 --history TEMP               | --connect=ftp://127.0.0.1
            bots DEMO --connect 127.0.0.1:1 --history TEMP --start-at soon   | --start-at=soon
            bots DEMO --connect 127.0.0.1:1 --history TEMP --credentials TEMP | token.key is missing
            check TEMP                                                       | contains no *.history file
            simulate --report TEMP                                           | --report=
            simulate --scenario TEMP/invalid.json --nodes 5                  | seed: expected an integer
            check TEMP --faults TEMP/invalid.json                            | --faults: name: unknown field
            """)
    void exitsWithStatusTwoAndNamesInvalidInput(String command, String expectedMessage, @TempDir Path directory)
            throws IOException {
        Files.writeString(directory.resolve("invalid.json"), "{\"name\": \"a\", \"seed\": true}");
        String[] arguments = Arrays.stream(command.split(" "))
                .map(word -> word.replace("DEMO", "../scenarios/demo.json").replace("TEMP", directory.toString()))
                .toArray(String[]::new);
        var errors = new StringWriter();

        int exitStatus =
                Main.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments);

        assertThat(exitStatus).isEqualTo(2);
        assertThat(errors.toString()).contains(expectedMessage);
    }
}
