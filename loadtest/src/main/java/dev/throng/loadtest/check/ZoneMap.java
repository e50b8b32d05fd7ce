package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The availability zone of each node, as its status samples name it. */
final class ZoneMap {
    /** With fewer zones, the loss of one may stop regions. */
    private static final int MIN_ZONE_COUNT = 3;

    private final Map<Integer, String> zonesByNodeId = new HashMap<>();

    void learn(HistoryRecord.NodeZone node) {
        zonesByNodeId.put(node.nodeId(), node.zone());
    }

    /** Returns whether {@code nodeIds} lie in one zone, whose loss the cluster must survive. */
    boolean isWithinRedundantZone(Collection<Integer> nodeIds) {
        return Set.copyOf(zonesByNodeId.values()).size() >= MIN_ZONE_COUNT
                && zonesByNodeId.keySet().containsAll(nodeIds)
                && nodeIds.stream().map(zonesByNodeId::get).distinct().count() == 1;
    }

    /** Returns the number of zones whose nodes are all among {@code serverIds}. */
    long countCoveredZones(Collection<Integer> serverIds) {
        var zones = new HashSet<>(zonesByNodeId.values());
        zonesByNodeId.forEach((nodeId, zone) -> {
            if (!serverIds.contains(nodeId)) {
                zones.remove(zone);
            }
        });
        return zones.size();
    }

    boolean isEmpty() {
        return zonesByNodeId.isEmpty();
    }
}
