package dev.throng.world.entity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void renewalOfSessionThatHasInputsGrantsNoCredit() {
        Movements.advanceTime(avatar, Limits.TICK_MS);
        Movements.renewSession(avatar);

        assertThat(countAllowedSteps(avatar)).isEqualTo(Limits.MAX_INPUT_BURST);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 10})
    void withholdingInputsBetweenRenewalsGainsNoDistance(int renewalCount) {
        countAllowedSteps(avatar);
        for (int count = 0; count < renewalCount; count++) {
            Movements.advanceTime(avatar, 5_000);
            Movements.renewSession(avatar);
        }

        assertThat(countAllowedSteps(avatar)).isBetween(100 * renewalCount, 5 * 21 * renewalCount);
    }

    private static int countAllowedSteps(Avatar moving) {
        int stepCount = 0;
        while (Movements.applyInput(moving, new Input(Limits.MAX_STEP, 0, 0, 0, null), new AccessControl())) {
            stepCount++;
        }
        return stepCount;
    }
}
