package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PointIndexTest {
    @Test
    void agreesWithExhaustiveSearch() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 300; trial++) {
            int size = random.nextInt(10, 30_000);
            int origin = trial % 2 == 0 ? 0 : Limits.WORLD_SIZE + 1 - size;
            int[] xs = random.ints(400, origin, origin + size).toArray();
            int[] ys = random.ints(400, origin, origin + size).toArray();
            IntPredicate included = index -> index % 7 != 1;
            var points = new PointIndex(xs.length, offset -> xs[offset], offset -> ys[offset], included);
            double[] distances = IntStream.range(0, xs.length)
                    .mapToDouble(index -> Math.sqrt(Math.pow(xs[index] - xs[0], 2) + Math.pow(ys[index] - ys[0], 2)))
                    .toArray();
            int[] indexes = IntStream.range(0, xs.length).filter(included).toArray();
            double radius = distances[2];
            int rank = random.nextInt(indexes.length);
            double rankDistance = Arrays.stream(indexes)
                    .mapToDouble(index -> distances[index])
                    .sorted()
                    .toArray()[rank];

            assertThat(Arrays.stream(points.findWithin(xs[0], ys[0], radius))
                            .sorted()
                            .toArray())
                    .as("trial=%d", trial)
                    .isEqualTo(Arrays.stream(indexes)
                            .filter(index -> distances[index] <= radius)
                            .toArray());
            assertThat(points.findRankDistance(xs[0], ys[0], rank, 10_000))
                    .as("trial=%d", trial)
                    .isEqualTo(Math.min(10_000, rankDistance));
        }
    }
}
