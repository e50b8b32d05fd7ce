package dev.throng.server.net;

import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.Service;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread that drives one {@link Component}. A cycle reads the ready sockets, delivers the queued messages, polls the
 * component, and flushes once. An exception from the component goes to the failure handler, and ends all calls to it.
 */
public final class ComponentLoop implements Executor, AutoCloseable {
    /** Longer waits are split, so that a clock step or drift delays a deadline only slightly. */
    private static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long CYCLE_WINDOW_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_LOCAL_QUEUE_BYTES = 256L << 20;
    private static final long MAX_REMOTE_QUEUE_BYTES = 64L << 20;

    private enum State {
        IDLE,
        /** A task will run the next cycle. */
        QUEUED,
        RUNNING,
        /** Another thread has requested a cycle during this one. A timer will run it, after the sockets are read. */
        RUNNING_AND_REQUESTED
    }

    private record QueuedMessage(int senderNodeId, Service service, byte[] message) {
        private static final int OVERHEAD_BYTES = 64;

        long countBytes() {
            return OVERHEAD_BYTES + message.length;
        }
    }

    private final String threadName;
    private final EventLoop eventLoop;
    private final Clock clock;
    private final Consumer<Throwable> failureHandler;
    private final Queue<QueuedMessage> messages = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);
    private final Runnable cycleTask = this::onCycleTask;
    private final Runnable timerTask = this::onTimer;
    private @Nullable Component component;
    private LongSupplier flusher = () -> Long.MAX_VALUE;
    private Runnable socketFlusher = () -> {};
    private @Nullable ScheduledFuture<?> timer;
    private long timerDeadlineNs;
    private LongUnaryOperator readSchedule = LongUnaryOperator.identity();
    private boolean socketRead;

    private boolean inCycle;

    private long windowStartNs = System.nanoTime();
    private volatile @Nullable Thread sleepingThread;
    private volatile long maxCycleNs;
    private volatile long previousMaxCycleNs;

    public ComponentLoop(String threadName, Clock clock, Consumer<Throwable> failureHandler) {
        this.threadName = threadName;
        this.eventLoop = Sockets.createEventLoops(threadName, 1).next();
        this.clock = clock;
        this.failureHandler = failureHandler;
    }

    /** Creates the component on this thread and starts polling it. {@code flush} follows each poll, and returns its own deadline. */
    public <T extends Component> T start(Supplier<T> factory, LongSupplier flush) {
        return call(() -> {
                    T created = factory.get();
                    component = created;
                    flusher = flush;
                    return created;
                })
                .join();
    }

    /** Starts polling {@code dutyCycle}, which has no transport. */
    public void startDutyCycle(DutyCycle dutyCycle) {
        execute(() -> component = new Component() {
            @Override
            public long poll() {
                return dutyCycle.poll();
            }

            @Override
            public void onFlushed() {
                dutyCycle.onFlushed();
            }

            @Override
            public void onMessage(int senderNodeId, Service service, byte[] message) {
                throw new IllegalStateException("service=%s reached a thread without a transport".formatted(service));
            }
        });
    }

    /** Runs {@code task} on this thread, then polls the component. Any thread may call it. */
    @Override
    public void execute(Runnable task) {
        eventLoop.execute(() -> {
            try {
                task.run();
            } catch (Throwable e) {
                fail(e);
            }
            requestCycle();
        });
    }

    /** As {@link #execute}, with a result. The future never completes if the task throws. */
    public <T> CompletableFuture<T> call(Supplier<T> task) {
        var result = new CompletableFuture<T>();
        execute(() -> result.complete(task.get()));
        return result;
    }

    /** Runs {@code task} on this thread at each {@code interval}. */
    public void scheduleRepeating(Runnable task, Duration interval) {
        var _ = eventLoop.scheduleWithFixedDelay(() -> execute(task), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns the longest poll and flush of the last 10 to 20 s. */
    public long getRecentMaxCycleNs() {
        return Math.max(maxCycleNs, previousMaxCycleNs);
    }

    @Override
    public void close() {
        eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    public String getThreadName() {
        return threadName;
    }

    Clock getClock() {
        return clock;
    }

    /** Returns whether the socket flusher is about to run. Call it on this thread. */
    boolean isInCycle() {
        return inCycle;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Queues a message from another server for the next cycle, unless the queue is full. Any thread may call it. */
    boolean tryQueueRemoteMessage(int senderNodeId, Service service, byte[] message) {
        if (queuedBytes.get() > MAX_REMOTE_QUEUE_BYTES) {
            return false;
        }
        queueMessage(new QueuedMessage(senderNodeId, service, message));
        return true;
    }

    /**
     * Queues a message from the own node for the next cycle, on any thread. Some local messages must not be lost, so a full queue is a
     * failure of the node.
     */
    void queueLocalMessage(int senderNodeId, Service service, byte[] message) {
        if (queuedBytes.get() > MAX_LOCAL_QUEUE_BYTES) {
            throw new IllegalStateException("queuedBytes=%d for service=%s exceeds max=%d: its thread has stalled"
                    .formatted(queuedBytes.get(), service, MAX_LOCAL_QUEUE_BYTES));
        }
        queueMessage(new QueuedMessage(senderNodeId, service, message));
    }

    /** As {@link #requestCycle}, but it also ends a sleep between reads. */
    public void wakeUp() {
        requestCycle();
        LockSupport.unpark(sleepingThread);
    }

    /** Polls the component once the sockets that are ready now have been read. Any thread may call it. */
    public void requestCycle() {
        if (eventLoop.inEventLoop() && inCycle) {
            return;
        }
        if (state.get() == State.QUEUED) {
            return;
        }
        State previous = state.getAndUpdate(current -> switch (current) {
            case IDLE, QUEUED -> State.QUEUED;
            case RUNNING, RUNNING_AND_REQUESTED -> State.RUNNING_AND_REQUESTED;
        });
        if (previous == State.IDLE) {
            try {
                eventLoop.execute(cycleTask);
            } catch (RejectedExecutionException _) {
                // A server's threads are closed one by one, and the others wake this one until then.
            }
        }
    }

    /** {@code schedule} maps the time of a read to that of the next, so that one wake-up serves many sockets. Call it on this thread. */
    void setReadSchedule(LongUnaryOperator schedule) {
        readSchedule = schedule;
    }

    /** Requests a cycle, and postpones the next read by the schedule. Call it on this thread. */
    void onSocketRead() {
        if (!socketRead) {
            socketRead = true;
            requestCycle();
        }
    }

    /** Runs {@code flush} at the end of each cycle. Call it on this thread. */
    void setSocketFlusher(Runnable flush) {
        socketFlusher = flush;
    }

    void fail(Throwable cause) {
        component = null;
        failureHandler.accept(cause);
    }

    private void onCycleTask() {
        // Otherwise a timer has run the cycle meanwhile.
        if (state.get() == State.QUEUED) {
            runCycle();
        }
    }

    private void onTimer() {
        timer = null;
        runCycle();
    }

    private void runCycle() {
        Component current = component;
        if (current == null) {
            state.set(State.IDLE);
            return;
        }
        inCycle = true;
        try {
            long nextReadNs = socketRead ? readSchedule.applyAsLong(clock.nanoTime()) : Long.MIN_VALUE;
            socketRead = false;
            long deadlineNs;
            long nowNs;
            do {
                state.set(State.RUNNING);
                deadlineNs = pollAndFlush(current);
                nowNs = clock.nanoTime();
                deadlineNs = messages.isEmpty() ? Math.clamp(deadlineNs, nowNs, nowNs + MAX_WAIT_NS) : nowNs;
            } while (deadlineNs == nowNs && nowNs < nextReadNs && component != null);
            scheduleTimer(deadlineNs, nowNs);
            if (nowNs < nextReadNs) {
                sleep(Math.min(nextReadNs, deadlineNs) - nowNs);
            }
            if (state.getAndSet(State.IDLE) == State.RUNNING_AND_REQUESTED) {
                scheduleTimer(nowNs, nowNs);
            }
        } catch (Throwable e) {
            fail(e);
        } finally {
            inCycle = false;
        }
    }

    /** Returns the deadline of the next cycle. */
    private long pollAndFlush(Component current) {
        long startNs = System.nanoTime();
        deliverMessages(current);
        long deadlineNs = current.poll();
        deadlineNs = Math.min(deadlineNs, flusher.getAsLong());
        socketFlusher.run();
        current.onFlushed();
        recordCycle(startNs, System.nanoTime() - startNs);
        return deadlineNs;
    }

    /** {@link #wakeUp} writes the state before it reads {@link #sleepingThread}, so it either prevents the sleep or ends it. */
    private void sleep(long durationNs) {
        sleepingThread = Thread.currentThread();
        if (state.get() == State.RUNNING) {
            LockSupport.parkNanos(durationNs);
        }
        sleepingThread = null;
    }

    private void recordCycle(long startNs, long cycleNs) {
        if (startNs - windowStartNs > CYCLE_WINDOW_NS) {
            windowStartNs = startNs;
            previousMaxCycleNs = maxCycleNs;
            maxCycleNs = cycleNs;
        } else if (cycleNs > maxCycleNs) {
            maxCycleNs = cycleNs;
        }
    }

    private void queueMessage(QueuedMessage message) {
        queuedBytes.addAndGet(message.countBytes());
        messages.add(message);
    }

    /** Stops after the bytes that were queued on entry, so that a flow of messages cannot starve the poll. */
    private void deliverMessages(Component current) {
        long remainingBytes = queuedBytes.get();
        QueuedMessage next;
        while (remainingBytes > 0 && (next = messages.poll()) != null) {
            queuedBytes.addAndGet(-next.countBytes());
            remainingBytes -= next.countBytes();
            current.onMessage(next.senderNodeId, next.service, next.message);
        }
    }

    /** Netty reads sockets before it runs a timer, even one that is already due, but not between queued tasks. */
    private void scheduleTimer(long deadlineNs, long nowNs) {
        if (timer != null) {
            if (timerDeadlineNs <= deadlineNs) {
                return;
            }
            timer.cancel(false);
        }
        timerDeadlineNs = deadlineNs;
        timer = eventLoop.schedule(timerTask, deadlineNs - nowNs, TimeUnit.NANOSECONDS);
    }
}
