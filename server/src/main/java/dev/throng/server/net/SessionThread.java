package dev.throng.server.net;

import dev.throng.client.netty.internal.FrameEncoder;
import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.client.SessionLimits;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** A thread that serves client connections, and the buffers that they share. */
public final class SessionThread {
    /** Two thirds of the sockets are idle standbys. With this weight, sessions and sockets count equally in sum. */
    private static final int SESSION_WEIGHT = 3;

    final ComponentLoop loop;
    final NetworkCounters counters;
    final Function<ClientConnection, ClientConnection.Handler> acceptor;
    /** Holds the one message that is being delivered. */
    final byte[] messageBuffer = new byte[SessionLimits.MAX_CLIENT_MESSAGE_BYTES];

    final FrameEncoder frameEncoder = new FrameEncoder(false);

    private final IntSupplier sessionCount;
    private final AtomicInteger socketCount = new AtomicInteger();

    /** {@code acceptor} runs on {@code loop}, and {@code sessionCount} on any thread. */
    public SessionThread(
            ComponentLoop loop,
            NetworkCounters counters,
            Function<ClientConnection, ClientConnection.Handler> acceptor,
            IntSupplier sessionCount) {
        this.loop = loop;
        this.counters = counters;
        this.acceptor = acceptor;
        this.sessionCount = sessionCount;
    }

    public ComponentLoop getLoop() {
        return loop;
    }

    public int getSessionCount() {
        return sessionCount.getAsInt();
    }

    /** Standbys count because a failover turns them into sessions. */
    int getLoad() {
        return SESSION_WEIGHT * getSessionCount() + socketCount.get();
    }

    void countSocket(Channel channel) {
        socketCount.incrementAndGet();
        channel.closeFuture().addListener(_ -> socketCount.decrementAndGet());
    }
}
