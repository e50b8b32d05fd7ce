package dev.throng.gateway;

import dev.throng.protocol.node.NodeDescriptor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Assigns the {@link GroupRendezvous} of each group to three live gateways, so that two failures interrupt none. */
final class RendezvousHosts {
    private static final int HOST_COUNT = 3;

    private final int[] gatewayIds;
    private final int[] domainIndices;
    private final long[] weights;

    RendezvousHosts(List<NodeDescriptor> gateways) {
        Map<String, Integer> indicesByDomain = new HashMap<>();
        gatewayIds = gateways.stream().mapToInt(NodeDescriptor::nodeId).toArray();
        // Hosts in distinct zones are in distinct failure domains too.
        boolean zoned = gateways.stream().allMatch(NodeDescriptor::hasZone)
                && gateways.stream().map(NodeDescriptor::zone).distinct().count() >= HOST_COUNT;
        domainIndices = gateways.stream()
                .map(gateway -> zoned ? gateway.zone() : gateway.failureDomain())
                .mapToInt(domain -> indicesByDomain.computeIfAbsent(domain, _ -> indicesByDomain.size()))
                .toArray();
        weights = new long[gatewayIds.length];
    }

    /** Returns the gateways with the greatest weights for the group, at most one of each failure domain, or of each zone if there are three. */
    int[] selectHostIds(long groupId) {
        Arrays.setAll(weights, index -> RendezvousHash.computeWeight(groupId, gatewayIds[index]));
        int[] hostIds = new int[HOST_COUNT];
        for (int count = 0; count < HOST_COUNT; count++) {
            int bestIndex = -1;
            long maxWeight = Long.MIN_VALUE;
            for (int index = 0; index < weights.length; index++) {
                if (weights[index] > maxWeight) {
                    maxWeight = weights[index];
                    bestIndex = index;
                }
            }
            if (bestIndex < 0) {
                return Arrays.copyOf(hostIds, count);
            }
            hostIds[count] = gatewayIds[bestIndex];
            for (int index = 0; index < weights.length; index++) {
                if (domainIndices[index] == domainIndices[bestIndex]) {
                    weights[index] = Long.MIN_VALUE;
                }
            }
        }
        return hostIds;
    }
}
