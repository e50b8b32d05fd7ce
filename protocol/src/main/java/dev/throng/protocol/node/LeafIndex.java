package dev.throng.protocol.node;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the newest advertised leaf at a point. It lists the leaves of each 1.3 km cell when that is first asked for. */
final class LeafIndex {
    private static final int CELL_BITS = 17;

    record Owner(int regionId, Leaf leaf) {}

    private static final Owner NO_OWNER = new Owner(0, new Leaf(Rectangle.EMPTY, -1));

    private final Collection<Advertisement.Shard> shards;
    private final Map<Rectangle, List<Owner>> ownersByCell = new HashMap<>();

    /** {@code shards} is a live view. */
    LeafIndex(Collection<Advertisement.Shard> shards) {
        this.shards = shards;
    }

    void onLeavesChanged() {
        ownersByCell.clear();
    }

    Owner findOwner(int x, int y) {
        int minX = x >> CELL_BITS << CELL_BITS;
        int minY = y >> CELL_BITS << CELL_BITS;
        var cell = new Rectangle(minX, minY, minX + (1 << CELL_BITS), minY + (1 << CELL_BITS));
        for (Owner owner : ownersByCell.computeIfAbsent(cell, this::listOwners)) {
            if (owner.leaf.bounds().contains(x, y)) {
                return owner;
            }
        }
        return NO_OWNER;
    }

    private List<Owner> listOwners(Rectangle cell) {
        return shards.stream()
                .flatMap(shard -> shard.leaves().stream()
                        .filter(leaf -> leaf.bounds().intersects(cell))
                        .map(leaf -> new Owner(shard.shardId(), leaf)))
                .sorted(Comparator.comparingLong(owner -> -owner.leaf.epoch()))
                .toList();
    }
}
