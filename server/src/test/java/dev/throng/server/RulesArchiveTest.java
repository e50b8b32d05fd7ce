package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesArchiveTest {
    @Test
    void missingJarNamesTheFileToCopy(@TempDir Path directory) throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            assertThatThrownBy(() -> new RulesArchive(data).getRules(0xABC))
                    .hasMessageContaining("rules-0000000000000abc.jar");
        }
    }
}
