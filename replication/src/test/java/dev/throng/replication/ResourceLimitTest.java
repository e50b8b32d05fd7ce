package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResourceLimitTest {
    @Test
    void idleShardsWriteNothingAndShareOneBatchPerNodePair() {
        var cluster = new SimulatedCluster(1, 5);
        IntStream.range(0, 20).forEach(index -> cluster.createShard(1 + index % 5, false));
        cluster.runFor(1000);
        long syncCount = cluster.sumCounter("walSyncs");
        long batchCount = cluster.sumCounter("raftSentBatches");
        long sentBytes = cluster.sumCounter("raftSentBytes");
        cluster.runFor(1000);

        int expectedBatchCount = 5 * 4 * 20;
        assertThat(cluster.sumCounter("walSyncs")).isEqualTo(syncCount);
        assertThat(cluster.sumCounter("raftSentBatches") - batchCount).isEqualTo(expectedBatchCount);
        assertThat(cluster.sumCounter("raftSentBytes") - sentBytes).isLessThan(128L * expectedBatchCount);
    }

    @Test
    void boundsDiskAndMemoryDespiteIdleShardAndDeadFollower() {
        var cluster = new SimulatedCluster(1, 5);
        cluster.entryPaddingBytes = 4000;
        cluster.createShard(1, false);
        cluster.createShard(2, true);
        cluster.getNode(5).killProcess();
        SimulatedNode leader = cluster.getNode(2);
        for (int second = 0; second < 200; second++) {
            cluster.runFor(1000);
            assertThat(leader.disk.getUsedBytes()).isLessThan(10L * cluster.limits.segmentBytes());
            assertThat(leader.getCounter("raftLogBytes")).isLessThan(9L * cluster.limits.retainedLogBytes());
        }
        assertThat(leader.getCounter("walWrittenBytes")).isGreaterThan(50L * cluster.limits.segmentBytes());
    }

    @Test
    void rebuildsFullRegionWhileItCommitsEveryTick() {
        var cluster = new SimulatedCluster(1, 5, 5, ReplicationLimits.DEFAULT);
        cluster.entryPaddingBytes = 60_000;
        cluster.snapshotChunkCount = 5000;
        int shardId = cluster.createShard(1, true);
        cluster.runFor(3000);
        SimulatedNode node = cluster.getNode(3);
        node.killProcess();
        node.disk.wipe();
        node.startProcess();
        int entryCount = cluster.ledger.getEntryCount(shardId);
        cluster.runFor(300);
        assertThat(cluster.ledger.getEntryCount(shardId) - entryCount).isGreaterThanOrEqualTo(5);
        assertThat(cluster.isHealthy(shardId)).isTrue();
        assertThat(node.machines.get(shardId).entryCount).isGreaterThan(entryCount);
    }

    @Test
    void refusesOversizedEntry() {
        var cluster = new SimulatedCluster(1, 5);
        Replica replica = cluster.getLeaderMachine(cluster.createShard(1, false)).replica;
        assertThatThrownBy(() -> replica.propose(new byte[Replica.MAX_ENTRY_BYTES + 1]))
                .hasMessageContaining("exceeds maxEntryBytes");
    }

    @Test
    void dropsMalformedBatches() {
        var cluster = new SimulatedCluster(1, 5);
        int shardId = cluster.createShard(1, true);
        List<byte[]> batches = List.of(new byte[0], new byte[] {9}, new byte[] {1, 99}, new byte[] {1, 2, 2});
        batches.forEach(batch -> cluster.getNode(1).receiveMessage(2, batch));
        assertThat(cluster.sumCounter("raftMalformedBatches")).isEqualTo(batches.size());
        cluster.waitForProgress(shardId, 200);
    }
}
