package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutPlannerTest {
    private static final double EQUAL_SPEEDS = 1;
    private static final int ORIGIN = 1_000_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void cutsInGapAlthoughHalvesAreUnequal(long seed) {
        var random = new SplittableRandom(seed);
        List<CutPlanner.Point> points = new ArrayList<>(createCrowd(random, 600, ORIGIN, 6_000, 20_000));
        points.addAll(createCrowd(random, 400, ORIGIN + 7_500, 4_000, 20_000));

        List<CutPlanner.Part> leaves =
                CutPlanner.partition(TreeLeaf.ROOT, points, createEqualShares(2), 150, EQUAL_SPEEDS);

        assertThat(leaves.getFirst().leaf().getBounds().maxX()).isBetween(ORIGIN + 6_000, ORIGIN + 7_500);
        assertThat(countPerLeaf(leaves, points)).containsExactly(600L, 400L);
    }

    @Test
    void ignoresGapBeyondTolerance() {
        var random = new SplittableRandom(1);
        List<CutPlanner.Point> points = new ArrayList<>(createCrowd(random, 900, ORIGIN, 9_000, 10_000));
        points.addAll(createCrowd(random, 100, ORIGIN + 12_000, 1_000, 10_000));

        List<CutPlanner.Part> leaves =
                CutPlanner.partition(TreeLeaf.ROOT, points, createEqualShares(2), 100, EQUAL_SPEEDS);

        assertThat(countPerLeaf(leaves, points))
                .allSatisfy(count -> assertThat(count).isBetween(400L, 600L));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 7, 16})
    void cutsUniformCrowdEvenly(int partCount) {
        List<CutPlanner.Point> points =
                createCrowd(new SplittableRandom(partCount), 1_000 * partCount, ORIGIN, 30_000, 30_000);

        List<CutPlanner.Part> leaves =
                CutPlanner.partition(TreeLeaf.ROOT, points, createEqualShares(partCount), 300, EQUAL_SPEEDS);

        assertThat(countPerLeaf(leaves, points))
                .hasSize(partCount)
                .allSatisfy(count -> assertThat(count).isBetween(900L, 1_100L));
        assertThat(leaves.stream()
                        .mapToLong(part -> getSize(part.leaf().getBounds()))
                        .sum())
                .isEqualTo(getSize(Rectangle.WORLD));
    }

    @Test
    void cutsStripAcrossItsLength() {
        List<CutPlanner.Point> points = createCrowd(new SplittableRandom(1), 2_000, ORIGIN, 300, 100_000);

        List<CutPlanner.Part> leaves =
                CutPlanner.partition(TreeLeaf.ROOT, points, createEqualShares(4), 100, EQUAL_SPEEDS);

        assertThat(leaves).hasSize(4).allMatch(part -> part.leaf().getBounds().minX() == 0);
    }

    @Test
    void balancesWeightInsteadOfCount() {
        List<CutPlanner.Point> points = IntStream.range(0, 1_000)
                .mapToObj(index -> new CutPlanner.Point(ORIGIN + index * 100, ORIGIN, index < 100 ? 9 : 1))
                .toList();

        List<CutPlanner.Part> leaves =
                CutPlanner.partition(TreeLeaf.ROOT, points, createEqualShares(2), 20, EQUAL_SPEEDS);

        assertThat(countPerLeaf(leaves, points).getFirst()).isBetween(95L, 125L);
    }

    @Test
    void leavesCoincidentPointsInOneLeaf() {
        List<CutPlanner.Point> points = Collections.nCopies(500, new CutPlanner.Point(ORIGIN, ORIGIN, 1));

        assertThat(CutPlanner.partition(TreeLeaf.ROOT, points, createEqualShares(3), 10, EQUAL_SPEEDS))
                .containsExactly(new CutPlanner.Part(TreeLeaf.ROOT, 1));
    }

    private static List<CutPlanner.Point> createCrowd(
            RandomGenerator random, int count, int minX, int width, int height) {
        return IntStream.range(0, count)
                .mapToObj(_ -> new CutPlanner.Point(minX + random.nextInt(width), ORIGIN + random.nextInt(height), 1))
                .toList();
    }

    private static List<CutPlanner.Share> createEqualShares(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> new CutPlanner.Share(id, 1))
                .toList();
    }

    private static List<Long> countPerLeaf(List<CutPlanner.Part> leaves, List<CutPlanner.Point> points) {
        return leaves.stream()
                .map(part -> points.stream()
                        .filter(point -> part.leaf().getBounds().contains(point.x(), point.y()))
                        .count())
                .toList();
    }

    private static long getSize(Rectangle bounds) {
        return (long) (bounds.maxX() - bounds.minX()) * (bounds.maxY() - bounds.minY());
    }
}
