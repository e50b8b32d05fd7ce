package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.ScenarioSource;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

class MainJobPlacementTest {
    private static final int AVATAR_COUNT = 460_005;

    @Test
    void fieldTakesFewNodesAndFewerThanHalfOfTheAvatarsMove() {
        var model = new PlacementModel(
                ScenarioSource.read(Path.of("..", "scenarios", "headliner.json"), 1, 1L)
                        .load(),
                110,
                8_000,
                144);

        model.runUntil(39);
        assertThat(model.moveCount).as("moves during the logins").isLessThan(AVATAR_COUNT / 10);

        model.runUntil(225);
        IntSummaryStatistics field = model.summarizeOwners(PlacementModel.FIELD);
        assertThat(field.getCount()).as("nodes of the field").isBetween(36L, 46L);
        assertThat((long) field.getMax()).isLessThan(field.getSum() / 20);
        assertThat(model.moveCount).as("moves before the exit").isLessThan(AVATAR_COUNT * 2 / 5);
    }
}
