package dev.throng.client.netty;

import dev.throng.protocol.game.Limits;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One event loop's timers. Each deadline is rounded up to a whole millisecond of {@link System#nanoTime}, so that the
 * timers of thousands of clients share one Netty task and one wake-up.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report their own exceptions.
final class TimerQueue {
    /** A timer that is this late shows a stall of the thread. */
    private static final long MIN_STALL_NS = Limits.TICK_NS;

    /** After a stall, the thread reads every socket within a tick, and a gateway that shared the stall sends within another. */
    private static final long RECOVERY_NS = 2 * Limits.TICK_NS;

    /** A thread that is always late must still notice a failure. */
    private static final long MAX_DEFERRAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop eventLoop;
    private long recoveryEndNs = Long.MIN_VALUE;

    /** Netty's map does not mix its keys, so consecutive ones would form one long probe sequence. */
    private final Long2ObjectHashMap<List<Runnable>> tasksByDueMs = new Long2ObjectHashMap<>();

    TimerQueue(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Runs {@code task} at {@code timeNs} or less than 1 ms later. Any thread may call it. */
    void schedule(long timeNs, Runnable task) {
        long nowNs = System.nanoTime();
        if (timeNs <= nowNs || !eventLoop.inEventLoop()) {
            submit(timeNs <= nowNs ? 0 : timeNs - nowNs, () -> runTask(task));
            return;
        }
        long dueMs = Math.ceilDiv(timeNs, TimeUnit.MILLISECONDS.toNanos(1));
        List<Runnable> tasks = tasksByDueMs.get(dueMs);
        if (tasks == null) {
            tasks = new ArrayList<>();
            tasksByDueMs.put(dueMs, tasks);
            submit(TimeUnit.MILLISECONDS.toNanos(dueMs) - nowNs, () -> runDueTasks(dueMs));
        }
        tasks.add(task);
    }

    /** Returns the time until the next whole millisecond if the earliest timer is due then, and otherwise 0. */
    long findImminentDelayNs() {
        long nowNs = System.nanoTime();
        long nextMs = Math.ceilDiv(nowNs, TimeUnit.MILLISECONDS.toNanos(1));
        return tasksByDueMs.containsKey(nextMs) && !tasksByDueMs.containsKey(nextMs - 1)
                ? TimeUnit.MILLISECONDS.toNanos(nextMs) - nowNs
                : 0;
    }

    /** Implements {@link dev.throng.client.ClientLoop#deferTimeout}. */
    long deferTimeout(long deadlineNs) {
        return recoveryEndNs <= deadlineNs ? deadlineNs : Math.min(recoveryEndNs, deadlineNs + MAX_DEFERRAL_NS);
    }

    private void runDueTasks(long dueMs) {
        long nowNs = System.nanoTime();
        if (nowNs - TimeUnit.MILLISECONDS.toNanos(dueMs) >= MIN_STALL_NS) {
            recoveryEndNs = nowNs + RECOVERY_NS;
        }
        tasksByDueMs.remove(dueMs).forEach(TimerQueue::runTask);
    }

    private void submit(long delayNs, Runnable task) {
        try {
            eventLoop.schedule(task, delayNs, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
            if (!eventLoop.isShuttingDown()) {
                throw e;
            }
        }
    }

    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            NettyClientLoop.reportException(e);
        }
    }
}
