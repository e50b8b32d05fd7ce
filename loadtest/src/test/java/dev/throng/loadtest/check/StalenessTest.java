package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import org.junit.jupiter.api.Test;

class StalenessTest extends SyntheticRunTestBase {
    @Test
    void rejectsUnmarkedSilence() {
        run.stall(matchPair(3, 1), 5_000, 5_400, false);
        assertViolates(Promise.P4, "first-tier avatar 1 without a stale mark");
    }

    @Test
    void rejectsUnmarkedSilenceDuringFault() {
        run.injectFault(FaultKind.KILL, 5_000, 6_000, 2);
        run.stall(matchPair(3, 1), 5_000, 5_400, false);
        assertViolates(Promise.P4, "without a stale mark");
    }

    @Test
    void rejectsSteadyStreamThatIsTooOld() {
        run.delayMs = delivery -> matchPair(3, 1).test(delivery) ? 400 : 20;
        assertViolates(Promise.P4, "without a stale mark");
    }

    @Test
    void acceptsShortSilence() {
        run.stall(matchPair(3, 1), 5_000, 5_250, false);
        assertThat(run.check().violations().get(Promise.P4)).isZero();
    }

    @Test
    void rejectsFrequentMarksWithoutFault() {
        run.schedule(5_000, 3, client -> client.setStale(1, true));
        run.schedule(5_500, 3, client -> client.setStale(1, false));
        assertThat(assertViolates(Promise.P4, "were marked stale").staleFraction())
                .isBetween(0.002, 0.003);
    }
}
