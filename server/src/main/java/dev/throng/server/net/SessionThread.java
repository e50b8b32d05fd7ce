package dev.throng.server.net;

import dev.throng.client.netty.internal.FrameEncoder;
import dev.throng.client.netty.internal.WriteBatch;
import dev.throng.gateway.ClientConnection;
import dev.throng.gateway.TicketAcceptor;
import dev.throng.gateway.datagram.DatagramServer;
import dev.throng.protocol.client.SessionLimits;
import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A thread that serves client connections, and the buffers that they share. */
public final class SessionThread {
    /** Two thirds of the browsers' sockets are idle standbys. With this weight, sessions and sockets count equally in sum. */
    private static final int SESSION_WEIGHT = 3;

    final ComponentLoop loop;
    final NetworkCounters counters;
    final Function<ClientConnection, ClientConnection.Handler> acceptor;
    /** Holds the one message that is being delivered. */
    final byte[] messageBuffer = new byte[SessionLimits.MAX_CLIENT_MESSAGE_BYTES];

    final FrameEncoder frameEncoder = new FrameEncoder(false);

    /** It is empty outside a cycle. */
    final WriteBatch writes = new WriteBatch();

    private final IntSupplier sessionCount;
    private final AtomicInteger socketCount = new AtomicInteger();
    private final DatagramServer<UdpAddress> disabledDatagrams =
            new DatagramServer<>(System::nanoTime, new SecureRandom(), 0, null, (_, _, _) -> {});
    private volatile @Nullable UdpSocket udpSocket;

    private volatile @Nullable TicketAcceptor ticketAcceptor;

    /** {@code acceptor} runs on {@code loop}, and {@code sessionCount} on any thread. */
    public SessionThread(
            ComponentLoop loop,
            NetworkCounters counters,
            Function<ClientConnection, ClientConnection.Handler> acceptor,
            IntSupplier sessionCount) {
        this.loop = loop;
        this.counters = counters;
        this.acceptor = webSocket -> getDatagramServer().acceptConnection(webSocket, acceptor);
        this.sessionCount = sessionCount;
        loop.execute(() -> loop.setSocketFlusher(this::flushSockets));
    }

    /** Makes the thread read its clients in batches. {@code nextBatchNs} returns when the next inputs leave the gateway. */
    public void scheduleReads(LongSupplier nextBatchNs) {
        loop.execute(() -> loop.setReadSchedule(nowNs -> ReadSchedule.findNextReadNs(nowNs, nextBatchNs.getAsLong())));
    }

    /** Call it before the UDP sockets are bound. */
    public void setTicketAcceptor(TicketAcceptor ticketAcceptor) {
        this.ticketAcceptor = ticketAcceptor;
    }

    public ComponentLoop getLoop() {
        return loop;
    }

    public int getSessionCount() {
        return sessionCount.getAsInt();
    }

    /** Use the result only on this thread. */
    public DatagramServer<UdpAddress> getDatagramServer() {
        UdpSocket socket = udpSocket;
        return socket == null ? disabledDatagrams : socket.getServer();
    }

    @Nullable
    UdpSocket findUdpSocket() {
        return udpSocket;
    }

    void setUdpSocket(UdpSocket socket) {
        if (ticketAcceptor != null) {
            socket.getServer().acceptTickets(ticketAcceptor);
        }
        udpSocket = socket;
        loop.execute(socket::start);
    }

    /** Requests a cycle for a message or a datagram that has been delivered. */
    void onClientInput() {
        loop.onSocketRead();
    }

    private void flushSockets() {
        UdpSocket socket = udpSocket;
        if (socket != null) {
            socket.flushDatagrams();
        }
        writes.flushWrites();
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
