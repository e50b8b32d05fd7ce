package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 2 is paused and replaced, and then resumes. Both of its processes have counted. */
class DuplicateProcessTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
    private final int shardId = cluster.createShard(4, true);
    private final SimulatedNode original = cluster.getNode(2);

    @BeforeEach
    void replacePausedProcess() {
        original.paused = true;
        var replacement = new SimulatedNode(cluster, 2);
        replacement.disk.restoreFrom(original.disk);
        cluster.nodes.set(1, replacement);
        replacement.startProcess();
        cluster.runFor(1000);
        cluster.waitForProgress(shardId, 1000);
    }

    @Test
    void supersededProcessCompletesNoElectionQuorum() {
        for (int nodeId : List.of(1, 3)) {
            cluster.routeMessages(nodeId, original);
            for (int otherNodeId : List.of(4, 5)) {
                cluster.setLinkBlocked(nodeId, otherNodeId, true);
                cluster.setLinkBlocked(otherNodeId, nodeId, true);
            }
        }
        int entryCount = cluster.ledger.getEntryCount(shardId);

        original.resumeProcess();
        cluster.runFor(4000);

        assertThat(cluster.findLeader(shardId).nodeId).isEqualTo(4);
        assertThat(cluster.ledger.getEntryCount(shardId)).isGreaterThan(entryCount + 50);
    }

    @Test
    void supersededProcessCompletesNoCommitQuorum() {
        cluster.routeMessages(4, original);
        cluster.setIsolated(1, true);
        cluster.setIsolated(3, true);
        cluster.runFor(10);
        int entryCount = cluster.ledger.getEntryCount(shardId);

        original.resumeProcess();
        cluster.runFor(150);

        assertThat(cluster.ledger.getEntryCount(shardId)).isEqualTo(entryCount);
    }

    @Test
    void supersededProcessRejoinsAfterTheOtherExits() {
        cluster.getNode(2).killProcess();
        cluster.nodes.set(1, original);
        original.resumeProcess();
        cluster.runFor(1000);
        cluster.getNode(4).killProcess();
        cluster.getNode(5).killProcess();
        int entryCount = cluster.ledger.getEntryCount(shardId);

        cluster.runFor(1000);

        assertThat(cluster.ledger.getEntryCount(shardId)).isGreaterThan(entryCount + 10);
    }
}
