package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.rules.GameRules;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class RulesLoaderTest {
    @TempDir
    Path directory;

    /** Only its class matters: no test runs an action. */
    public static final class ProvidedRules implements GameRules {
        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.empty();
        }
    }

    @Test
    void loadsProviderThatJarNames() throws IOException {
        assertThat(RulesLoader.load(createJar(ProvidedRules.class.getName()))).isInstanceOf(ProvidedRules.class);
    }

    @Test
    void refusesJarWithoutLoadableProvider() {
        assertThatThrownBy(() -> RulesLoader.load(createJar("")))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("names 0 classes");
        assertThatThrownBy(() -> RulesLoader.load(createJar("example.Missing")))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("example.Missing");
    }

    private Path createJar(String providerName) throws IOException {
        Path jar = Files.createTempFile(directory, "rules", ".jar");
        try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
            zip.putNextEntry(new ZipEntry("META-INF/services/" + GameRules.class.getName()));
            zip.write(providerName.getBytes(StandardCharsets.UTF_8));
        }
        return jar;
    }
}
