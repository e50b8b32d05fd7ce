package dev.throng.world.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.ShardDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacementTest {
    @Test
    void equalDomainsGiveEachNodeFourLeaders() {
        assertThat(countFollowedNodes(20, 20, 20, 20, 20, 20)).containsOnly(4);
        assertThat(countFollowedNodes(1, 1, 1, 1, 1, 1, 1)).containsOnly(4);
    }

    /** The 110 nodes must follow 480 others, so 5 is the least possible maximum. */
    @Test
    void smallerDomainSharesItsLeadersEvenly() {
        assertThat(countFollowedNodes(120, 120, 120, 120, 110)).allMatch(count -> count <= 5);
    }

    @Test
    void domainsOfManySizesStayWithinTwiceTheMean() {
        assertThat(countFollowedNodes(120, 97, 83, 110, 64, 101, 7)).allMatch(count -> count <= 8);
    }

    @ParameterizedTest
    @CsvSource({"2, 2, 1, 4", "20, 20, 20, 4", "30, 20, 10, 8"})
    void keepsTwoReplicasPerZoneAndSpreadsThem(int firstSize, int secondSize, int thirdSize, int maxFollowedCount) {
        List<NodeDescriptor> nodes = createZones(firstSize, secondSize, thirdSize);
        var placement = new ReplicaPlacement(nodes);
        var followedCounts = new int[nodes.size()];
        for (NodeDescriptor node : nodes) {
            List<ShardDefinition.Member> members = placement.chooseMembers(node.nodeId());
            assertThat(countByZone(nodes, members)).containsExactlyInAnyOrder(2L, 2L, 1L);
            members.stream().skip(1).forEach(member -> followedCounts[member.nodeId() - 1]++);
        }
        assertThat(Arrays.stream(followedCounts).max().orElseThrow()).isLessThanOrEqualTo(maxFollowedCount);
    }

    @Test
    void exceedsZoneLimitOnlyForTheFifthReplicaInTwoZones() {
        List<NodeDescriptor> nodes = createZones(9, 3);
        assertThat(countByZone(nodes, new ReplicaPlacement(nodes).chooseMembers(1)))
                .containsExactlyInAnyOrder(3L, 2L);
    }

    private static List<NodeDescriptor> createZones(int... zoneSizes) {
        List<NodeDescriptor> nodes = new ArrayList<>();
        for (int zoneIndex = 0; zoneIndex < zoneSizes.length; zoneIndex++) {
            for (int rank = 0; rank < zoneSizes[zoneIndex]; rank++) {
                int nodeId = nodes.size() + 1;
                nodes.add(new NodeDescriptor(nodeId, 1, "domain" + nodeId, "zone" + zoneIndex, "", "", "", 1));
            }
        }
        return nodes;
    }

    private static Collection<Long> countByZone(List<NodeDescriptor> nodes, List<ShardDefinition.Member> members) {
        return members.stream()
                .collect(Collectors.groupingBy(
                        member -> nodes.get(member.nodeId() - 1).zone(), Collectors.counting()))
                .values();
    }

    private static List<Integer> countFollowedNodes(int... domainSizes) {
        List<NodeDescriptor> nodes = new ArrayList<>();
        for (int domainIndex = 0; domainIndex < domainSizes.length; domainIndex++) {
            for (int rank = 0; rank < domainSizes[domainIndex]; rank++) {
                nodes.add(new NodeDescriptor(nodes.size() + 1, 1, "domain" + domainIndex, "", "", "", 1));
            }
        }
        var placement = new ReplicaPlacement(nodes);
        var counts = new int[nodes.size()];
        for (NodeDescriptor node : nodes) {
            List<ShardDefinition.Member> members = placement.chooseMembers(node.nodeId());
            assertThat(members.getFirst().nodeId()).isEqualTo(node.nodeId());
            assertThat(members)
                    .map(member -> nodes.get(member.nodeId() - 1).failureDomain())
                    .hasSize(5)
                    .doesNotHaveDuplicates();
            members.stream().skip(1).forEach(member -> counts[member.nodeId() - 1]++);
        }
        return Arrays.stream(counts).boxed().toList();
    }
}
