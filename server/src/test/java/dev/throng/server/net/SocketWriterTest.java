package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.netty.internal.FrameEncoder;
import dev.throng.client.netty.internal.FrameFormat;
import dev.throng.client.netty.internal.SocketWriter;
import dev.throng.client.netty.internal.WriteBatch;
import dev.throng.server.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The shared socket path against the JDK's sockets. It is tested in this module, which has both TLS providers. */
@Timeout(60)
class SocketWriterTest {
    enum Security {
        PLAINTEXT(null, null),
        BORINGSSL_13(SslProvider.OPENSSL, "TLSv1.3"),
        BORINGSSL_12(SslProvider.OPENSSL, "TLSv1.2"),
        JDK_13(SslProvider.JDK, "TLSv1.3"),
        JDK_12(SslProvider.JDK, "TLSv1.2");

        final SslProvider provider;
        final String protocol;

        Security(SslProvider provider, String protocol) {
            this.provider = provider;
            this.protocol = protocol;
        }
    }

    /** Splits the handshake messages and most records over several reads. */
    private static final int READ_BYTES = 97;

    private static Credentials credentials;

    private final EventLoopGroup loops = Sockets.createEventLoops("writer", 1);
    private final FrameEncoder encoder = new FrameEncoder(true);
    private final EmbeddedChannel decoder = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, 1 << 20));
    private final CompletableFuture<Channel> activeChannel = new CompletableFuture<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Random random = new Random(1);
    private final Socket tcpSocket = new Socket();
    private Socket peer = tcpSocket;
    private SocketWriter writer;

    @BeforeAll
    static void generateCredentials(@TempDir Path directory) throws Exception {
        Credentials.generate(directory.resolve("credentials"), List.of());
        credentials = new Credentials(directory.resolve("credentials"));
    }

    @AfterEach
    void disconnect() throws IOException {
        tcpSocket.close();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @EnumSource
    void keepsFramesWholeAndInOrderWhileTheSocketFillsAndDrains(Security security) throws Exception {
        connectPeer(security);
        var unreadMessages = new ArrayList<byte[]>();
        for (int round = 0; round < 4; round++) {
            for (int length : List.of(0, 1, 125, 126, 65_535, 65_536, 300_000, 7)) {
                unreadMessages.add(drawBytes(length));
                sendMessage(unreadMessages.getLast());
            }
            // An even round leaves bytes queued, so that the next one sends while the socket has room again.
            while (unreadMessages.size() > (round % 2 == 0 ? 2 : 0)) {
                assertThat(readMessage()).isEqualTo(unreadMessages.removeFirst());
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void keepsOrderThroughBatchesOfEverySize(Security security) throws Exception {
        connectPeer(security);
        var batch = new WriteBatch();
        var expectedMessages = new ArrayList<byte[]>();
        // With its 8 header bytes, a message of 32,760 bytes fills the batch exactly.
        for (int length : List.of(1_016, 0, 1_500, 32_760, 32_761, 3)) {
            for (int count = length > 1_500 ? 2 : 70; count > 0; count--) {
                expectedMessages.add(drawBytes(length));
            }
        }
        loops.execute(() -> {
            for (byte[] message : expectedMessages) {
                encoder.appendFrame(FrameFormat.OPCODE_BINARY, message, 0, message.length);
                encoder.moveFrames(writer, batch);
            }
            batch.flushWrites();
        });
        for (byte[] expected : expectedMessages) {
            assertThat(readMessage()).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource
    void closesConnectionWhosePeerNeverReads(Security security) throws Exception {
        Channel channel = connectPeer(security);
        for (int count = 0; count < 200 && channel.isOpen(); count++) {
            sendMessage(new byte[100_000]);
        }
        assertThat(channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void readsSplitRecordsAndClosesAtTheEndOfInput(Security security) throws Exception {
        Channel channel = connectPeer(security);
        for (int length : List.of(1, 2, 70, 71, 72, 73, 74, 75, 76, 16_384, 16_385, 50_000)) {
            assertEcho(length);
        }
        peer.shutdownOutput();
        assertThat(peer.getInputStream().read()).isEqualTo(-1);
        channel.closeFuture().sync();
        assertThat(failure).isNotDone();
    }

    @ParameterizedTest
    @EnumSource(names = {"BORINGSSL_13", "JDK_13"})
    void continuesAfterKeyUpdates(Security security) throws Exception {
        connectPeer(security);
        for (int count = 0; count < 3; count++) {
            ((SSLSocket) peer).startHandshake();
            assertEcho(3_000);
        }
    }

    @ParameterizedTest
    @EnumSource(names = "PLAINTEXT", mode = EnumSource.Mode.EXCLUDE)
    void reportsCorruptRecord(Security security) throws Exception {
        connectPeer(security);
        tcpSocket.getOutputStream().write(HexFormat.of().parseHex("1703030040" + "00".repeat(0x40)));
        assertThat(failure.get()).isInstanceOf(SSLException.class);
    }

    private Channel connectPeer(Security security) throws Exception {
        File keyFile = credentials.getGatewayFile().toFile();
        SslContext tls = security == Security.PLAINTEXT
                ? null
                : SslContextBuilder.forServer(keyFile, keyFile)
                        .sslProvider(security.provider)
                        .protocols(security.protocol)
                        .build();
        var initializer = new Sockets(null, null).createInitializer(channel -> {
            writer = SocketWriter.install(
                    channel, tls == null ? null : tls.newEngine(channel.alloc()), 1 << 20, () -> false);
            channel.pipeline().addLast(new EchoHandler());
        });
        var bootstrap = Sockets.createServer(loops, initializer)
                .childOption(ChannelOption.SO_SNDBUF, 64 << 10)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES));
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        tcpSocket.setSoTimeout(30_000);
        tcpSocket.setReceiveBufferSize(64 << 10);
        tcpSocket.connect(Sockets.bind(bootstrap, address, "port").localAddress());
        if (tls != null) {
            peer = credentials
                    .createTrustingContext()
                    .getSocketFactory()
                    .createSocket(tcpSocket, "127.0.0.1", tcpSocket.getPort(), false);
            ((SSLSocket) peer).startHandshake();
        }
        return activeChannel.get();
    }

    private byte[] drawBytes(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private void assertEcho(int length) throws IOException {
        byte[] expected = drawBytes(length);
        peer.getOutputStream().write(expected);
        assertThat(peer.getInputStream().readNBytes(length)).isEqualTo(expected);
    }

    private void sendMessage(byte[] message) {
        loops.submit(() -> {
                    encoder.appendFrame(FrameFormat.OPCODE_BINARY, message, 0, message.length);
                    encoder.flushFrames(writer);
                })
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

    private final class EchoHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            activeChannel.complete(context.channel());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            writer.writeBytes(input.nioBuffer());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failure.complete(cause);
            var _ = context.close();
        }
    }
}
