package dev.throng.server.net;

import dev.throng.client.netty.internal.SocketWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a client's socket from its handshake thread to the session thread with the least load. It does so at the first
 * application data, which proves that any TLS handshake is complete.
 */
final class ChannelTransfer extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelTransfer.class);
    private static final long FIRST_DATA_TIMEOUT_SECONDS = 10;

    private final List<SessionThread> threads;
    private final SocketWriter writer;
    private final NetworkCounters counters;
    private final Future<?> timeout;
    private final ByteBuf receivedBytes = Unpooled.buffer();

    ChannelTransfer(Channel channel, List<SessionThread> threads, SocketWriter writer, NetworkCounters counters) {
        super(ByteBuf.class);
        this.threads = threads;
        this.writer = writer;
        this.counters = counters;
        timeout = Sockets.closeAfter(channel, FIRST_DATA_TIMEOUT_SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        receivedBytes.writeBytes(input);
        // Only the first cancellation succeeds.
        if (timeout.cancel(false)) {
            context.deregister().addListener(_ -> registerChannel(context));
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        timeout.cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SSLException || cause.getCause() instanceof SSLException) {
            counters.clientHandshakesFailed.increment();
            // Logs the 1st, 2nd, 4th... failure, since anybody can cause one.
            long failedCount = counters.clientHandshakesFailed.sum();
            if (Long.bitCount(failedCount) == 1) {
                LOG.warn("A client's TLS handshake failed (failedCount={}): {}", failedCount, cause.getMessage());
            }
        }
        var _ = context.close();
    }

    private void registerChannel(ChannelHandlerContext context) {
        Channel channel = context.channel();
        if (!channel.isOpen()) {
            // A channel that closes after its deregistration does not release its handlers by itself.
            channel.pipeline().fireChannelUnregistered();
            return;
        }
        SessionThread thread = threads.stream()
                .min(Comparator.comparingInt(SessionThread::getLoad))
                .orElseThrow();
        thread.countSocket(channel);
        thread.loop.getEventLoop().register(channel).addListener(registration -> {
            // If this listener was added late, the session thread can have closed the channel already.
            if (registration.isSuccess() && channel.isOpen()) {
                channel.pipeline()
                        .addLast(
                                new HttpRequestDecoder(HttpLimits.createDecoderConfig()),
                                new WebSocketUpgrade(thread, writer));
                context.fireChannelRead(receivedBytes);
                channel.pipeline().remove(this);
            }
        });
    }
}
