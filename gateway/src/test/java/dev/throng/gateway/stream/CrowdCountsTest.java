package dev.throng.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CrowdCountsTest {
    private static final int SIDE = 21;
    private static final int MARGIN = 30;

    @Test
    void decodedCopyGivesEachGridAlsoAtTheWorldsEdge() {
        var random = new SplittableRandom(1);
        var counts = new CrowdCounts();
        var expected = new int[100][100];
        for (int index = 0; index < 500; index++) {
            int column = random.nextInt(30);
            int row = random.nextInt(30);
            int difference = expected[row + MARGIN][column + MARGIN] > 0 && random.nextBoolean() ? -1 : 1;
            counts.addCount(CrowdCounts.getSquare(column, row), difference);
            expected[row + MARGIN][column + MARGIN] += difference;
        }
        var decoded = new CrowdCounts();
        CrowdCounts.decode(new CrowdCounts(counts).encode(), decoded::addCount);

        for (int round = 0; round < 100; round++) {
            int minColumn = random.nextInt(-25, 35);
            int minRow = random.nextInt(-25, 35);
            var grid = new int[SIDE * SIDE];
            decoded.copyGrid(minColumn, minRow, SIDE, grid);
            for (int index = 0; index < grid.length; index++) {
                assertThat(grid[index])
                        .isEqualTo(expected[minRow + index / SIDE + MARGIN][minColumn + index % SIDE + MARGIN]);
            }
        }
        decoded.subtractAll(counts);
        assertThat(decoded.encode()).isEmpty();
    }
}
