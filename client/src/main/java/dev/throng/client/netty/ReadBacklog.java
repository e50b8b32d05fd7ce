package dev.throng.client.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Polls one epoll loop's sockets, and measures for how long more of them have been ready than one batch holds. */
final class ReadBacklog implements SelectStrategy {
    /** A tick's frames reach a thread's clients together, and reading them all would delay the inputs that are due. */
    static final int BATCH_SIZE = 24;

    /** Each ready socket has its turn within this time, even on a thread that is never idle. */
    private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private LongSupplier imminentDelayNs = () -> 0;
    private boolean backlogged;
    private long startNs;

    void setTimers(TimerQueue timers) {
        imminentDelayNs = timers::findImminentDelayNs;
    }

    long getDurationNs() {
        return backlogged ? Math.min(System.nanoTime() - startNs, MAX_DURATION_NS) : 0;
    }

    @Override
    public int calculateStrategy(IntSupplier pollSockets, boolean hasTasks) throws Exception {
        int readyCount = pollSockets.get();
        if (!backlogged) {
            startNs = System.nanoTime();
        }
        backlogged = readyCount >= BATCH_SIZE;
        if (readyCount > 0 || hasTasks) {
            return readyCount;
        }
        // A thread that must wake within a millisecond reads its sockets then. In epoll, each message would wake it.
        long delayNs = imminentDelayNs.getAsLong();
        if (delayNs == 0) {
            return SelectStrategy.SELECT;
        }
        LockSupport.parkNanos(delayNs);
        return 0;
    }
}
