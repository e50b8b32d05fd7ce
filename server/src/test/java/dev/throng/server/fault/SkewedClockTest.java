package dev.throng.server.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SkewedClockTest {
    @Test
    void monotonicClockNeverStepsBackWhileWallClockFollowsOffset() {
        var clock = new SkewedClock();
        for (long offsetMs : new long[] {3_600_000, -3_600_000, 0}) {
            long beforeNs = clock.nanoTime();
            clock.setSkew(offsetMs, -1000);
            assertThat(clock.nanoTime() - beforeNs)
                    .isBetween(Math.max(0, offsetMs) * 1_000_000, Math.max(0, offsetMs) * 1_000_000 + 600_000_000_000L);
            assertThat(clock.millis() - System.currentTimeMillis()).isBetween(offsetMs - 600_000, offsetMs + 600_000);
        }
    }

    @Test
    void refusesDriftThatWouldStopClock() {
        assertThatThrownBy(() -> new SkewedClock().setSkew(0, -1e6)).hasMessageContaining("driftPpm");
    }
}
