package dev.throng.loadtest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortLayoutTest {
    @ParameterizedTest
    @CsvSource({"32768\t60999, 10000, 32768", "16384 32767, 32768, 65536", "1024 65535, 10000, 65536"})
    void avoidsEphemeralRangeWherePossible(String ephemeralRange, int expectedStart, int expectedEnd) {
        assertThat(PortLayout.selectRange(ephemeralRange, 40))
                .isEqualTo(new PortLayout.Range(expectedStart, expectedEnd));
    }

    @Test
    void findsPortsOnThisMachine() throws IOException {
        assertThat(PortLayout.findFree(5, 2).basePort()).isBetween(10_000, 65_496);
    }
}
