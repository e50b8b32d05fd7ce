package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeafDividerTest {
    private static final int PARENT_ID = 1;
    private static final Leaf LEAF = new Leaf(Rectangle.WORLD, PARENT_ID);
    private static final Rectangle FIELD = new Rectangle(2_000_000, 2_000_000, 2_010_000, 2_010_000);
    private static final Rectangle TOWN = new Rectangle(4_000_000, 2_000_000, 4_010_000, 2_010_000);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void childrenOfDividedCrowdOwnNoDistantTown() {
        List<CutPlanner.Point> points = createCrowd(FIELD, 900);
        points.addAll(createCrowd(TOWN, 100));

        List<Leaf> parts = new LeafDivider(LEAF, createShares(2, 330), 30, 0, 0).divide(points);

        assertThat(parts).filteredOn(part -> part.bounds().intersects(FIELD)).hasSize(3);
        assertThat(parts)
                .filteredOn(part -> part.bounds().intersects(TOWN))
                .extracting(Leaf::regionId)
                .containsOnly(PARENT_ID);
        for (int index = 0; index < 1_000; index++) {
            int x = index % 2 == 0 ? random.nextInt(1_900_000, 2_100_000) : random.nextInt(Limits.WORLD_SIZE);
            int y = index % 3 == 0 ? random.nextInt(Limits.WORLD_SIZE) : random.nextInt(1_900_000, 2_100_000);
            assertThat(parts).filteredOn(part -> part.bounds().contains(x, y)).hasSize(1);
        }
    }

    @Test
    void separateCrowdsNeedOneCut() {
        List<CutPlanner.Point> points = createCrowd(FIELD, 500);
        points.addAll(createCrowd(TOWN, 450));

        List<Leaf> parts = new LeafDivider(LEAF, createShares(1, 475), 100, 0, 0).divide(points);

        assertThat(parts)
                .hasSize(2)
                .noneMatch(
                        part -> part.bounds().intersects(FIELD) && part.bounds().intersects(TOWN));
    }

    @Test
    void marchingCrowdIsCutAlongItsDirection() {
        List<CutPlanner.Point> points = createCrowd(FIELD, 3_000);

        List<Leaf> eastbound = new LeafDivider(LEAF, createShares(2, 1_000), 50, 400, 0).divide(points);
        List<Leaf> northbound = new LeafDivider(LEAF, createShares(2, 1_000), 50, 0, 400).divide(points);

        assertThat(eastbound)
                .filteredOn(part -> part.bounds().intersects(FIELD))
                .hasSize(3)
                .allMatch(part ->
                        part.bounds().minX() < FIELD.minX() && part.bounds().maxX() > FIELD.maxX());
        assertThat(northbound)
                .filteredOn(part -> part.bounds().intersects(FIELD))
                .hasSize(3)
                .allMatch(part ->
                        part.bounds().minY() < FIELD.minY() && part.bounds().maxY() > FIELD.maxY());
    }

    private List<CutPlanner.Point> createCrowd(Rectangle bounds, int count) {
        return new ArrayList<>(IntStream.range(0, count)
                .mapToObj(_ -> new CutPlanner.Point(
                        random.nextInt(bounds.minX(), bounds.maxX()), random.nextInt(bounds.minY(), bounds.maxY()), 1))
                .toList());
    }

    private static List<CutPlanner.Share> createShares(int count, double demand) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(index -> new CutPlanner.Share(PARENT_ID + index, demand))
                .toList();
    }
}
