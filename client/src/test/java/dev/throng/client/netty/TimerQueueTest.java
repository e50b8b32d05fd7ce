package dev.throng.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
    private static final long MS = TimeUnit.MILLISECONDS.toNanos(1);

    @Test
    void stallDefersATimeoutByTwoTicksAndAtMostOneSecond() throws Exception {
        try (var group = new NettyClientGroup(1, null)) {
            ClientLoop loop = group.getLoops().getFirst();
            var deferralsNs = new CompletableFuture<List<Long>>();
            loop.schedule(loop.nanoTime(), () -> {
                long dueNs = loop.nanoTime() + 500 * MS;
                loop.schedule(
                        dueNs,
                        () -> deferralsNs.complete(List.of(dueNs, dueNs - 5_000 * MS, dueNs + 60_000 * MS).stream()
                                .map(deadlineNs -> loop.deferTimeout(deadlineNs) - deadlineNs)
                                .toList()));
                while (loop.nanoTime() < dueNs + 60 * MS) {
                    LockSupport.parkNanos(10 * MS);
                }
            });

            List<Long> result = deferralsNs.get(30, TimeUnit.SECONDS);
            assertThat(result.getFirst()).isBetween(160 * MS, 1_000 * MS);
            assertThat(result.subList(1, 3)).containsExactly(1_000 * MS, 0L);
        }
    }
}
