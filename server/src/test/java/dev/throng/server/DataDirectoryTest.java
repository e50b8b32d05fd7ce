package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
    @ParameterizedTest
    @CsvSource({"100, 200, 150", "200, 200, 900"})
    void usesStatusChangeTimeOnlyWithoutCreationTimes(long createdMs, long modifiedMs, long expectedMs) {
        assertThat(DataDirectory.selectCreationTimeMs(
                        Map.of(
                                "creationTime", FileTime.fromMillis(createdMs),
                                "lastModifiedTime", FileTime.fromMillis(modifiedMs)),
                        Map.of("creationTime", FileTime.fromMillis(150), "ctime", FileTime.fromMillis(900))))
                .isEqualTo(expectedMs);
    }
}
