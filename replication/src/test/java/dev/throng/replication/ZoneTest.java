package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard starts on nodes 1 to 5. A layout is a string with the zone of each node. */
class ZoneTest {
    private SimulatedCluster cluster;
    private int shardId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void replacesVoterWithoutThreeOfSixInOneZone(long seed) {
        startCluster(seed, "aabbcabcab");
        cluster.getNode(2).killProcess();
        runWithinLimit(25_000);
        assertThat(formatVoterZones()).isEqualTo("abbcc");
        cluster.waitForProgress(shardId, 1000);
    }

    @Test
    void replacesVoterWithinItsZoneIfNoOtherHasRoom() {
        startCluster(1, "aabbcab");
        cluster.getNode(2).killProcess();
        cluster.runFor(25_000);
        assertThat(getReplica().getMemberNodeIds()).containsExactlyInAnyOrder(1, 3, 4, 5, 6);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void regainsFourthReplicaWhileZoneIsAwayAndFifthAtItsReturn(long seed) {
        startCluster(seed, "abbccaabb");
        List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).killProcess());
        runWithinLimit(60_000);
        assertThat(formatVoterZones()).isEqualTo("aabbc");
        assertThat(getReplica().getHealthyNodeIds()).hasSize(4);

        List.of(4, 5).forEach(nodeId -> cluster.getNode(nodeId).startProcess());
        cluster.waitForProgress(shardId, 5000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void movesLeadershipIntoFullZoneWithinLimit(long seed) {
        startCluster(seed, "aabbcbc");
        getReplica().setPreferredLeader(6);
        runWithinLimit(5000);
        assertThat(cluster.findLeader(shardId).nodeId).isEqualTo(6);
        cluster.waitForProgress(shardId, 1000);
    }

    @Test
    void repairsPlacementAfterNodesGainZones() {
        cluster = new SimulatedCluster(1, 9);
        shardId = cluster.createShard(1, true);
        for (SimulatedNode node : cluster.nodes) {
            restartInZone(node, "aaaaabbcc".charAt(node.nodeId - 1));
            cluster.runFor(1000);
        }
        cluster.runFor(10_000);
        runWithinLimit(1000);
        cluster.waitForProgress(shardId, 1000);
    }

    @Test
    void keepsFiveReplicasInTwoZones() {
        startCluster(1, "aaabbab");
        cluster.getNode(2).killProcess();
        cluster.runFor(25_000);
        cluster.waitForProgress(shardId, 1000);
        assertThat(getReplica().getHealthyNodeIds()).hasSize(5);
    }

    private void startCluster(long seed, String layout) {
        cluster = new SimulatedCluster(seed, layout.length());
        cluster.nodes.forEach(node -> restartInZone(node, layout.charAt(node.nodeId - 1)));
        cluster.runFor(1000);
        shardId = cluster.createShard(1, true);
    }

    private static void restartInZone(SimulatedNode node, char zone) {
        node.killProcess();
        node.zone = String.valueOf(zone);
        node.startProcess();
    }

    private void runWithinLimit(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            cluster.runFor(1);
            if (cluster.findLeader(shardId) != null) {
                assertThat(formatVoterZones()).doesNotContain("aaa", "bbb", "ccc");
            }
        }
    }

    private String formatVoterZones() {
        return getReplica().getMemberNodeIds().stream()
                .map(nodeId -> cluster.getNode(nodeId).zone)
                .sorted()
                .collect(Collectors.joining());
    }

    private Replica getReplica() {
        return cluster.getLeaderMachine(shardId).replica;
    }
}
