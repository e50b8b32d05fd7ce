package dev.throng.client.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;

/** Polls one epoll loop's sockets, and measures for how long more of them have been ready than one batch holds. */
final class ReadBacklog implements SelectStrategy {
    /** A tick's frames reach a thread's clients together, and reading them all would delay the inputs that are due. */
    static final int BATCH_SIZE = 24;

    /** Each ready socket has its turn within this time, even on a thread that is never idle. */
    private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private boolean backlogged;
    private long startNs;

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
        return readyCount > 0 || hasTasks ? readyCount : SelectStrategy.SELECT;
    }
}
