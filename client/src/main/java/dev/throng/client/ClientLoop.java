package dev.throng.client;

import dev.throng.protocol.node.Clock;
import java.util.List;

/** One thread and its clients: a Netty event loop over real sockets, or the simulator. */
public interface ClientLoop extends Clock {
    /** Starts a login. Call it on this loop's thread. */
    ThrongClient login(LoginOptions options, ClientListener listener);

    /** Runs {@code task} on this loop's thread at {@code timeNs} of this loop's clock. Any thread may call it. */
    void schedule(long timeNs, Runnable task);

    /** Returns how long a message that has arrived may have waited for this thread, or 0 if it is not behind. */
    default long getReadBacklogNs() {
        return 0;
    }

    /**
     * Returns when a timeout that is due at {@code deadlineNs} should expire. That is later while this thread has just been stalled: the
     * answer may be unread, or its sender may have shared the stall.
     */
    default long deferTimeout(long deadlineNs) {
        return deadlineNs;
    }

    /**
     * On a loop with polled sockets, delivers the datagrams that have reached {@code clients}, runs {@code task}, and then sends each
     * client's messages together. Call it on this loop's thread, every tick for each open client. Any other loop only runs the task.
     */
    default void runBatch(List<ThrongClient> clients, Runnable task) {
        task.run();
    }

    /** Returns how long the message that is being delivered has waited in a polled socket, and otherwise 0. */
    default long getReadDelayNs() {
        return 0;
    }
}
