package dev.throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputCoalescerTest {
    /** A gateway reports one stall on each connection, so a migration within that gateway gets two reports. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsInputsOnlyAfterTwoReportsOnOneConnection(boolean connectionChanges) {
        var coalescer = new InputCoalescer();
        coalescer.onGatewayLate(0);
        assertThat(coalescer.tryHoldInput(Limits.TICK_NS)).isFalse();
        if (connectionChanges) {
            coalescer.onConnectionChange();
        }

        coalescer.onGatewayLate(2 * Limits.TICK_NS);

        assertThat(coalescer.tryHoldInput(3 * Limits.TICK_NS)).isEqualTo(!connectionChanges);
    }
}
