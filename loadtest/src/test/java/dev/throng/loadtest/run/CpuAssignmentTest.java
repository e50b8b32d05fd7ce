package dev.throng.loadtest.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.cluster.CpuList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuAssignmentTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0-31      |     |      | 0-15    | 16-31
            2-4,10-15 |     |      | 2-4,10-11 | 12-15
            0-6       |     |      |         |
            0-31      | 0-9 |      | 0-9     | 10-31
            0-3       |     | 1    | 0,2-3   | 1
            0-3       | 0-3 |      | 0-3     |
            0-31      | 0-9 | 5-12 | 0-9     | 5-12
            """)
    void assignsTheCpusThatNoOptionNames(
            String allowed, String server, String bots, String expectedServer, String expectedBots) {
        assertThat(new CpuAssignment(parseCpus(server), parseCpus(bots))
                        .completeFrom(parseCpus(allowed).ids()))
                .isEqualTo(new CpuAssignment(parseCpus(expectedServer), parseCpus(expectedBots)));
    }

    private static CpuList parseCpus(String text) {
        return CpuList.parseOptional("cpus", text);
    }
}
