package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.backup.RestorePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestorePlannerTest {
    private static final ClusterDefinition DEFINITION =
            new ClusterDefinition(42, List.of(createNode(1, 1).descriptor()));

    @TempDir
    Path directory;

    private int archiveCount;

    @Test
    void givesAllNodesOneNewIdentityForEachPlan() throws IOException {
        List<Path> archives = createArchives();
        Path planFile = directory.resolve("plan.json");
        RestorePlanner.createPlan(archives, 0, true).write(planFile);
        RestorePlan plan = RestorePlan.read(planFile);

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            Path restored = directory.resolve("restored-" + nodeId);
            Restore.restoreArchive(plan, archives.get(nodeId - 1), restored, Map.of());
            try (DataDirectory data = DataDirectory.open(restored, nodeId)) {
                assertThat(data.getIdentity().getState().definition()).isEqualTo(plan.definition());
                assertThat(data.getIdentity().isCopy()).isFalse();
            }
        }
        assertThat(plan.definition().ancestorIds()).containsExactly(42L);
        assertThat(RestorePlanner.createPlan(archives, 0, true).definition().clusterId())
                .isNotIn(42L, plan.definition().clusterId());
        Path other = createArchive(1, DEFINITION, 2, 2, 2);
        assertThatThrownBy(() -> Restore.restoreArchive(plan, other, directory.resolve("other"), Map.of()))
                .hasMessageContaining("none of the plan's");
    }

    @Test
    void refusesArchivesThatDoNotBelongTogether() throws IOException {
        List<Path> archives = createArchives();
        List<Path> mixed = List.of(archives.get(0), archives.get(1), createArchive(3, DEFINITION, 2, 2, 2));

        assertRefused(mixed, 0, "different backups");
        assertThat(RestorePlanner.createPlan(mixed, 0, false).archiveHashes()).hasSize(3);
        assertRefused(
                List.of(archives.get(0), archives.get(1), createArchive(3, DEFINITION.createRestored(43), 1, 1, 1)),
                0,
                "different worlds");
        assertRefused(List.of(archives.get(0), archives.get(1), archives.get(1)), 0, "both hold nodeId=2");
        assertRefused(archives.subList(0, 1), 0, "throng plan-restore");
        assertRefused(archives, 7, "needs one online backup");
    }

    @Test
    void acceptsNodeThatWasDownWhileOthersRestarted() throws IOException {
        List<Path> archives = List.of(
                createArchive(1, DEFINITION, 1, 1, 1),
                createArchive(2, DEFINITION, 1, 2, 2),
                createArchive(3, DEFINITION, 1, 2, 2));

        assertThat(RestorePlanner.createPlan(archives, 0, true).archiveHashes()).hasSize(3);
    }

    @Test
    void acceptsNodeThatMissedFirstStartOfEarlierReleasesRestore() throws IOException {
        Path dataDirectory = createDataDirectory(1, DEFINITION, 1, 1, 1);
        NodeIdentityTest.markUnstartedRestore(dataDirectory, 1, DEFINITION.clusterId());
        Path late = createArchive(dataDirectory);
        ClusterDefinition started = DEFINITION.createRestored(43);
        List<Path> archives = List.of(late, createArchive(2, started, 1, 2, 2), createArchive(3, started, 1, 2, 2));

        assertThat(RestorePlanner.createPlan(archives, 0, true).definition().ancestorIds())
                .containsExactly(42L, 43L);
        assertRefused(
                List.of(late, createArchive(2, started, 3, 4, 4), createArchive(3, started, 3, 4, 4)),
                0,
                "different backups");
        assertRefused(
                List.of(late, createArchive(2, DEFINITION, 1, 1, 1), createArchive(3, DEFINITION, 1, 1, 1)),
                0,
                "different worlds");
    }

    private static void assertRefused(List<Path> archives, int nodeCount, String expectedText) {
        assertThatThrownBy(() -> RestorePlanner.createPlan(archives, nodeCount, true))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining(expectedText);
    }

    private List<Path> createArchives() throws IOException {
        return List.of(
                createArchive(1, DEFINITION, 1, 1, 1),
                createArchive(2, DEFINITION, 1, 1, 1),
                createArchive(3, DEFINITION, 1, 1, 1));
    }

    private Path createArchive(int nodeId, ClusterDefinition definition, long... bootNonces) throws IOException {
        return createArchive(createDataDirectory(nodeId, definition, bootNonces));
    }

    /** {@code bootNonces} are the last runs of nodes 1 to 3, as this node knew them. */
    private Path createDataDirectory(int nodeId, ClusterDefinition definition, long... bootNonces) throws IOException {
        Path dataDirectory = directory.resolve("data-" + ++archiveCount);
        try (DataDirectory data = DataDirectory.open(dataDirectory, nodeId)) {
            data.getIdentity().storeDefinition(definition);
        }
        new PeerStore(dataDirectory, nodeId)
                .storeNodes(IntStream.range(0, bootNonces.length)
                        .mapToObj(index -> createNode(index + 1, bootNonces[index]))
                        .toList());
        return dataDirectory;
    }

    private Path createArchive(Path dataDirectory) throws IOException {
        Path archive = directory.resolve(dataDirectory.getFileName() + ".zip");
        var _ = Backup.create(dataDirectory, archive);
        return archive;
    }

    private static Advertisement.Node createNode(int nodeId, long bootNonce) {
        return new Advertisement.Node(new NodeDescriptor(nodeId, bootNonce, "a", "h:1", "", "", 100), 1, false, 0, 0);
    }
}
