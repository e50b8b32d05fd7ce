package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
    /** Node n + 5 shares the failure domain of node n. */
    private final SimulatedCluster cluster = new SimulatedCluster(1, 10, 5, ReplicationLimits.SMALL);

    private final int shardId = cluster.createShard(1, true);

    @Test
    void replacesTwoDeadVotersWithinTheirFailureDomains() {
        cluster.getNode(1).killProcess();
        cluster.getNode(3).killProcess();
        cluster.runFor(19_000);
        assertThat(listVoterIds()).containsExactly(1, 2, 3, 4, 5);
        cluster.waitForProgress(shardId, 3000);
        assertThat(listVoterIds()).containsExactlyInAnyOrder(6, 2, 8, 4, 5);
    }

    @Test
    void replacesResponsiveVoterWhoseDiskHangs() {
        long hangNs = 3_600_000 * SimulatedCluster.MS;
        cluster.getNode(3).disk.setLatency(hangNs, hangNs);
        cluster.runFor(22_000);
        assertThat(listVoterIds()).containsExactlyInAnyOrder(1, 2, 8, 4, 5);
    }

    @Test
    void deletesReplicaThatMissedItsRemoval() {
        SimulatedNode node = cluster.getNode(3);
        node.killProcess();
        cluster.runFor(22_000);
        node.startProcess();
        cluster.runFor(1000);
        assertThat(node.machines.get(shardId).closed).isTrue();
        assertThat(node.disk.listCheckpoints()).isEmpty();
    }

    @Test
    void swapsPreferredLeaderIntoMembership() {
        moveLeadership(8);
        assertThat(listVoterIds()).containsExactlyInAnyOrder(1, 2, 8, 4, 5);
    }

    @Test
    void movesLeadershipWithinLeadersFailureDomainAndBack() {
        moveLeadership(6);
        assertThat(listVoterIds()).containsExactlyInAnyOrder(6, 2, 3, 4, 5);
        moveLeadership(1);
        assertThat(listVoterIds()).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
    }

    @Test
    void refusesDefinitionWithoutFiveDistinctMembers() {
        var member = new ShardDefinition.Member(1, 1);
        var definition = new ShardDefinition(7, Collections.nCopies(5, member));
        assertThatThrownBy(() -> cluster.getNode(1).host.createShard(definition))
                .hasMessageContaining("needs 5 distinct members");
    }

    private void moveLeadership(int nodeId) {
        cluster.getLeaderMachine(shardId).replica.setPreferredLeader(nodeId);
        cluster.runFor(1000);
        assertThat(cluster.findLeader(shardId).nodeId).isEqualTo(nodeId);
        assertThat(cluster.sumCounter("raftReplicas")).isEqualTo(5);
    }

    private List<Integer> listVoterIds() {
        return cluster.getLeaderMachine(shardId).replica.getMemberNodeIds();
    }
}
