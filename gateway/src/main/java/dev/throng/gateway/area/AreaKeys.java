package dev.throng.gateway.area;

import dev.throng.protocol.game.Position;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * An area key orders sessions so that any range of keys covers a compact part of the world. Its high bits are the Z-order index of a tile
 * of 82 m. Its low bits are a hash of the group, so a crowd on one tile can be divided without dividing a group.
 */
public final class AreaKeys {
    private static final int TILE_SHIFT = 13;
    private static final int HASH_BIT_COUNT = 10;
    private static final int EVEN_BITS = 0x5_5555;

    /** The resolution of a gateway's advertised distribution. */
    private static final int QUANTILE_COUNT = 32;

    private AreaKeys() {}

    /** {@code unitId} is the avatar's group, or the avatar itself if it has none. */
    public static int computeKey(Position position, long unitId) {
        int tileIndex = Integer.expand(position.x() >> TILE_SHIFT, EVEN_BITS)
                | Integer.expand(position.y() >> TILE_SHIFT, EVEN_BITS << 1);
        return tileIndex << HASH_BIT_COUNT | new SplittableRandom(unitId).nextInt(1 << HASH_BIT_COUNT);
    }

    /** Returns keys that each represent an equal part of {@code keys}. Gateways use different offsets, so their union has no steps. */
    static List<Integer> selectQuantiles(int[] keys, int gatewayId) {
        int[] sorted = Arrays.stream(keys).sorted().toArray();
        int count = Math.min(QUANTILE_COUNT, sorted.length);
        double offset = new SplittableRandom(gatewayId).nextDouble();
        return IntStream.range(0, count)
                .mapToObj(index -> sorted[(int) ((index + offset) * sorted.length / count)])
                .toList();
    }
}
