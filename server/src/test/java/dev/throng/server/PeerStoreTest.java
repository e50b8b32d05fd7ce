package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerStoreTest {
    @TempDir
    Path directory;

    @Test
    void keepsAddressesAndRemovalsUntilTheirNodeAdvertisesItself() throws IOException {
        Advertisement.Node moved = createNode(2, "new", 5, NodeState.ACTIVE);
        Advertisement.Node removed = createNode(3, "old", 7, NodeState.DECOMMISSIONED);
        storeNodes(createNode(1, "own", 1, NodeState.ACTIVE), moved, removed);
        // After a restart, the directory has the founders of the definition.
        storeNodes(createNode(2, "old", 0, NodeState.ACTIVE), createNode(3, "old", 0, NodeState.ACTIVE));
        assertThat(new PeerStore(directory, 1).listPeers())
                .containsExactly(
                        new PeerStore.Peer(moved.descriptor(), 0, 0), new PeerStore.Peer(removed.descriptor(), 7, 0));

        Advertisement.Node reused = createNode(3, "new", 1008, NodeState.ACTIVE);
        storeNodes(reused);
        storeNodes(reused.withSequence(1009));
        assertThat(new PeerStore(directory, 1).listPeers()).endsWith(new PeerStore.Peer(reused.descriptor(), 0, 1008));
    }

    @Test
    void replacesDamagedFile() throws IOException {
        Files.writeString(directory.resolve(DataDirectory.PEERS_FILE), "{");
        storeNodes(createNode(2, "host", 0, NodeState.ACTIVE));
        assertThat(new PeerStore(directory, 1).listPeers()).hasSize(1);
    }

    @Test
    void keepsBootNoncesOfLastRunThatHeardPeer() throws IOException {
        storeNodes(createRun(1, 100, 1), createRun(2, 200, 0));
        assertThat(new PeerStore(directory, 1).getBootNonces()).isEmpty();
        storeNodes(createRun(1, 101, 1), createRun(2, 201, 1));
        storeNodes(createRun(1, 102, 1), createRun(2, 200, 0));
        assertThat(new PeerStore(directory, 1).getBootNonces()).isEqualTo(Map.of(1, 101L, 2, 201L));
        storeNodes(createRun(1, 103, 1), createRun(2, 203, 1));
        assertThat(new PeerStore(directory, 1).getBootNonces()).isEqualTo(Map.of(1, 103L, 2, 203L));
    }

    private static Advertisement.Node createRun(int nodeId, long bootNonce, long sequence) {
        var descriptor = new NodeDescriptor(nodeId, bootNonce, "domain", "host:1", "", "", 100);
        return new Advertisement.Node(descriptor, sequence, NodeState.ACTIVE, 0, 0, 0, 0, 0, 0, 100, false);
    }

    private void storeNodes(Advertisement.Node... nodes) throws IOException {
        new PeerStore(directory, 1).storeNodes(List.of(nodes));
    }

    private static Advertisement.Node createNode(int nodeId, String host, long sequence, NodeState state) {
        var descriptor = new NodeDescriptor(nodeId, 1, "domain", host + ":1", "", "", 100);
        return new Advertisement.Node(descriptor, sequence, state, 0, 0, 0, 0, 0, 0, 100, false);
    }
}
