package dev.throng.client.netty;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.ClientTransport;
import dev.throng.client.Connector;
import dev.throng.client.DatagramConnector;
import dev.throng.client.DatagramSockets;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.ThrongClients;
import dev.throng.client.netty.internal.FrameEncoder;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContext;
import io.netty.resolver.AddressResolver;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One Netty event loop as a {@link ClientLoop}. */
final class NettyClientLoop implements ClientLoop, Connector, DatagramSockets {
    private final IoEventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final Supplier<SslContext> sslContext;
    private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    private final FrameEncoder encoder = new FrameEncoder(true);
    private final DatagramBuffer datagramBuffer = new DatagramBuffer();
    private final TimerQueue timers;
    private final Connector connector;
    private final ReadBacklog backlog;
    private final @Nullable SocketPoller poller;

    /** Netty refuses to return it once the loop is shutting down, when a UDP offer can still arrive. */
    private final AddressResolver<InetSocketAddress> resolver;

    private byte[] messageBuffer = new byte[16 << 10];

    NettyClientLoop(
            IoEventLoop eventLoop,
            Bootstrap bootstrap,
            ReadBacklog backlog,
            Supplier<SslContext> sslContext,
            ClientTransport transport,
            boolean polled) {
        this.backlog = backlog;
        this.eventLoop = eventLoop;
        this.bootstrap = bootstrap;
        this.sslContext = sslContext;
        resolver = BackgroundResolver.SYSTEM.getResolver(eventLoop);
        timers = new TimerQueue(eventLoop);
        backlog.setTimers(timers);
        boolean udp = transport == ClientTransport.UDP;
        connector = udp ? new DatagramConnector(this, this, this, new SecureRandom()) : this;
        poller = polled ? new SocketPoller(datagramBuffer) : null;
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        if (!eventLoop.inEventLoop()) {
            throw new IllegalStateException("login must be called on the loop's thread; use schedule");
        }
        options.gatewayAddresses().forEach(WebSocketConnection::parseAddress);
        return ThrongClients.login(this, connector, random.split(), options, listener);
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        timers.schedule(timeNs, task);
    }

    @Override
    public long deferTimeout(long deadlineNs) {
        return timers.deferTimeout(deadlineNs);
    }

    @Override
    public long getReadBacklogNs() {
        return backlog.getDurationNs();
    }

    @Override
    public void runBatch(List<ThrongClient> clients, Runnable task) {
        if (poller != null && connector instanceof DatagramConnector datagrams) {
            datagrams.runBatch(clients, task);
        } else {
            task.run();
        }
    }

    @Override
    public long getReadDelayNs() {
        return poller == null ? 0 : poller.getReadDelayNs();
    }

    @Override
    public void readRequestedSockets() {
        if (poller != null) {
            poller.readRequestedSockets();
        }
    }

    @Override
    public Connection connect(String address, Listener listener) {
        var connection = new WebSocketConnection(this, listener);
        connection.open(bootstrap, address, sslContext);
        return connection;
    }

    @Override
    public DatagramSockets.Socket openSocket(String host, int port, DatagramSockets.Receiver receiver) {
        return ResolvingUdpSocket.openSocket(
                resolver.resolve(InetSocketAddress.createUnresolved(host, port)),
                address -> openResolvedUdpSocket(address, port, receiver));
    }

    private DatagramSockets.Socket openResolvedUdpSocket(String host, int port, DatagramSockets.Receiver receiver) {
        return Epoll.isAvailable()
                ? EpollUdpSocket.openSocket(eventLoop, datagramBuffer, backlog, poller, host, port, receiver)
                : new NioUdpSocket(eventLoop, datagramBuffer, host, port, receiver);
    }

    FrameEncoder getEncoder() {
        return encoder;
    }

    /** Returns a buffer of at least {@code length} bytes, which is valid until the next call. */
    byte[] getMessageBuffer(int length) {
        if (length > messageBuffer.length) {
            messageBuffer = new byte[Math.max(length, messageBuffer.length * 2)];
        }
        return messageBuffer;
    }

    /** Reports an exception from the application, which Netty would leave unseen in a future. */
    static void reportException(Throwable exception) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
    }
}
