package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.backup.RestorePlan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    @TempDir
    Path directory;

    @Test
    void refusesRunningNodeAndLeavesNoArchive() throws IOException {
        try (DataDirectory _ = DataDirectory.open(directory.resolve("data"), 1)) {
            assertThatThrownBy(() -> Backup.create(directory.resolve("data"), directory.resolve("world.zip")))
                    .hasMessageContaining("running node");
        }
        assertThat(directory.resolve("world.zip")).doesNotExist();
    }

    @Test
    void restoresIdentityAndRefusesToOverwrite() throws IOException {
        Path archive = createArchive();
        Path restored = directory.resolve("restored");
        restoreArchive(archive, restored);
        assertThat(restored.resolve("replicas/1.wal")).hasSameBinaryContentAs(directory.resolve("data/replicas/1.wal"));
        assertThatThrownBy(() -> DataDirectory.open(restored, 2)).hasMessageContaining("has nodeId=1");
        assertThatThrownBy(() -> restoreArchive(archive, restored)).hasMessageContaining("already exists");
        assertThatThrownBy(() -> Backup.create(restored, archive)).hasMessageContaining("already exists");
    }

    @Test
    void refusesDamagedArchiveAndLeavesNoDirectory() throws IOException {
        Path archive = createArchive();
        byte[] bytes = Files.readAllBytes(archive);
        bytes[bytes.length / 2] ^= 1;
        Files.write(archive, bytes);
        assertThatThrownBy(() -> restoreArchive(archive, directory.resolve("restored")))
                .hasMessageContaining("checksum");
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("data", "world.zip");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesDamagedFileName(int formatVersion) throws IOException {
        Path archive = createArchive();
        if (formatVersion == 1) {
            try (var zip = new ZipOutputStream(Files.newOutputStream(archive))) {
                zip.setComment("throng-backup 1");
                for (String name : List.of("node.json", "replicas/1.wal")) {
                    zip.putNextEntry(new ZipEntry(name));
                    Files.copy(directory.resolve("data").resolve(name), zip);
                }
            }
        }
        restoreArchive(archive, directory.resolve("intact"));

        byte[] bytes = Files.readAllBytes(archive);
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("1.wal")] ^= 1;
        Files.write(archive, bytes);
        assertThatThrownBy(() -> restoreArchive(archive, directory.resolve("restored")))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("file names");
        assertThat(directory.resolve("restored")).doesNotExist();
    }

    @Test
    void writesVersion1ForDirectoryOfEarlierRelease() throws IOException {
        Path released = Files.createDirectory(directory.resolve("released"));
        Files.writeString(released.resolve("node.json"), "{\"formatVersion\":1,\"nodeId\":1}");
        Backup.create(released, directory.resolve("released.zip"));
        try (var releasedZip = new ZipFile(directory.resolve("released.zip").toFile());
                var currentZip = new ZipFile(createArchive().toFile())) {
            assertThat(releasedZip.getComment()).isEqualTo("throng-backup 1");
            assertThat(currentZip.getComment()).startsWith("throng-backup 2");
        }
    }

    private Path createArchive() throws IOException {
        Path data = directory.resolve("data");
        DataDirectory.open(data, 1).close();
        var segment = new byte[10_000];
        new Random(1).nextBytes(segment);
        Files.write(Files.createDirectory(data.resolve("replicas")).resolve("1.wal"), segment);
        Path archive = directory.resolve("world.zip");
        assertThat(Backup.create(data, archive)).isEqualTo(1);
        return archive;
    }

    /** The plan has the archive's present hash, so only the archive's own checksums can reveal damage. */
    private static void restoreArchive(Path archive, Path target) throws IOException {
        var definition = new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "a", "h:1", "", "", 100)));
        Restore.restoreArchive(
                new RestorePlan(definition, 0, List.of(), List.of(RestorePlan.hashArchive(archive))),
                archive,
                target,
                Map.of());
    }
}
