package dev.throng.client.netty;

import dev.throng.client.ClientLoop;
import dev.throng.client.ClientTransport;
import dev.throng.client.netty.internal.ReadBufferAllocator;
import dev.throng.client.netty.internal.TlsProviders;
import dev.throng.protocol.game.Limits;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Threads that run clients over real sockets. One thread serves many clients. */
public final class NettyClientGroup implements AutoCloseable {

    private final List<EventLoop> eventLoops = new ArrayList<>();
    private final List<ClientLoop> loops = new ArrayList<>();
    private final @Nullable Path trustCertificate;
    private final boolean polled;
    private @Nullable SslContext sslContext;

    /** Starts the threads. {@code trustCertificate} is a PEM file for wss, or null for the JDK's trust store. */
    public NettyClientGroup(int threadCount, @Nullable Path trustCertificate) {
        this(threadCount, trustCertificate, ClientTransport.DEFAULT);
    }

    /** As {@link #NettyClientGroup(int, Path)}, with the transport of all its clients. */
    public NettyClientGroup(int threadCount, @Nullable Path trustCertificate, ClientTransport transport) {
        this(threadCount, trustCertificate, transport, false);
    }

    /**
     * As {@link #NettyClientGroup(int, Path, ClientTransport)}. With {@code polled}, UDP sockets on Linux are read in {@link
     * ClientLoop#runBatch}, which saves a load generator about a third of its CPU time (journal/bot-cost.md). It is off by default because a
     * listener then learns of a frame, and a gateway of a loss, up to a tick later.
     */
    public NettyClientGroup(
            int threadCount, @Nullable Path trustCertificate, ClientTransport transport, boolean polled) {
        Limits.requireRange("threadCount", threadCount, 1, 1024);
        this.trustCertificate = trustCertificate;
        if (trustCertificate != null) {
            getSslContext(); // An unreadable file fails here, not in every connection.
        }
        boolean epoll = Epoll.isAvailable();
        this.polled = polled && epoll && transport == ClientTransport.UDP;
        var threads = new DefaultThreadFactory("throng-client", true);
        for (int index = 0; index < threadCount; index++) {
            var backlog = new ReadBacklog();
            var eventLoop = new MultiThreadIoEventLoopGroup(
                            1,
                            threads,
                            epoll
                                    ? EpollIoHandler.newFactory(ReadBacklog.BATCH_SIZE, () -> backlog)
                                    : NioIoHandler.newFactory())
                    .next();
            eventLoops.add(eventLoop);
            Bootstrap bootstrap = new Bootstrap()
                    .group(eventLoop)
                    .resolver(BackgroundResolver.SYSTEM)
                    .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
                    .option(ChannelOption.RECVBUF_ALLOCATOR, new ReadBufferAllocator())
                    .option(ChannelOption.TCP_NODELAY, true);
            loops.add(new NettyClientLoop(eventLoop, bootstrap, backlog, this::getSslContext, transport, this.polled));
        }
    }

    /** Returns whether the UDP sockets are read in {@link ClientLoop#runBatch}. */
    public boolean isPolled() {
        return polled;
    }

    /** Returns one loop per thread. Their clock is {@link System#nanoTime}. */
    public List<ClientLoop> getLoops() {
        return List.copyOf(loops);
    }

    /** Closes every connection and waits for the threads to end. Do not call it on one of them. */
    @Override
    public void close() {
        eventLoops.stream()
                .map(eventLoop -> eventLoop.parent().shutdownGracefully(0, 2, TimeUnit.SECONDS))
                .toList()
                .forEach(Future::syncUninterruptibly);
    }

    private synchronized SslContext getSslContext() {
        if (sslContext == null) {
            try {
                var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
                if (trustCertificate != null) {
                    builder.trustManager(trustCertificate.toFile());
                    if (!TlsProviders.isNativeUsable(readCertificates(trustCertificate))) {
                        builder.sslProvider(SslProvider.JDK);
                    }
                }
                sslContext = builder.build();
            } catch (IOException | CertificateException e) {
                throw new IllegalArgumentException("trustCertificate=%s is not usable".formatted(trustCertificate), e);
            }
        }
        return sslContext;
    }

    /** The JDK's parser skips text between certificates, but not a byte order mark. */
    private static Collection<? extends Certificate> readCertificates(Path file)
            throws IOException, CertificateException {
        byte[] ascii = Files.readString(file, StandardCharsets.ISO_8859_1)
                .replaceAll("\\P{ASCII}", "")
                .getBytes(StandardCharsets.US_ASCII);
        return CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(ascii));
    }
}
