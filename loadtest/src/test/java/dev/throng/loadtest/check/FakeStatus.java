package dev.throng.loadtest.check;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A healthy node's status, which a test can doctor. Node 1 leads the whole world. */
final class FakeStatus {
    final int nodeId;
    final Map<String, Long> counters = new HashMap<>();
    final List<WorldStatus.TreeChange> changes = new ArrayList<>();
    List<Rectangle> area;
    int regionId;
    int capacity = 100;
    boolean draining;
    long bootNonce = 1;
    String zone = NodeDescriptor.NO_ZONE;
    List<Integer> memberNodeIds = List.of();
    long skewMicros = 300;

    FakeStatus(int nodeId) {
        this.nodeId = nodeId;
        regionId = ShardIds.of(nodeId, 1);
        area = nodeId == 1 ? List.of(Rectangle.WORLD) : List.of();
    }

    WorldStatus toWorldStatus() {
        var node = new NodeDescriptor(nodeId, bootNonce, "domain", zone, "peer", "client", "admin", capacity);
        var region = new WorldStatus.ShardStatus(
                regionId, false, List.of(), area, List.of(), 0, 0, memberNodeIds, memberNodeIds);
        return new WorldStatus(
                node, true, draining, 0, List.of(region), counters, 2_000, skewMicros, changes, List.of());
    }
}
