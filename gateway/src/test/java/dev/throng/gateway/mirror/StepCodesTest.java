package dev.throng.gateway.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.PoseCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepCodesTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0, 6",
        "-2, 1, 0, 0, 10",
        "0, 2, 0, 0, 12",
        "0, 0, 0, -2, 8",
        "7, -8, 3, 1, 19",
        "-32, 0, 4, 0, 26",
        "32, 0, 8, 16, 36"
    })
    void usesShortestCodeForPredictionError(int errorX, int errorY, int errorZ, int errorHeading, int expectedLength) {
        int step = Step.encode(90 + errorX, -90 + errorY, -5 + errorZ, 4 + errorHeading);
        long code = StepCodes.encodePredicted(step, Step.encode(90, -90, -5, 250), 10);
        assertThat(PoseCode.STEP.getLength(code)).isEqualTo(expectedLength);
    }
}
