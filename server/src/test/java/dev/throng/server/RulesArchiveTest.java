package dev.throng.server;

import static dev.throng.server.rules.TestJars.runAction;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.server.rules.RulesJar;
import dev.throng.server.rules.RulesLoader;
import dev.throng.server.rules.TestJars;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RulesArchiveTest {
    private static final RulesArchive.Peers NO_PEERS = (_, _) -> null;

    @TempDir
    Path directory;

    private DataDirectory data;
    private byte[] jar;
    private RulesArchive archive;
    private long rulesId;

    @BeforeEach
    void archiveJar() throws IOException {
        data = DataDirectory.open(directory.resolve("data"), 1);
        jar = buildJar(7);
        archive = new RulesArchive(data, NO_PEERS);
        rulesId = archive.addJar(jar);
    }

    @AfterEach
    void closeDirectory() throws IOException {
        data.close();
    }

    @Test
    void runningRulesDoNotReadTheDisk() throws Exception {
        archive.getRules(rulesId);
        Files.write(data.getRulesJar(rulesId), new byte[jar.length]);
        assertThat(runAction(archive.getRules(rulesId), 0)).isEqualTo("7");
    }

    @Test
    void damagedEarlierJarIsNotRun() throws IOException {
        for (int index = 0; index < jar.length; index += 97) {
            byte[] damaged = jar.clone();
            damaged[index] ^= 1;
            Files.write(data.getRulesJar(rulesId), damaged);
            assertThatThrownBy(() -> new RulesArchive(data, NO_PEERS).getRules(rulesId))
                    .hasMessageContaining(data.getRulesJar(rulesId).toString());
        }
    }

    @Test
    void missingJarIsFetchedVerifiedAndStored() throws Exception {
        Files.delete(data.getRulesJar(rulesId));
        byte[] otherJar = buildJar(8);
        var restarted = new RulesArchive(data, (_, verifier) -> verifier.test(otherJar) ? otherJar : jar);
        assertThat(runAction(restarted.getRules(rulesId), 0)).isEqualTo("7");
        assertThat(data.getRulesJar(rulesId)).hasBinaryContent(jar);
    }

    @Test
    void earlierJarCanBeOverwrittenWithTheCurrentOne() throws Exception {
        byte[] corrected = buildJar(9);
        Files.write(data.getRulesJar(rulesId), corrected);
        var restarted = new RulesArchive(data, NO_PEERS);
        restarted.addJar(corrected);
        assertThat(runAction(restarted.getRules(rulesId), 0)).isEqualTo("9");
    }

    @Test
    void runsJarThatStartsWithLaunchScript() throws Exception {
        var bytes = new ByteArrayOutputStream();
        bytes.write("#!/bin/sh\n".getBytes(StandardCharsets.UTF_8));
        bytes.write(jar);
        assertJarReturnsSeven(bytes.toByteArray());
    }

    /** Tools that write to a pipe produce such entries. */
    @Test
    void runsJarWithStoredEntryThatHasDataDescriptor() throws Exception {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes)) {
            var entry = new ZipEntry("META-INF/");
            entry.setMethod(ZipEntry.STORED);
            entry.setSize(0);
            entry.setCrc(0);
            zip.putNextEntry(entry);
            for (var file : TestJars.compileRules(directory, "int run(int n) { return 7; }")
                    .entrySet()) {
                zip.putNextEntry(new ZipEntry(file.getKey()));
                zip.write(file.getValue());
            }
        }
        byte[] flagged = bytes.toByteArray();
        // Bit 3 of the first local header's flags announces a data descriptor.
        flagged[ZipEntry.LOCFLG] |= 8;
        assertJarReturnsSeven(flagged);
    }

    @Test
    void refusesJarWithWrongChecksum() throws IOException {
        byte[] damaged = jar.clone();
        int directoryOffset = new String(damaged, StandardCharsets.ISO_8859_1).lastIndexOf("PK\1\2");
        damaged[directoryOffset + ZipEntry.CENCRC] ^= 1;
        Path file = Files.write(directory.resolve("damaged.jar"), damaged);
        assertThatThrownBy(() -> RulesArchive.readOptionJar(file))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("crc");
    }

    @Test
    void refusesTruncatedJar() throws IOException {
        Path file = Files.write(directory.resolve("truncated.jar"), Arrays.copyOf(jar, jar.length - 30));
        assertThatThrownBy(() -> RulesArchive.readOptionJar(file))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("--rules=" + file);
    }

    @ParameterizedTest
    @CsvSource({"'', names 0 classes", "example.Missing, example.Missing"})
    void refusesJarWithoutLoadableProvider(String providerName, String expectedText) throws IOException {
        Path file = Files.write(
                directory.resolve("invalid.jar"),
                TestJars.packJar(Map.of(TestJars.SERVICE_FILE, providerName.getBytes(StandardCharsets.UTF_8))));
        assertThatThrownBy(() -> RulesArchive.readOptionJar(file))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining(expectedText);
    }

    /** Runs {@code bytes} as the archived jar of an earlier release, and as the node's own. */
    private void assertJarReturnsSeven(byte[] bytes) throws Exception {
        long earlierId = archive.addJar(bytes);
        assertThat(runAction(archive.getRules(earlierId), 0)).isEqualTo("7");
        Path file = Files.write(directory.resolve("current.jar"), bytes);
        var _ = RulesArchive.readOptionJar(file);
        assertThat(runAction(RulesLoader.load(RulesJar.unpack(RulesJar.repack(file)), file), 0))
                .isEqualTo("7");
    }

    private byte[] buildJar(int result) throws IOException {
        byte[] bytes = TestJars.packJar(TestJars.compileRules(directory, """
                record Result(int value) {}
                int run(int n) { return new Result(%d).value(); }""".formatted(result)));
        return RulesArchive.readOptionJar(Files.write(directory.resolve("rules.jar"), bytes));
    }
}
