package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.replication.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A symbolic link to itself fails every read and every {@code stat}, as a failing disk does, but a rename can replace it. */
class UnreadableFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"node.json", "definition.json"})
    void nodeDoesNotStartWithoutItsIdentity(String name) throws IOException {
        DataDirectory.open(directory, 1).close();

        assertStopsAndKeepsFile(directory.resolve(name), () -> DataDirectory.open(directory, 1));
    }

    @Test
    void peersAreNotTakenForUnknown() throws IOException {
        assertStopsAndKeepsFile(directory.resolve(DataDirectory.PEERS_FILE), () -> new PeerStore(directory, 1));
    }

    @Test
    void replicasAreNotTakenForAbsent() throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            assertStopsAndKeepsFile(DataDirectory.getReplicaDirectory(directory), data.getIdentity()::getState);
        }
    }

    @Test
    void decommissioningIsNotForgotten() throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            assertStopsAndKeepsFile(directory.resolve("decommission"), data::isDecommissioning);
        }
    }

    @Test
    void rulesJarIsNotReplacedByCopyOfPeer() throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            var archive = new RulesArchive(data, (_, _) -> new byte[1]);

            assertStopsAndKeepsFile(data.getRulesJar(7), () -> archive.getRules(7));
        }
    }

    @Test
    void backupDoesNotReplaceArchive() throws IOException {
        DataDirectory.open(directory.resolve("data"), 1).close();
        Path archive = directory.resolve("world.zip");

        assertStopsAndKeepsFile(archive, () -> Backup.create(directory.resolve("data"), archive));
    }

    private static void assertStopsAndKeepsFile(Path file, ThrowableAssert.ThrowingCallable reader) throws IOException {
        Files.deleteIfExists(file);
        Files.createSymbolicLink(file, file.getFileName());

        assertThatThrownBy(reader).isInstanceOf(StorageException.class).hasMessageContaining(file.toString());

        assertThat(file).isSymbolicLink();
    }
}
