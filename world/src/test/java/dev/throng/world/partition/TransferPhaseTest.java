package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;

class TransferPhaseTest {
    private static final Set<String> LEGAL_TRANSITIONS = Set.of(
            "OFFERED PROPOSED",
            "OFFERED ABORTED",
            "PROPOSED RELEASED",
            "PROPOSED ABORTED",
            "PROPOSED SUPERSEDED",
            "RELEASED INSTALLED");

    @Test
    void allowsExactlyTheListedTransitions() {
        for (TransferPhase phase : TransferPhase.values()) {
            for (TransferPhase next : TransferPhase.values()) {
                if (LEGAL_TRANSITIONS.contains(phase + " " + next)) {
                    assertThat(phase.transitionTo(next)).isEqualTo(next);
                } else {
                    assertThatThrownBy(() -> phase.transitionTo(next))
                            .hasMessage("a transfer in phase=%s cannot enter phase=%s", phase, next);
                }
            }
        }
    }
}
