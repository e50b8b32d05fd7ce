package dev.throng.server.net;

import dev.throng.client.netty.internal.SocketWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Comparator;
import java.util.List;

/** Moves a client's socket from its handshake thread to the session thread with the least load, and installs a {@link WebSocketConnection}. */
final class ChannelTransfer extends SimpleChannelInboundHandler<ByteBuf> {
    private final List<SessionThread> threads;
    private final SocketWriter writer;

    /** What has followed the upgrade request. */
    private final ByteBuf receivedBytes = Unpooled.buffer(0);

    ChannelTransfer(List<SessionThread> threads, SocketWriter writer) {
        super(ByteBuf.class);
        this.threads = threads;
        this.writer = writer;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.deregister().addListener(_ -> registerChannel(context));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        receivedBytes.writeBytes(input);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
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
                var connection = new WebSocketConnection(thread, channel, writer);
                channel.pipeline().addLast(connection);
                connection.open();
                context.fireChannelRead(receivedBytes);
                channel.pipeline().remove(this);
            }
        });
    }
}
