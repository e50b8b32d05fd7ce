package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeafDividerTest {
    private static final int PARENT_ID = LeafAssigner.KEPT;

    private static final Rectangle FIELD = new Rectangle(2_000_000, 2_000_000, 2_010_000, 2_010_000);
    private static final Rectangle TOWN = new Rectangle(4_000_000, 2_000_000, 4_010_000, 2_010_000);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void childrenOfDividedCrowdOwnNoDistantTown() {
        List<CutPlanner.Point> points = createCrowd(FIELD, 900);
        points.addAll(createCrowd(TOWN, 100));

        List<CutPlanner.Part> parts = divideEqually(points, 2, 1);

        assertThat(parts)
                .filteredOn(part -> part.leaf().getBounds().intersects(FIELD))
                .hasSize(3);
        assertThat(parts)
                .filteredOn(part -> part.leaf().getBounds().intersects(TOWN))
                .extracting(CutPlanner.Part::regionId)
                .containsOnly(PARENT_ID);
        for (int index = 0; index < 1_000; index++) {
            int x = index % 2 == 0 ? random.nextInt(1_900_000, 2_100_000) : random.nextInt(Limits.WORLD_SIZE);
            int y = index % 3 == 0 ? random.nextInt(Limits.WORLD_SIZE) : random.nextInt(1_900_000, 2_100_000);
            assertThat(parts)
                    .filteredOn(part -> part.leaf().getBounds().contains(x, y))
                    .hasSize(1);
        }
    }

    @Test
    void separateCrowdsNeedOneCut() {
        List<CutPlanner.Point> points = createCrowd(FIELD, 500);
        points.addAll(createCrowd(TOWN, 450));

        List<CutPlanner.Part> parts = divideEqually(points, 1, 1);

        assertThat(parts)
                .hasSize(2)
                .noneMatch(part -> part.leaf().getBounds().intersects(FIELD)
                        && part.leaf().getBounds().intersects(TOWN));
    }

    @Test
    void marchingCrowdIsCutAlongItsDirection() {
        List<CutPlanner.Point> points = createCrowd(FIELD, 3_000);

        List<CutPlanner.Part> eastbound = divideEqually(points, 2, 6);
        List<CutPlanner.Part> northbound = divideEqually(points, 2, 1.0 / 6);

        assertThat(eastbound)
                .filteredOn(part -> part.leaf().getBounds().intersects(FIELD))
                .hasSize(3)
                .allMatch(part -> part.leaf().getBounds().minX() < FIELD.minX()
                        && part.leaf().getBounds().maxX() > FIELD.maxX());
        assertThat(northbound)
                .filteredOn(part -> part.leaf().getBounds().intersects(FIELD))
                .hasSize(3)
                .allMatch(part -> part.leaf().getBounds().minY() < FIELD.minY()
                        && part.leaf().getBounds().maxY() > FIELD.maxY());
    }

    private List<CutPlanner.Point> createCrowd(Rectangle bounds, int count) {
        return new ArrayList<>(IntStream.range(0, count)
                .mapToObj(_ -> new CutPlanner.Point(
                        random.nextInt(bounds.minX(), bounds.maxX()), random.nextInt(bounds.minY(), bounds.maxY()), 1))
                .toList());
    }

    private static List<CutPlanner.Part> divideEqually(
            List<CutPlanner.Point> points, int childCount, double speedRatio) {
        return new LeafDivider(
                        new LeafLoad(1, TreeLeaf.ROOT, LeafHistory.NONE, points), points.size(), 0.04, speedRatio)
                .divideLeaf(IntStream.rangeClosed(0, childCount)
                        .mapToObj(index -> new CutPlanner.Share(PARENT_ID + index, 1.0 / (childCount + 1)))
                        .toList());
    }
}
