package dev.throng.server.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.server.net.ComponentLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SkewedClockTest {
    @Test
    void monotonicClockNeverStepsBackWhileWallClockFollowsOffset() {
        var clock = new SkewedClock();
        for (long offsetMs : new long[] {3_600_000, -3_600_000, 0}) {
            long beforeNs = clock.nanoTime();
            clock.setSkew(offsetMs, -1000, Runnable::run).join();
            assertThat(clock.nanoTime() - beforeNs)
                    .isBetween(Math.max(0, offsetMs) * 1_000_000, Math.max(0, offsetMs) * 1_000_000 + 600_000_000_000L);
            assertThat(clock.millis() - System.currentTimeMillis()).isBetween(offsetMs - 600_000, offsetMs + 600_000);
        }
    }

    @Test
    void stepsOnlyAfterRunningTaskOfTickThread() {
        var clock = new SkewedClock();
        var step = Duration.ofDays(1);
        try (var tickLoop = new ComponentLoop("world", clock, _ -> {})) {
            var tickStartNs = new CompletableFuture<Long>();
            var stepRequested = new CompletableFuture<Boolean>();
            CompletableFuture<Long> tickDurationNs = tickLoop.call(() -> {
                tickStartNs.complete(clock.nanoTime());
                stepRequested.join();
                return clock.nanoTime() - tickStartNs.join();
            });
            long startNs = tickStartNs.join();

            CompletableFuture<Void> stepApplied = clock.setSkew(step.toMillis(), 0, tickLoop);
            stepRequested.complete(true);
            stepApplied.join();

            assertThat(tickDurationNs.join()).isLessThan(step.toNanos());
            assertThat(clock.nanoTime() - startNs).isGreaterThanOrEqualTo(step.toNanos());
        }
    }

    @Test
    void refusesDriftThatWouldStopClock() {
        assertThatThrownBy(() -> new SkewedClock().setSkew(0, -1e6, _ -> {})).hasMessageContaining("driftPpm");
    }
}
