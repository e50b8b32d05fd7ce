package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.NodeDescriptor;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureDomainsTest {
    @Test
    void takesServersFromEachZoneInTurn() {
        assertThat(FailureDomains.interleaveDomains(createServers("aaabbc")))
                .extracting(NodeDescriptor::nodeId)
                .containsExactly(1, 4, 6, 2, 5, 3);
    }

    @Test
    void omitsOwnZoneOnlyIfTwoOtherDomainsRemain() {
        assertThat(listFailoverIds("aabbc")).containsExactly(3, 5, 4);
        assertThat(listFailoverIds("aaab")).containsExactly(2, 4, 3);
    }

    private static List<Integer> listFailoverIds(String zones) {
        List<NodeDescriptor> servers = createServers(zones);
        return FailureDomains.interleaveOtherDomains(servers, servers.getFirst()).stream()
                .map(NodeDescriptor::nodeId)
                .toList();
    }

    private static List<NodeDescriptor> createServers(String zones) {
        return IntStream.rangeClosed(1, zones.length())
                .mapToObj(nodeId -> new NodeDescriptor(
                        nodeId, 1, "domain" + nodeId, zones.substring(nodeId - 1, nodeId), "", "", "", 1))
                .toList();
    }
}
