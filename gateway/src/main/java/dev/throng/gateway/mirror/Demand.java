package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.node.GatewayRequest;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;

/** What one session thread's views have asked for. The thread fills it, and then gives it to the mirror's thread. */
final class Demand {
    final IntHashSet viewerCells = new IntHashSet();
    final IntHashSet regionIds = new IntHashSet();
    final Int2ObjectHashMap<LongHashSet> entityIdsByRegionId = new Int2ObjectHashMap<>();
    final IntHashSet historyRegionIds = new IntHashSet();
    final Int2ObjectHashMap<LongHashSet> nearbyAvatarIdsByTile = new Int2ObjectHashMap<>();
    final LongHashSet absentAvatarIds = new LongHashSet();
    final Map<Integer, StreamRequest.Fetch> fetchesByRegionId = new LinkedHashMap<>();
    final Set<GatewayRequest> requests = new LinkedHashSet<>();
}
