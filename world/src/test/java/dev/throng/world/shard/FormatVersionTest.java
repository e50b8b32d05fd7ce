package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restart replays entries, so their effect must depend on nothing else. The logs of released formats are in {@link MigrationTest}. */
class FormatVersionTest {
    @Test
    void scriptGivesSameFramesSnapshotsAndHashesInEveryRun() {
        assertThat(ReplayScript.run()).isEqualTo(ReplayScript.run());
    }

    @Test
    void grantsGiveSameFramesSnapshotsAndHashesInEveryRun() {
        assertThat(ReplayScript.runGrants()).isEqualTo(ReplayScript.runGrants());
    }

    @Test
    void scriptCompletesEveryActionTypeThatNeedsNoGameRules() {
        assertThat(ReplayScript.run().successfulActionTypes())
                .containsExactlyInAnyOrderElementsOf(listRecordTypes(Action.class)
                        .filter(type -> !type.equals(Action.Custom.class) && !type.equals(Action.UseObject.class))
                        .toList());
    }

    private static Stream<Class<?>> listRecordTypes(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(FormatVersionTest::listRecordTypes);
    }
}
