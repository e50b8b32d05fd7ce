package dev.throng.client.netty;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.Connector;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.ThrongClients;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One Netty event loop as a {@link ClientLoop}. */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report their own exceptions.
final class NettyClientLoop implements ClientLoop, Connector {
    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final Supplier<SslContext> sslContext;
    private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    private byte[] messageBuffer = new byte[16 << 10];

    NettyClientLoop(EventLoop eventLoop, Bootstrap bootstrap, Supplier<SslContext> sslContext) {
        this.eventLoop = eventLoop;
        this.bootstrap = bootstrap;
        this.sslContext = sslContext;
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
        return ThrongClients.login(this, this, random.split(), options, listener);
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        long nowNs = nanoTime();
        try {
            eventLoop.schedule(() -> runTask(task), timeNs <= nowNs ? 0 : timeNs - nowNs, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
            if (!eventLoop.isShuttingDown()) {
                throw e;
            }
        }
    }

    @Override
    public Connection connect(String address, Listener listener) {
        var connection = new WebSocketConnection(this, listener);
        connection.open(bootstrap, address, sslContext);
        return connection;
    }

    /** Copies {@code content} to the start of a buffer that is valid until the next call. */
    byte[] copyMessage(ByteBuf content) {
        int length = content.readableBytes();
        if (length > messageBuffer.length) {
            messageBuffer = new byte[Math.max(length, messageBuffer.length * 2)];
        }
        content.getBytes(content.readerIndex(), messageBuffer, 0, length);
        return messageBuffer;
    }

    /** Reports an exception from the application, which Netty would leave unseen in a future. */
    static void reportException(Throwable exception) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
    }

    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            reportException(e);
        }
    }
}
