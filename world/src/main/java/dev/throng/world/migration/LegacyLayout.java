package dev.throng.world.migration;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.partition.Cut;
import dev.throng.world.partition.TreeLeaf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The pre-split from which the regions of formats 2 to 5 start if they have no snapshot. */
final class LegacyLayout {
    private final List<Integer> regionIds;
    private final Map<Integer, List<TreeLeaf>> leavesByRegionId = new HashMap<>();
    private final Map<Integer, LegacyArea.Stored> areaByRegionId = new HashMap<>();

    LegacyLayout(ClusterDefinition cluster) {
        regionIds = cluster.listInitialRegionIds();
        assignLeaves(0, Math.max(1, regionIds.size() / 2), 0, TreeLeaf.ROOT);
    }

    List<TreeLeaf> listLeaves(int regionId) {
        return leavesByRegionId.getOrDefault(regionId, List.of());
    }

    LegacyArea.Stored getArea(int regionId) {
        return areaByRegionId.getOrDefault(regionId, new LegacyArea.Stored(regionId, 0, List.of(), 0));
    }

    private void assignLeaves(int firstIndex, int endIndex, int parentId, TreeLeaf subtree) {
        int regionId = regionIds.get(firstIndex);
        List<LegacyArea.Part> parts = new ArrayList<>();
        TreeLeaf leaf = subtree;
        for (int count = endIndex - firstIndex; count > 1; count /= 2) {
            Rectangle kept = leaf.getBounds();
            int keptCount = count / 2;
            boolean alongX = kept.maxX() - kept.minX() >= kept.maxY() - kept.minY();
            long length = alongX ? kept.maxX() - kept.minX() : kept.maxY() - kept.minY();
            var cut = new Cut(alongX, (alongX ? kept.minX() : kept.minY()) + (int) (length * keptCount / count));
            parts.add(new LegacyArea.Part(cut.getUpper(kept), regionIds.get(firstIndex + keptCount)));
            assignLeaves(firstIndex + keptCount, firstIndex + count, regionId, leaf.getChild(cut.getUpper(kept)));
            leaf = leaf.getChild(cut.getLower(kept));
        }
        parts.add(new LegacyArea.Part(leaf.getBounds(), regionId));
        leavesByRegionId.put(regionId, List.of(leaf));
        areaByRegionId.put(regionId, new LegacyArea.Stored(regionId, parentId, parts, 0));
    }
}
