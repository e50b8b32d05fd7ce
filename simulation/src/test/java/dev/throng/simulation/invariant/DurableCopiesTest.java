package dev.throng.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DurableCopiesTest {
    private static final int SHARD_ID = 65;
    private final DurableCopies copies = new DurableCopies();
    private final byte[] payload = {1, 2, 3};
    private final byte[] entry = copies.addTrailer(payload);

    @Test
    void acceptsThreeCopies() {
        IntStream.of(1, 2, 3).forEach(nodeId -> copies.recordDurable(nodeId, entry));
        assertThat(copies.checkCopies(SHARD_ID, entry)).isEqualTo(payload);
    }

    @Test
    void rejectsThreeWritesOnTwoNodes() {
        IntStream.of(1, 2, 2).forEach(nodeId -> copies.recordDurable(nodeId, entry));
        copies.recordDurable(3, copies.addTrailer(payload));
        assertThatThrownBy(() -> copies.checkCopies(SHARD_ID, entry)).hasMessageContaining("have fsynced");
    }
}
