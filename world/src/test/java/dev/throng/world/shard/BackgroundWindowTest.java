package dev.throng.world.shard;

import static dev.throng.world.shard.BackgroundWindow.END_PHASE_NS;
import static dev.throng.world.shard.BackgroundWindow.START_PHASE_NS;
import static dev.throng.world.shard.BackgroundWindow.STARVATION_TIMEOUT_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundWindowTest {
    private final BackgroundWindow window = new BackgroundWindow(0);

    @Test
    void opensOnlyWithinItsPhasesAndAfterTheCommit() {
        assertThat(window.tryEnter(0, START_PHASE_NS - 1, false)).isFalse();
        assertThat(window.tryEnter(0, START_PHASE_NS, true)).isFalse();
        assertThat(window.tryEnter(0, START_PHASE_NS, false)).isTrue();
        assertThat(window.tryEnter(0, END_PHASE_NS, false)).isFalse();
    }

    @Test
    void starvationOpensEveryPhaseUntilTheNextRegularWindow() {
        assertThat(window.tryEnter(STARVATION_TIMEOUT_NS - 1, 0, true)).isFalse();
        assertThat(window.tryEnter(STARVATION_TIMEOUT_NS, 0, true)).isTrue();
        assertThat(window.tryEnter(STARVATION_TIMEOUT_NS + START_PHASE_NS, START_PHASE_NS, false))
                .isTrue();
        assertThat(window.tryEnter(STARVATION_TIMEOUT_NS + END_PHASE_NS, END_PHASE_NS, false))
                .isFalse();
    }
}
