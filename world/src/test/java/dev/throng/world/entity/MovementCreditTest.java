package dev.throng.world.entity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovementCreditTest {
    private final Avatar avatar = Avatar.create(1, new byte[0]);

    @Test
    void creditCoversOnlyTheOutageAndSurvivesHandoff() {
        Movements.creditOutage(avatar, 70_000);
        Avatar installed = (Avatar) Entity.read(new ByteReader(avatar.encodeForHandoff()));
        Movements.advanceTime(installed, 14_000);

        assertThat(countAllowedSteps(installed)).isEqualTo(Limits.MAX_INPUT_BURST + 70 * 21);
    }

    @Test
    void unusedCreditExpires() {
        Movements.creditOutage(avatar, 70_000);
        Movements.advanceTime(avatar, 14_000);
        Movements.advanceTime(avatar, 1_000);

        assertThat(countAllowedSteps(avatar)).isEqualTo(Limits.MAX_INPUT_BURST);
    }

    @ParameterizedTest
    @CsvSource({"0, 1460", "35999, 1460", "36000, 4096"})
    void restorationGetsFullCreditOnlyOnceInThirtyMinutesOfPlay(int versionCount, int expectedStepCount) {
        avatar.restoreSession(1);
        assertThat(countAllowedSteps(avatar)).isEqualTo(SessionLimits.MAX_UNACKNOWLEDGED_INPUTS);
        Avatar stored = (Avatar) Entity.read(new ByteReader(avatar.encodeForHandoff()));
        stored.setLong(EntityRow.VERSION, versionCount);

        stored.spawn(new Position(0, 0, 0));
        stored.restoreSession(1);

        assertThat(countAllowedSteps(stored)).isEqualTo(expectedStepCount);
    }

    private static int countAllowedSteps(Avatar moving) {
        int stepCount = 0;
        while (Movements.applyInput(moving, new Input(Limits.MAX_STEP, 0, 0, 0, null), new AccessControl())) {
            stepCount++;
        }
        return stepCount;
    }
}
