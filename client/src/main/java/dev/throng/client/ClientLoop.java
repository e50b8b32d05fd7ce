package dev.throng.client;

import dev.throng.protocol.node.Clock;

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
}
