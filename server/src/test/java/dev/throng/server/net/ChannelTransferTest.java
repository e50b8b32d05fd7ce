package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.client.netty.internal.SocketWriter;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelTransferTest {
    private final BlockingQueue<String> acceptingThreadNames = new LinkedBlockingQueue<>();
    private final NetworkCounters counters = new NetworkCounters();

    @Test
    void completesTlsAndHttpHandshakesWhileSessionThreadIsBlocked(@TempDir Path directory) throws Exception {
        Credentials.generate(directory.resolve("credentials"), List.of());
        var credentials = new Credentials(directory.resolve("credentials"));
        var unblocked = new CompletableFuture<Boolean>();
        try (var loop = createLoop("first");
                var server = new WebSocketServer(List.of(createThread(loop, 0)), counters, 10)) {
            int port = bindServer(server, TlsContexts.create(credentials));
            loop.execute(unblocked::join);
            try (var socket = (SSLSocket) credentials
                    .createTrustingContext()
                    .getSocketFactory()
                    .createSocket(InetAddress.getLoopbackAddress(), port)) {
                socket.setSoTimeout(20_000);
                socket.startHandshake();
                assertThat(socket.getSession().getProtocol()).isEqualTo("TLSv1.3");
                socket.getOutputStream().write(WebSocketServerTest.UPGRADE_REQUEST.getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(StandardCharsets.US_ASCII)
                        .isEqualTo("HTTP/1.1 101");
            } finally {
                unblocked.complete(true);
            }
        }
    }

    @Test
    void countsHandshakeThatTheClientRejects(@TempDir Path directory) throws Exception {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        Credentials other = Credentials.generate(directory.resolve("other"), List.of());
        try (var loop = createLoop("first");
                var server = new WebSocketServer(List.of(createThread(loop, 0)), counters, 10);
                var socket = new Socket(
                        InetAddress.getLoopbackAddress(), bindServer(server, TlsContexts.create(credentials)));
                // The TCP socket stays open, so that no reset discards the alert.
                var secure = (SSLSocket) other.createTrustingContext()
                        .getSocketFactory()
                        .createSocket(socket, "127.0.0.1", socket.getPort(), false)) {
            assertThatThrownBy(secure::startHandshake).isInstanceOf(SSLException.class);
            await().until(() -> counters.clientHandshakesFailed.sum() == 1);
        }
    }

    @Test
    void prefersThreadWithFewerSessionsAndSockets() throws Exception {
        try (var busy = createLoop("busy");
                var idle = createLoop("idle");
                var server = new WebSocketServer(List.of(createThread(busy, 1), createThread(idle, 0)), counters, 10)) {
            URI uri = URI.create("ws://127.0.0.1:" + bindServer(server, null));
            HttpClient http = HttpClient.newHttpClient();
            try {
                for (String expectedName : List.of("idle", "idle", "idle", "busy", "idle")) {
                    http.newWebSocketBuilder()
                            .buildAsync(uri, new WebSocket.Listener() {})
                            .join();
                    assertThat(acceptingThreadNames.poll(20, TimeUnit.SECONDS)).startsWith(expectedName);
                }
            } finally {
                http.shutdownNow();
            }
        }
    }

    /** On one loop the registration completes before its listener is added, as when the handshake thread pauses between the two. */
    @Test
    void addsNoHandlerToChannelThatClosesDuringRegistration() throws Exception {
        try (var loop = createLoop("first")) {
            Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
            var connectionAdded = new CompletableFuture<Boolean>();
            var closer = new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRegistered(ChannelHandlerContext context) {
                    // This task runs right after the registration's listener.
                    loop.execute(
                            () -> connectionAdded.complete(channel.pipeline().get(WebSocketConnection.class) != null));
                    var _ = channel.close();
                    // Removes the handlers, as the session thread does during the pause.
                    channel.pipeline().fireChannelUnregistered();
                }
            };
            loop.getEventLoop().register(channel).sync();
            loop.execute(() -> {
                var writer = SocketWriter.install(channel, null, 1 << 20, () -> true);
                var transfer = new ChannelTransfer(List.of(createThread(loop, 0)), writer);
                channel.pipeline().addLast(transfer, closer);
            });

            assertThat(connectionAdded.get(20, TimeUnit.SECONDS)).isFalse();
        }
    }

    private static ComponentLoop createLoop(String threadName) {
        return new ComponentLoop(threadName, System::nanoTime, _ -> {});
    }

    private SessionThread createThread(ComponentLoop loop, int sessionCount) {
        return new SessionThread(
                loop,
                counters,
                _ -> {
                    acceptingThreadNames.add(Thread.currentThread().getName());
                    return null;
                },
                () -> sessionCount);
    }

    private static int bindServer(WebSocketServer server, TlsContexts tls) {
        return server.bind(new Sockets(tls, null), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }
}
