package dev.throng.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.replication.StateMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogAgreementTest {
    private final LogAgreement agreement = new LogAgreement();
    private final StateMachine first = agreement.observeMachine(1, new EmptyMachine());
    private final StateMachine second = agreement.observeMachine(1, new EmptyMachine());

    private static final class EmptyMachine implements StateMachine {
        @Override
        public void apply(byte[] entry) {}

        @Override
        public List<byte[]> takeSnapshot() {
            return List.of();
        }

        @Override
        public void restoreSnapshot(List<byte[]> chunks) {
            assertThat(chunks).isEmpty();
        }

        @Override
        public void onLeadershipAcquired(long term) {}

        @Override
        public void onLeadershipLost() {}

        @Override
        public void onClosed() {}
    }

    @Test
    void detectsForkAfterSnapshot() {
        first.apply(new byte[] {1});
        second.restoreSnapshot(first.takeSnapshot());
        first.apply(new byte[] {2});
        first.apply(new byte[] {3});
        second.apply(new byte[] {2});

        assertThatThrownBy(() -> second.apply(new byte[] {4})).hasMessageContaining("forked at entryIndex=2");
    }

    @Test
    void detectsTwoLeadersInOneTerm() {
        first.onLeadershipAcquired(7);

        assertThatThrownBy(() -> second.onLeadershipAcquired(7)).hasMessageContaining("second leader in term=7");
    }
}
