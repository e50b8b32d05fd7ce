package dev.throng.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipeTest {
    private final EventLoop loop = new EventLoop();
    private final List<Integer> delivered = new ArrayList<>();
    private boolean blocked;
    private final Pipe pipe = new Pipe(loop, () -> blocked);

    @Test
    void keepsOrderWhenLaterSegmentHasShorterDelay() {
        pipe.send(100, () -> delivered.add(1));
        pipe.send(10, () -> delivered.add(2));

        loop.runFor(99);
        assertThat(delivered).isEmpty();
        loop.runFor(1);
        assertThat(delivered).containsExactly(1, 2);
    }

    @Test
    void holdsSegmentsUntilResumed() {
        blocked = true;
        pipe.send(10, () -> delivered.add(1));
        loop.runFor(100);
        assertThat(delivered).isEmpty();

        blocked = false;
        pipe.resume();
        loop.runFor(0);
        assertThat(delivered).containsExactly(1);
    }
}
