package dev.throng.gateway;

import dev.throng.protocol.node.NodeDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Orders servers so that a prefix of them shares as few failures as possible. */
final class FailureDomains {
    /** With the server itself, two further domains outlast any two failures. */
    private static final int MIN_DOMAIN_COUNT = 2;

    private record RankedServer(int rank, NodeDescriptor server) {}

    private FailureDomains() {}

    /**
     * Returns the {@code servers} outside the failure domain of {@code self}, in the order of {@link #interleaveDomains}. Those in its
     * zone are omitted too, if the others span two failure domains.
     */
    static List<NodeDescriptor> interleaveOtherDomains(List<NodeDescriptor> servers, NodeDescriptor self) {
        List<NodeDescriptor> inOtherDomains = servers.stream()
                .filter(server -> !server.failureDomain().equals(self.failureDomain()))
                .toList();
        List<NodeDescriptor> inOtherZones = inOtherDomains.stream()
                .filter(server -> !self.hasZone() || !server.zone().equals(self.zone()))
                .toList();
        long domainCount = inOtherZones.stream()
                .map(NodeDescriptor::failureDomain)
                .distinct()
                .count();
        return interleaveDomains(domainCount >= MIN_DOMAIN_COUNT ? inOtherZones : inOtherDomains);
    }

    /** Returns the first of {@code servers} in each failure domain, from each zone in turn, and then the others. */
    static List<NodeDescriptor> interleaveDomains(List<NodeDescriptor> servers) {
        Set<String> domains = new HashSet<>();
        Map<String, Integer> countsByZone = new HashMap<>();
        List<RankedServer> ranked = new ArrayList<>();
        for (NodeDescriptor server : servers) {
            boolean firstOfDomain = domains.add(server.failureDomain());
            ranked.add(new RankedServer(
                    firstOfDomain ? countsByZone.merge(server.zone(), 1, Integer::sum) : Integer.MAX_VALUE, server));
        }
        return ranked.stream()
                .sorted(Comparator.comparingInt(RankedServer::rank))
                .map(RankedServer::server)
                .toList();
    }
}
