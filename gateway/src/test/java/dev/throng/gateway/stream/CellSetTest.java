package dev.throng.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.LongHashSet;
import org.junit.jupiter.api.Test;

class CellSetTest {
    private static final int RADIUS = 11_200;
    private static final int CELL_DIAGONAL = 1_449;
    private static final CellSet.Disc DISC = new CellSet.Disc(RADIUS);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void discHasEachPointWithinItsRadiusAndNoneTwoCellsFurther() {
        for (int round = 0; round < 300; round++) {
            long centre = pickPosition(round % 3 * Limits.WORLD_SIZE / 2);
            var cells = new CellSet();
            cells.addDisc(CellSet.findCell(centre), DISC);

            assertThat(cells.containsDisc(CellSet.findCell(centre), DISC)).isTrue();
            for (int index = 0; index < 300; index++) {
                long point = pickPosition(round % 3 * Limits.WORLD_SIZE / 2);
                int maxDistance = cells.contains(CellSet.findCell(point)) ? RADIUS + 2 * CELL_DIAGONAL : RADIUS;
                assertThat(PackedPosition.isWithin(centre, point, maxDistance))
                        .isEqualTo(cells.contains(CellSet.findCell(point)));
            }
        }
    }

    @Test
    void clippedSetKeepsEachCellOfTheAreaAndSurvivesEncoding() {
        for (int round = 0; round < 100; round++) {
            var cells = new CellSet();
            cells.addDisc(CellSet.findCell(pickPosition(100_000)), DISC);
            int side = round % 2 == 0 ? 9_000 : 900_000;
            var area = new Rectangle(95_000, 95_000, 95_000 + side, 95_000 + side);

            CellSet clipped = cells.clipToAreas(List.of(area));

            assertThat(clipped.subtract(cells).isEmpty()).isTrue();
            assertThat(StreamFilter.decode(new StreamFilter(clipped, new LongHashSet()).encode())
                            .cells())
                    .isEqualTo(clipped);
            for (int index = 0; index < 300; index++) {
                long point = pickPosition(100_000);
                if (area.contains(PackedPosition.getX(point), PackedPosition.getY(point))) {
                    assertThat(clipped.contains(CellSet.findCell(point)))
                            .isEqualTo(cells.contains(CellSet.findCell(point)));
                }
            }
        }
    }

    private long pickPosition(int centre) {
        return PackedPosition.pack(
                Math.clamp(centre + random.nextLong(-15_000, 15_000), 0, Limits.WORLD_SIZE),
                Math.clamp(centre + random.nextLong(-15_000, 15_000), 0, Limits.WORLD_SIZE),
                0);
    }
}
