package dev.throng.server.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesJarTest {
    @Test
    void selectsTheSameVersionedFilesAsTheJdk(@TempDir Path directory) throws IOException {
        List<String> names = List.of("prices.txt", "META-INF/services/example.Service");
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.MULTI_RELEASE, "true");
        Path file = directory.resolve("rules.jar");
        try (var output = new JarOutputStream(Files.newOutputStream(file), manifest)) {
            for (String name : names) {
                for (String path : List.of(name, "META-INF/versions/21/" + name)) {
                    output.putNextEntry(new JarEntry(path));
                    output.write(path.getBytes(StandardCharsets.UTF_8));
                }
            }
        }
        RulesJar unpacked = RulesJar.unpack(RulesJar.repack(file));
        try (var reference = new JarFile(file.toFile(), true, JarFile.OPEN_READ, Runtime.version())) {
            for (String name : names) {
                assertThat(unpacked.filesByName().get(name))
                        .as(name)
                        .isEqualTo(reference
                                .getInputStream(reference.getEntry(name))
                                .readAllBytes());
            }
        }
    }
}
