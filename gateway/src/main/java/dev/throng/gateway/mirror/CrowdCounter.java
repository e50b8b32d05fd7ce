package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CrowdChanges;
import dev.throng.gateway.stream.CrowdCounts;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sums the subscribed regions' counts. While only one end of a handoff has been reported, the avatar is in neither region's count or in
 * both, so that end corrects the sum.
 */
final class CrowdCounter {
    /** Covers a failover. A departure to a region without a subscription counts for this long too. */
    private static final long HANDOFF_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private record HandoffKey(long avatarId, long departureVersion) {}

    private record KnownHandoff(HandoffKey key, CrowdChanges.Handoff firstEnd, long runningNs) {}

    private final CrowdCounts sum = new CrowdCounts();
    private final Int2ObjectHashMap<CrowdCounts> countsByRegionId = new Int2ObjectHashMap<>();

    // The handoffs of which an end has been reported within the timeout, oldest first, and their keys.
    private final ArrayDeque<KnownHandoff> knownHandoffs = new ArrayDeque<>();
    private final Set<HandoffKey> knownKeys = new HashSet<>();

    /** The known handoffs that correct the sum. */
    private final Map<HandoffKey, KnownHandoff> openHandoffs = new LinkedHashMap<>();

    /** {@code encodedChanges} is empty, or the encoding of {@link CrowdChanges}. {@code first} says that it starts an attempt. */
    void applyChanges(int regionId, byte[] encodedChanges, boolean first, long runningNs) {
        if (encodedChanges.length == 0) {
            return;
        }
        if (first) {
            removeRegion(regionId);
            // The other end of an older handoff can be in the counts without being repeated.
            openHandoffs
                    .values()
                    .removeIf(open -> open.firstEnd.otherRegionId() == regionId
                            && runningNs - open.runningNs > CrowdChanges.REPEATED_NS);
        }
        CrowdChanges changes = CrowdChanges.CODEC.decode(encodedChanges);
        CrowdCounts counts = countsByRegionId.computeIfAbsent(regionId, _ -> new CrowdCounts());
        CrowdCounts.decode(changes.counts(), (square, count) -> {
            int difference = count - counts.getCount(square);
            counts.addCount(square, difference);
            sum.addCount(square, difference);
        });
        changes.handoffs().forEach(end -> addEnd(end, first, runningNs));
    }

    void removeRegion(int regionId) {
        CrowdCounts counts = countsByRegionId.remove(regionId);
        if (counts != null) {
            sum.subtractAll(counts);
        }
    }

    /** Returns whether the handoff that starts at {@code departureVersion} is known, and no longer counted as in transit. */
    boolean hasArrived(long avatarId, long departureVersion) {
        var key = new HandoffKey(avatarId, departureVersion);
        KnownHandoff open = openHandoffs.get(key);
        return open == null ? knownKeys.contains(key) : open.firstEnd.arrival();
    }

    CrowdCounts copyCounts(long runningNs) {
        while (!knownHandoffs.isEmpty() && runningNs - knownHandoffs.element().runningNs > HANDOFF_TIMEOUT_NS) {
            HandoffKey key = knownHandoffs.remove().key;
            knownKeys.remove(key);
            openHandoffs.remove(key);
        }
        var counts = new CrowdCounts(sum);
        openHandoffs.values().stream()
                .map(KnownHandoff::firstEnd)
                .filter(end -> end.square() != CrowdChanges.NO_SQUARE)
                .sorted(Comparator.comparing(CrowdChanges.Handoff::arrival))
                .forEach(end ->
                        counts.addCount(end.square(), end.arrival() ? -Math.min(1, counts.getCount(end.square())) : 1));
        return counts;
    }

    private void addEnd(CrowdChanges.Handoff end, boolean retained, long runningNs) {
        var key = new HandoffKey(end.avatarId(), end.departureVersion());
        if (knownKeys.add(key)) {
            var handoff = new KnownHandoff(key, end, runningNs);
            knownHandoffs.add(handoff);
            // The departure before a retained arrival can be older than what its source repeats.
            if (!end.arrival() || (!retained && countsByRegionId.containsKey(end.otherRegionId()))) {
                openHandoffs.put(key, handoff);
            }
        } else {
            openHandoffs.computeIfPresent(key, (_, open) -> open.firstEnd.arrival() == end.arrival() ? open : null);
        }
    }
}
