package dev.throng.world.partition;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** The positions that each gateway subscribes to, on a grid of blocks of 82 m. */
final class SubscriptionModel {
    private static final int BLOCK_BITS = 13;
    private static final int COLUMN_BITS = 10;

    /** A gateway asks for the avatars within this distance of a viewer, and for the crowd summaries within the next. */
    static final int AVATAR_RANGE = 11_200;

    static final int CROWD_RANGE = 58_000;

    private final Int2ObjectHashMap<Int2IntCounterMap> reachCountsByBlock = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Int2IntCounterMap> viewerCountsByBlock = new Int2ObjectHashMap<>();

    /** Adds {@code count} viewers of a gateway, or removes them if it is negative. */
    void addViewers(int gatewayIndex, Position position, int count) {
        Rectangle point = Rectangle.ofPoint(position.x(), position.y());
        forEachBlock(point, block -> addCount(viewerCountsByBlock, block, gatewayIndex, count));
        forEachBlock(point.expand(AVATAR_RANGE), block -> {
            int centreX = (block % (1 << COLUMN_BITS) << BLOCK_BITS) + (1 << BLOCK_BITS - 1);
            int centreY = (block >> COLUMN_BITS << BLOCK_BITS) + (1 << BLOCK_BITS - 1);
            if (Position.isWithin(centreX - position.x(), centreY - position.y(), AVATAR_RANGE)) {
                addCount(reachCountsByBlock, block, gatewayIndex, count);
            }
        });
    }

    int countSubscribers(Position position) {
        Int2IntCounterMap counts =
                reachCountsByBlock.get((position.y() >> BLOCK_BITS) << COLUMN_BITS | position.x() >> BLOCK_BITS);
        return counts == null ? 0 : counts.size();
    }

    /** Returns the number of gateways with a viewer within {@code range} of {@code area}. */
    int countGateways(List<Rectangle> area, int range) {
        var gateways = new BitSet();
        for (Rectangle bounds : area) {
            forEachBlock(bounds.expand(range), block -> {
                Int2IntCounterMap counts = viewerCountsByBlock.get(block);
                if (counts != null) {
                    counts.forEach((gatewayIndex, _) -> gateways.set(gatewayIndex));
                }
            });
        }
        return gateways.cardinality();
    }

    private static void addCount(Int2ObjectHashMap<Int2IntCounterMap> countsByBlock, int block, int key, int count) {
        countsByBlock
                .computeIfAbsent(block, (int _) -> new Int2IntCounterMap(0))
                .addAndGet(key, count);
    }

    private static void forEachBlock(Rectangle bounds, IntConsumer action) {
        for (int row = Math.max(0, bounds.minY()) >> BLOCK_BITS; row <= bounds.maxY() - 1 >> BLOCK_BITS; row++) {
            for (int column = Math.max(0, bounds.minX()) >> BLOCK_BITS;
                    column <= bounds.maxX() - 1 >> BLOCK_BITS;
                    column++) {
                action.accept(row << COLUMN_BITS | column);
            }
        }
    }
}
