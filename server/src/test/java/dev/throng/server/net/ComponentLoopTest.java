package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Service;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ComponentLoopTest {
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final ComponentLoop loop = new ComponentLoop("test", System::nanoTime, failures::add);

    private record PollingComponent(LongSupplier poller) implements Component {
        @Override
        public void onMessage(int senderNodeId, Service service, byte[] message) {}

        @Override
        public long poll() {
            return poller.getAsLong();
        }
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void runsTasksWhileComponentIsAlwaysDue() {
        var pollCount = new AtomicInteger();
        loop.start(
                () -> new PollingComponent(() -> pollCount.incrementAndGet() + Long.MIN_VALUE), () -> Long.MAX_VALUE);
        await().until(() -> pollCount.get() > 1000);
        assertThat(loop.call(() -> "result").join()).isEqualTo("result");
    }

    @Test
    void runsDueCyclesWithoutTasksUntilTheScheduledRead() {
        var pollCount = new AtomicInteger();
        var taskPollCount = new CompletableFuture<Integer>();
        var steppedLoop = new ComponentLoop("stepped", pollCount::get, taskPollCount::completeExceptionally);
        try (steppedLoop) {
            steppedLoop.execute(() -> {
                steppedLoop.setReadSchedule(nowNs -> nowNs + 100);
                steppedLoop.startDutyCycle(() -> {
                    if (pollCount.incrementAndGet() == 1) {
                        steppedLoop.execute(() -> taskPollCount.complete(pollCount.get()));
                    }
                    return Long.MIN_VALUE;
                });
                steppedLoop.onSocketRead();
            });

            assertThat(taskPollCount.join()).isBetween(100, 110);
        }
    }

    @Test
    void readsSocketsBetweenCyclesThatAnotherThreadRequests() throws Exception {
        var pollCount = new AtomicInteger();
        var acceptedAtPoll = new CompletableFuture<Integer>();
        Channel listener = Sockets.bind(
                Sockets.createServer(
                        loop.getEventLoop(),
                        new Sockets(null, null).createInitializer(_ -> acceptedAtPoll.complete(pollCount.get()))),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                "port");
        try (var socket = new Socket()) {
            loop.start(
                    () -> new PollingComponent(() -> {
                        CompletableFuture.runAsync(loop::requestCycle).join();
                        if (pollCount.incrementAndGet() == 5) {
                            assertThatCode(() -> socket.connect(listener.localAddress()))
                                    .doesNotThrowAnyException();
                        }
                        return Long.MAX_VALUE;
                    }),
                    () -> Long.MAX_VALUE);
            assertThat(acceptedAtPoll.join()).isLessThan(20);
        }
    }

    @Test
    void reportsExceptionOnceAndNeverCallsComponentAgain() {
        var pollCount = new AtomicInteger();
        var violation = new IllegalStateException("violated invariant");
        loop.start(
                () -> new PollingComponent(() -> {
                    pollCount.incrementAndGet();
                    throw violation;
                }),
                () -> Long.MAX_VALUE);
        await().until(() -> !failures.isEmpty());
        loop.queueLocalMessage(1, Service.WORLD, new byte[1]);
        loop.call(() -> true).join();
        assertThat(failures).containsExactly(violation);
        assertThat(pollCount).hasValue(1);
    }
}
