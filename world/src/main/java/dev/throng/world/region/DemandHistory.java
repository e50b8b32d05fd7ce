package dev.throng.world.region;

import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** What a region remembers for merging: its peak demand, and the crowded areas that have merged into it. */
final class DemandHistory {
    private static final int MAX_MERGE_WINDOW_MS = 900_000;

    /** An all but empty area is given back after this long, whatever its merge window, unless a crowd is still near. */
    private static final int MAX_EMPTY_WINDOW_MS = 95_000;

    private static final int NEAR_DISTANCE = 20_000;

    private record Merge(Rectangle bounds, long timeNs) {}

    private final NodeContext context;
    private final PeakWindow peak = new PeakWindow(TimeUnit.SECONDS.toNanos(1));
    private final PeakWindow recentPeak = new PeakWindow(TimeUnit.SECONDS.toNanos(1));
    private final ArrayDeque<Merge> merges = new ArrayDeque<>();

    DemandHistory(NodeContext context) {
        this.context = context;
    }

    void record(int demand) {
        peak.record(context.getDemandTimeNs(), demand);
        recentPeak.record(context.getDemandTimeNs(), demand);
    }

    int getPeak(Area area) {
        int windowMs = area.mergeWindowMs();
        long recent = recentPeak.getPeak(
                context.getDemandTimeNs(), TimeUnit.MILLISECONDS.toNanos(Math.min(windowMs, MAX_EMPTY_WINDOW_MS)));
        long whole = peak.getPeak(context.getDemandTimeNs(), TimeUnit.MILLISECONDS.toNanos(windowMs));
        return (int) (recent < whole && isFragment(recent) && !isCrowdNear(area) ? recent : whole);
    }

    /** Adds the peak of a merged child. A fragment is left out, since it would extend the life of this region's own peak. */
    void addChildPeak(int childPeak, Area area) {
        if (!isFragment(childPeak)) {
            record(getPeak(area) + childPeak);
        }
    }

    void onMerged(Rectangle bounds) {
        removeExpiredMerges();
        if (Area.isCrowdLeaf(bounds)) {
            merges.add(new Merge(bounds, context.getDemandTimeNs()));
        }
    }

    /** Returns the merge window after a crowd on foot splits {@code bounds}: the longest, if that undoes a merge. */
    int chooseMergeWindowMs(Area area, Rectangle bounds) {
        removeExpiredMerges();
        // A region that has joined its parent's node stood idle for a merge window too.
        boolean joinedParent = area.isCutFromCrowd()
                && ShardIds.getPreferredNodeId(area.regionId()) != context.getNodeId()
                && context.getDirectory().findLeaderNodeId(area.parentId()) == context.getNodeId();
        return joinedParent || merges.stream().anyMatch(merge -> merge.bounds.intersects(bounds))
                ? MAX_MERGE_WINDOW_MS
                : area.mergeWindowMs();
    }

    private void removeExpiredMerges() {
        merges.removeIf(
                merge -> context.getDemandTimeNs() - merge.timeNs > TimeUnit.MILLISECONDS.toNanos(MAX_MERGE_WINDOW_MS));
    }

    private boolean isCrowdNear(Area area) {
        Rectangle near =
                area.findBounds().map(bounds -> bounds.expand(NEAR_DISTANCE)).orElse(null);
        return near != null
                && context.getDirectory().getShards().stream()
                        .filter(shard -> !isFragment(shard.avatarCount()))
                        .anyMatch(shard -> shard.coverage().stream()
                                .anyMatch(bounds -> Area.isCrowdLeaf(bounds) && bounds.intersects(near)));
    }

    private boolean isFragment(long demand) {
        return demand <= context.getCapacity() * Capacity.FRAGMENT;
    }
}
