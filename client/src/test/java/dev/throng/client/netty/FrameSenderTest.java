package dev.throng.client.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FrameSenderTest {
    private final FrameEncoder encoder = new FrameEncoder();
    private final EmbeddedChannel decoder = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, 1 << 20));
    private MultiThreadIoEventLoopGroup group;
    private Channel channel;
    private Socket peer;
    private FrameSender sender;

    @BeforeEach
    void connect() throws IOException {
        assumeTrue(Epoll.isAvailable());
        group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            channel = new Bootstrap()
                    .group(group)
                    .channel(EpollSocketChannel.class)
                    .option(ChannelOption.SO_SNDBUF, 8192)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(server.getLocalSocketAddress())
                    .syncUninterruptibly()
                    .channel();
            peer = server.accept();
        }
        sender = new FrameSender(channel, false);
    }

    @AfterEach
    void disconnect() throws IOException {
        if (group != null) {
            peer.close();
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void keepsFramesWholeAndInOrderWhileTheSocketFillsAndDrains() throws IOException {
        var random = new Random(1);
        var unreadMessages = new ArrayList<byte[]>();
        for (int round = 0; round < 4; round++) {
            for (int length : List.of(0, 1, 125, 126, 65_535, 65_536, 300_000, 7)) {
                var message = new byte[length];
                random.nextBytes(message);
                unreadMessages.add(message);
                sendMessage(message);
            }
            // An even round leaves bytes queued, so that the next one sends while the socket has room again.
            while (unreadMessages.size() > (round % 2 == 0 ? 2 : 0)) {
                assertThat(readMessage()).isEqualTo(unreadMessages.removeFirst());
            }
        }
    }

    @Test
    void closesConnectionWhosePeerNeverReads() {
        for (int count = 0; count < 200 && channel.isOpen(); count++) {
            sendMessage(new byte[100_000]);
        }
        assertThat(channel.isOpen()).isFalse();
    }

    private void sendMessage(byte[] message) {
        channel.eventLoop()
                .submit(() ->
                        sender.sendFrame(encoder.encodeFrame(FrameEncoder.OPCODE_BINARY, message, 0, message.length)))
                .syncUninterruptibly();
    }

    private byte[] readMessage() throws IOException {
        var bytes = new byte[4096];
        while (decoder.inboundMessages().isEmpty()) {
            int length = peer.getInputStream().read(bytes);
            decoder.writeInbound(Unpooled.wrappedBuffer(Arrays.copyOf(bytes, length)));
        }
        BinaryWebSocketFrame frame = decoder.readInbound();
        byte[] message = ByteBufUtil.getBytes(frame.content());
        frame.release();
        return message;
    }
}
