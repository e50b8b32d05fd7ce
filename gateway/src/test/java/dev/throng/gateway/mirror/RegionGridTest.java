package dev.throng.gateway.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionGridTest {
    private static final int REGION_COUNT = 600;

    @Test
    void findsEveryIntersectingRegionAndFewOthersAfterAllHaveMoved() {
        var random = new SplittableRandom(1);
        var grid = new RegionGrid();
        var areas = new Rectangle[REGION_COUNT];
        for (int index = 0; index < 10 * REGION_COUNT; index++) {
            int regionId = index % REGION_COUNT;
            areas[regionId] = drawPoint(random).expand(random.nextInt(58_000, 200_000));
            grid.setAreas(regionId, List.of(areas[regionId]));
        }

        for (int town = 0; town < 400; town++) {
            Rectangle point = drawPoint(random);
            assertThat(List.copyOf(grid.findRegionIds(List.of(point))))
                    .hasSizeLessThan(16)
                    .filteredOn(regionId -> areas[regionId].intersects(point))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, REGION_COUNT)
                            .filter(regionId -> areas[regionId].intersects(point))
                            .boxed()
                            .toList());
        }
    }

    private static Rectangle drawPoint(SplittableRandom random) {
        return Rectangle.ofPoint(random.nextInt(Limits.WORLD_SIZE), random.nextInt(Limits.WORLD_SIZE));
    }
}
