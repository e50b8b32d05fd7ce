package dev.throng.client.netty;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Roster;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A loopback server that logs avatar 7 in, and closes the connection as fenced with the first input's heading. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ScriptedGateway implements AutoCloseable {
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Channel server;

    /** {@code sslContext} is null for plain WebSocket. */
    ScriptedGateway(SslContext sslContext) {
        server = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(8192),
                                        new WebSocketServerProtocolHandler("/"),
                                        new Script());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
    }

    int getPort() {
        return ((InetSocketAddress) server.localAddress()).getPort();
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static final class Script extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
            byte[] bytes = ByteBufUtil.getBytes(frame.content());
            if (bytes[0] == InputQueue.MESSAGE_TAG) {
                context.writeAndFlush(new CloseWebSocketFrame(CloseCode.FENCED, "heading=" + bytes[5]));
            } else if (bytes[0] == ClientMessage.HELLO_TAG) {
                sendInTwoFragments(context, new GatewayMessage.Welcome(7, new Endpoint(1, "a", "ws://127.0.0.1:1/")));
            } else if (bytes[0] != DatagramFormat.REQUEST_TAG
                    && bytes[0] != TicketMessage.REQUEST_TAG
                    && ClientMessage.CODEC.decode(bytes) instanceof ClientMessage.Login login) {
                var state = new AvatarState(
                        7, 1, 0, login.spawn(), 0, Roster.NONE, List.of(), List.of(), List.of(), new byte[100_000]);
                sendInTwoFragments(context, new GatewayMessage.Attached(1, state));
                byte[] firstFrame = {0, 0, 0, 1, 2, 0};
                context.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(firstFrame)));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private static void sendInTwoFragments(ChannelHandlerContext context, GatewayMessage message) {
            byte[] bytes = GatewayMessage.CODEC.encode(message);
            context.write(new BinaryWebSocketFrame(false, 0, Unpooled.wrappedBuffer(bytes, 0, 1)));
            context.writeAndFlush(
                    new ContinuationWebSocketFrame(true, 0, Unpooled.wrappedBuffer(bytes, 1, bytes.length - 1)));
        }
    }
}
