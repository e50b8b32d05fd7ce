package dev.throng.gateway.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.game.Limits;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PointRowsTest {
    private static final int MAX_RADIUS = 10_800;

    @Test
    void collectsEachPointOfACircleOnce() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new SplittableRandom(seed);
            int size = 1 << random.nextInt(16);
            int origin = random.nextBoolean() ? 0 : Limits.WORLD_SIZE - size;
            var positions = new long[random.nextInt(1, 500)];
            Arrays.setAll(
                    positions,
                    _ -> PackedPosition.pack(
                            origin + random.nextLong(size + 1), origin + random.nextLong(size + 1), 0));
            long centre = positions[EntityTable.NO_HANDLE];
            positions[EntityTable.NO_HANDLE] = SpatialIndex.NO_POSITION;
            int radius = random.nextInt(Math.min(size, MAX_RADIUS) + 1);
            var keys = new long[positions.length];

            int count = IndexBuilder.buildIndex(positions)
                    .objects
                    .collectWithin(PackedPosition.getX(centre), PackedPosition.getY(centre), radius, keys);

            int[] expected = IntStream.range(1, positions.length)
                    .filter(handle -> PackedPosition.isWithin(positions[handle], centre, radius))
                    .toArray();
            assertThat(Arrays.stream(keys, 0, count)
                            .mapToInt(PointRows::getHandle)
                            .sorted()
                            .toArray())
                    .as("handles for seed=%d", seed)
                    .isEqualTo(expected);
        }
    }
}
