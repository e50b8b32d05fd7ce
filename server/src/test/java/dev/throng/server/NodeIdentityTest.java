package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.registry.DefinitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeIdentityTest {
    private static final long BOOT_NONCE = 77;
    private static final ClusterDefinition DEFINITION =
            new ClusterDefinition(42, List.of(new NodeDescriptor(1, BOOT_NONCE, "a", "h:1", "", "http://h:2", 100)));
    private static final String VERSION_1_DEFINITION = """
            {"formatVersion":1,"clusterId":42,"founders":[{"nodeId":1,"bootNonce":77,"failureDomain":"a",\
            "peerAddress":"h:1","clientAddress":"","adminAddress":"http://h:2","capacity":100}]}""";

    @TempDir
    Path directory;

    @Test
    void usesNoDefinitionWithFlippedBit() throws IOException {
        byte[] intact = DefinitionFormat.encode(DEFINITION);
        for (int bitIndex = 0; bitIndex < intact.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = intact.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
            assertThatThrownBy(() -> DefinitionFormat.decode("definition.json", damaged), "bitIndex=%d", bitIndex)
                    .isInstanceOf(DamagedFileException.class)
                    .hasMessageContaining("definition.json is damaged");
        }
    }

    @Test
    void remembersHashOfDamagedDefinition() throws IOException {
        storeDefinition(directory);
        Files.writeString(directory.resolve("definition.json"), "");

        DefinitionStore.State state = readState(directory);
        assertThat(state.definition()).isNull();
        assertThat(state.definitionHash()).isEqualTo(DefinitionFormat.computeHash(DEFINITION));
    }

    @Test
    void namesDamagedOrNewerIdentityFile() throws IOException {
        Files.writeString(directory.resolve("node.json"), "");
        assertThatThrownBy(() -> readState(directory)).hasMessageContaining("node.json is damaged");
        Files.write(directory.resolve("node.json"), ChecksummedJson.encode(Map.of("formatVersion", 3)));
        assertThatThrownBy(() -> readState(directory)).hasMessageContaining("node.json has formatVersion=3");
    }

    @Test
    void migratesVersion1UnlessItsFoundersAreDamaged() throws IOException {
        Files.writeString(directory.resolve("node.json"), "{\"formatVersion\":1,\"nodeId\":1}");
        Path file = Files.writeString(directory.resolve("definition.json"), VERSION_1_DEFINITION);
        var expected = new ClusterDefinition(DEFINITION.clusterId(), DEFINITION.founders(), List.of(), 0, 0, List.of());
        assertThat(readState(directory).definition()).isEqualTo(expected);
        assertThat(file).hasBinaryContent(DefinitionFormat.encode(expected));

        Files.writeString(file, VERSION_1_DEFINITION.replace("\"nodeId\":1", "\"nodeId\":3"));
        assertThat(readState(directory).definition()).isNull();
    }

    @Test
    void staysFounderAcrossRestartsUntilWorldIsComplete() throws IOException {
        for (long bootNonce : List.of(BOOT_NONCE, BOOT_NONCE + 1)) {
            try (DataDirectory data = DataDirectory.open(directory, 1)) {
                data.getIdentity().recordStart(bootNonce);
            }
        }
        storeDefinition(directory);
        assertThat(readState(directory).isFounding(DEFINITION)).isTrue();

        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            data.getIdentity().markComplete();
        }
        assertThat(readState(directory).isFounding(DEFINITION)).isFalse();
    }

    @Test
    void createsInitialShardsOnlyUntilTheyAreStored() throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            data.getIdentity().recordStart(BOOT_NONCE);
        }
        storeDefinition(directory);
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            assertThat(data.getIdentity().canCreateInitialShards(DEFINITION)).isTrue();
            data.getIdentity().markInitialShardsStored();
        }
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            assertThat(data.getIdentity().canCreateInitialShards(DEFINITION)).isFalse();
        }
    }

    @Test
    void givesUnstartedRestoreOfEarlierReleaseOneNewIdentity() throws IOException {
        storeDefinition(directory);
        // The identifier is pinned, since nodes of one restore may be started by different releases.
        ClusterDefinition expected = DEFINITION.createRestored(5_904_529_046_974_615L);

        // The second start follows a kill between the writes of the two files.
        for (int startIndex = 0; startIndex < 2; startIndex++) {
            markUnstartedRestore(directory, 1, DEFINITION.clusterId());
            assertThat(readState(directory).definition()).isEqualTo(expected);
        }
        assertThat(readState(directory).definition()).isEqualTo(expected);
        assertThat(readState(directory).definitionHash()).isEqualTo(DefinitionFormat.computeHash(expected));
    }

    /** Writes {@code node.json} as the {@code restore} of release 0.3.0 did. */
    static void markUnstartedRestore(Path dataDirectory, int nodeId, long clusterId) throws IOException {
        Files.write(
                dataDirectory.resolve("node.json"),
                ChecksummedJson.encode(Map.of("formatVersion", 2, "nodeId", nodeId, "restoredClusterId", clusterId)));
    }

    @Test
    void knowsCopyAcrossRestartsUntilItIsAccepted() throws IOException {
        Path original = directory.resolve("original");
        Path copy = directory.resolve("copy");
        storeDefinition(original);
        Object creationTime = Files.getAttribute(original.resolve("node.lock"), "creationTime");
        // File times advance in steps of a few milliseconds.
        await().until(() -> {
            FileUtils.deleteDirectory(copy.toFile());
            FileUtils.copyDirectory(original.toFile(), copy.toFile(), false);
            return !Files.getAttribute(copy.resolve("node.lock"), "creationTime")
                    .equals(creationTime);
        });
        Path renamed = Files.move(original, directory.resolve("renamed"));
        assertThat(List.of(isCopy(renamed), isCopy(copy), isCopy(copy))).containsExactly(false, true, true);

        try (DataDirectory data = DataDirectory.open(copy, 1)) {
            data.getIdentity().acceptCopy();
        }
        assertThat(isCopy(copy)).isFalse();
    }

    private static boolean isCopy(Path dataDirectory) throws IOException {
        try (DataDirectory data = DataDirectory.open(dataDirectory, 1)) {
            return data.getIdentity().isCopy();
        }
    }

    private static void storeDefinition(Path dataDirectory) throws IOException {
        try (DataDirectory data = DataDirectory.open(dataDirectory, 1)) {
            data.getIdentity().storeDefinition(DEFINITION);
        }
    }

    private static DefinitionStore.State readState(Path dataDirectory) throws IOException {
        try (DataDirectory data = DataDirectory.open(dataDirectory, 1)) {
            return data.getIdentity().getState();
        }
    }
}
