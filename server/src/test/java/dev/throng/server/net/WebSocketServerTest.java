package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.client.netty.internal.SocketWriter;
import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebSocketServerTest {
    private static final int MAX_SOCKET_COUNT = 20;
    static final String UPGRADE_REQUEST = """
            GET / HTTP/1.1\r
            Host: localhost\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            Sec-WebSocket-Version: 13\r
            \r
            """;

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final ComponentLoop loop = new ComponentLoop("gateway", System::nanoTime, failures::add);
    private final BlockingQueue<ClientConnection> accepted = new LinkedBlockingQueue<>();
    private final Queue<String> charges = new ConcurrentLinkedQueue<>();
    private final AtomicInteger closedCount = new AtomicInteger();
    private final NetworkCounters counters = new NetworkCounters();
    private final SessionThread thread = new SessionThread(loop, counters, this::acceptEcho, () -> 0);
    private final WebSocketServer server = new WebSocketServer(List.of(thread), counters, MAX_SOCKET_COUNT);
    private final int port =
            server.bind(new Sockets(null, null), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    private final HttpClient http = HttpClient.newHttpClient();

    /** The JDK's WebSocket client, an implementation independent of ours. */
    private static final class Client implements WebSocket.Listener {
        final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
        final CompletableFuture<String> closure = new CompletableFuture<>();
        final CompletableFuture<Integer> pongLength = new CompletableFuture<>();
        final ByteArrayOutputStream parts = new ByteArrayOutputStream();

        @Override
        public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
            while (data.hasRemaining()) {
                parts.write(data.get());
            }
            if (last) {
                messages.add(parts.toByteArray());
                parts.reset();
            }
            socket.request(1);
            return null;
        }

        @Override
        public CompletionStage<?> onPong(WebSocket socket, ByteBuffer data) {
            pongLength.complete(data.remaining());
            socket.request(1);
            return null;
        }

        @Override
        public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
            closure.complete(code + " " + reason);
            return null;
        }

        byte[] take() throws InterruptedException {
            return messages.poll(20, TimeUnit.SECONDS);
        }

        String waitForClosure() throws Exception {
            return closure.get(20, TimeUnit.SECONDS);
        }
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        server.close();
        loop.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void acceptsABacklogInOneCycle() throws Exception {
        var blocked = new CompletableFuture<Void>();
        var connected = new CompletableFuture<Void>();
        var refusedCount = new CompletableFuture<Long>();
        server.handshakeLoops.next().execute(() -> {
            blocked.complete(null);
            connected.join();
            // Netty reads the ready sockets once before it runs a timer.
            var _ = server.handshakeLoops
                    .next()
                    .schedule(
                            () -> refusedCount.complete(counters.clientConnectionsRefused.sum()), 0, TimeUnit.SECONDS);
        });
        blocked.join();
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < MAX_SOCKET_COUNT + 5) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            connected.complete(null);
            assertThat(refusedCount.get(20, TimeUnit.SECONDS)).isEqualTo(5);
        } finally {
            connected.complete(null);
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void echoesMessagesAtEachLengthBoundary() throws Exception {
        var client = new Client();
        WebSocket socket = connect(client);
        for (int length : new int[] {0, 1, 125, 126, 127, 4000, SessionLimits.MAX_CLIENT_MESSAGE_BYTES}) {
            var message = new byte[length];
            new Random(length).nextBytes(message);
            socket.sendBinary(ByteBuffer.wrap(message), true).join();
            assertThat(client.take()).isEqualTo(message);
        }
        ClientConnection connection = accepted.take();
        for (int length : new int[] {0xFFFF, 0x10000, 1 << 20}) {
            loop.execute(() -> connection.send(new byte[length + 1], 1, length));
            assertThat(client.take()).hasSize(length);
        }
    }

    @Test
    void joinsFragmentsAroundPing() throws Exception {
        var client = new Client();
        WebSocket socket = connect(client);
        socket.sendBinary(ByteBuffer.wrap(new byte[] {1, 2}), false).join();
        socket.sendPing(ByteBuffer.allocate(3)).join();
        socket.sendBinary(ByteBuffer.wrap(new byte[] {3}), true).join();
        assertThat(client.take()).containsExactly(1, 2, 3);
        assertThat(client.pongLength).isCompletedWithValue(3);
    }

    @Test
    void chargesPingsPongsAndFragments() throws Exception {
        var client = new Client();
        WebSocket socket = connect(client);
        socket.sendBinary(ByteBuffer.allocate(0), false).join();
        socket.sendPing(ByteBuffer.allocate(3)).join();
        socket.sendPong(ByteBuffer.allocate(5)).join();
        socket.sendBinary(ByteBuffer.wrap(new byte[] {3}), true).join();
        assertThat(client.take()).containsExactly(3);
        assertThat(charges).contains("packet", "control 3", "control 5");
    }

    @Test
    void closesOnlyTheClientThatSendsOversizedOrTextMessage() throws Exception {
        var healthy = new Client();
        WebSocket healthySocket = connect(healthy);
        var oversized = new Client();
        var _ = connect(oversized).sendBinary(ByteBuffer.allocate(SessionLimits.MAX_CLIENT_MESSAGE_BYTES + 1), true);
        var text = new Client();
        var _ = connect(text).sendText("text", true);
        assertThat(oversized.waitForClosure())
                .isEqualTo("1009 message exceeds maxBytes=" + SessionLimits.MAX_CLIENT_MESSAGE_BYTES);
        assertThat(text.waitForClosure()).startsWith("1003 ");
        await().until(() -> closedCount.get() == 2);
        healthySocket.sendBinary(ByteBuffer.wrap(new byte[] {9}), true).join();
        assertThat(healthy.take()).containsExactly(9);
    }

    /** The mask is 0. An embedded channel runs no timeout, so only the handshake can close it. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "status code is echoed, 8883 00000000 0fa1 61, 0fa1",
        "no status code, 8880 00000000, ''",
        "close payload of one byte, 8881 00000000 03, 03ea",
        "reserved status code, 8882 00000000 03ed, 03ea",
        "status code above 4999, 8882 00000000 1388, 03ea",
        "reason is not UTF-8, 8883 00000000 03e8 ff, 03ef",
        "unmasked frame, 8201 07, 03ea",
        "reserved bit, c280 00000000, 03ea",
        "reserved opcode, 8380 00000000, 03ea",
        "needless 16-bit length, 82fe 0001 00000000 07, 03ea",
        "needless 64-bit length, 82ff 0000000000000001 00000000 07, 03ea",
        "fragmented ping, 0980 00000000, 03ea",
        "continuation without a start, 8080 00000000, 03ea",
        "text, 8181 00000000 61, 03eb"
    })
    void completesCloseHandshake(String description, String frame, String expectedCode) {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.pipeline()
                .addLast(new WebSocketConnection(
                        thread, channel, SocketWriter.install(channel, null, 1 << 20, () -> false)));
        String pingAndClose = "8980 00000000 8880 00000000";
        for (byte next : HexFormat.of().parseHex((frame + pingAndClose).replace(" ", ""))) {
            if (channel.isOpen()) {
                channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
            }
        }
        ByteBuf reply = channel.readOutbound();
        assertThat(ByteBufUtil.hexDump(reply)).matches(expectedCode.isEmpty() ? "8800" : "88.." + expectedCode + ".*");
        reply.release();
        assertThat(channel.outboundMessages()).allMatch(Unpooled.EMPTY_BUFFER::equals);
        assertThat(channel.isOpen()).as(description).isFalse();
    }

    @Test
    void reportsBackpressureWithoutPongsAlthoughTheKernelHasTakenEverything() throws Exception {
        try (Socket _ = connectRaw()) {
            ClientConnection connection = accepted.take();
            loop.execute(() -> connection.send(new byte[4000], 0, 4000));
            await().until(() -> !loop.call(() -> {
                        connection.send(new byte[200], 0, 200);
                        return connection.isWritable();
                    })
                    .join());
        }
    }

    @Test
    void truncatesCloseReasonAtCharacterBoundary() throws Exception {
        var client = new Client();
        connect(client);
        ClientConnection connection = accepted.take();
        loop.execute(() -> connection.close(4000, "é".repeat(100)));
        assertThat(client.waitForClosure()).isEqualTo("4000 " + "é".repeat(61));
    }

    @Test
    void servesTlsWithClusterCertificate(@TempDir Path directory) throws Exception {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        int tlsPort = server.bind(
                new Sockets(TlsContexts.create(credentials), null),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var client = new Client();
        try (HttpClient secure = HttpClient.newBuilder()
                .sslContext(credentials.createTrustingContext())
                .build()) {
            WebSocket socket = secure.newWebSocketBuilder()
                    .buildAsync(URI.create("wss://127.0.0.1:" + tlsPort), client)
                    .join();
            socket.sendBinary(ByteBuffer.wrap(new byte[] {5}), true).join();
            assertThat(client.take()).containsExactly(5);
            socket.abort();
        }
    }

    @Test
    void reportsBackpressureThenDisconnectsClientThatNeverReads() throws Exception {
        try (Socket _ = connectRaw()) {
            ClientConnection connection = accepted.take();
            var frame = new byte[1 << 20];
            boolean writable = loop.call(() -> {
                        connection.send(frame, 0, frame.length);
                        return connection.isWritable();
                    })
                    .join();
            assertThat(writable).isFalse();
            for (int index = 0; index < 10; index++) {
                loop.execute(() -> connection.send(frame, 0, frame.length));
            }
            await().until(() -> closedCount.get() == 1);
        }
    }

    @Test
    void keepsOrderThroughQueuedMessagesAndPartialWrites() throws Exception {
        var client = new Client();
        connect(client);
        ClientConnection connection = accepted.take();
        var random = new Random(2);
        for (int round = 0; round < 5; round++) {
            List<byte[]> messages = new ArrayList<>();
            for (int index = 0; index < 900; index++) {
                messages.add(new byte[random.nextInt(3000)]);
                random.nextBytes(messages.getLast());
            }
            loop.execute(() -> {
                for (int index = 0; index < messages.size(); index++) {
                    byte[] message = messages.get(index);
                    if (index % 9 < 4) {
                        connection.enqueue(message);
                    } else {
                        connection.send(message, 0, message.length);
                    }
                }
            });
            for (byte[] expected : messages) {
                assertThat(Arrays.equals(client.take(), expected)).isTrue();
            }
        }
    }

    @Test
    void keepsIncompleteFrameWhileOtherClientsAreRead() throws Exception {
        try (Socket socket = connectRaw()) {
            accepted.take();
            socket.getOutputStream().write(new byte[] {(byte) 0x82, (byte) 0x82, 0, 0, 0, 0, 7});
            var other = new Client();
            connect(other).sendBinary(ByteBuffer.allocate(50), true).join();
            assertThat(other.take()).hasSize(50);
            socket.getOutputStream().write(8);
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes()).endsWith(0x82, 2, 7, 8);
        }
    }

    @Test
    void refusesInvalidUpgradeRequests() throws Exception {
        Map<String, Integer> expectedStatuses = Map.of(
                UPGRADE_REQUEST.replace("Version: 13", "Version: 8"),
                426,
                UPGRADE_REQUEST.replace("Upgrade: websocket", "Upgrade: h2c"),
                426,
                UPGRADE_REQUEST.replace("GET", "POST"),
                400,
                UPGRADE_REQUEST.replace("HTTP/1.1", "HTTP/1.0"),
                400,
                UPGRADE_REQUEST.replace("Host", "Other"),
                400,
                UPGRADE_REQUEST.replace("Sec-WebSocket-Key", "Other"),
                400,
                UPGRADE_REQUEST.replace("AAAAAA==", "AA=="),
                400,
                UPGRADE_REQUEST.replace("Host:", "Content-Length: 1\r\nHost:") + "x",
                400,
                "not HTTP\r\n\r\n",
                400);
        for (var expected : expectedStatuses.entrySet()) {
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.setSoTimeout(20_000);
                socket.getOutputStream().write(expected.getKey().getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream())
                        .asString(StandardCharsets.US_ASCII)
                        .as(expected.getKey())
                        .startsWith("HTTP/1.1 " + expected.getValue());
            }
        }
        assertThat(accepted).isEmpty();
    }

    @Test
    void acceptsUpgradeWithLargeCookies() throws Exception {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            String request = UPGRADE_REQUEST.replace("Host:", "Cookie: a=%s\r\nHost:".formatted("x".repeat(60_000)));
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");
        }
    }

    @Test
    void delaysFramesDuringOutboundPartition() throws Exception {
        var partition = new NetworkPartition();
        int partitionedPort =
                server.bind(new Sockets(null, partition), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), partitionedPort)) {
            socket.getOutputStream().write(UPGRADE_REQUEST.getBytes(StandardCharsets.US_ASCII));
            ClientConnection connection = accepted.take();
            InputStream input = socket.getInputStream();
            await().until(() -> input.available() > 0);
            input.skipNBytes(input.available());
            partition.setBlocked(false, true);
            loop.execute(() -> connection.send(new byte[] {1}, 0, 1));
            loop.call(() -> true).join();
            assertThat(input.available()).isZero();
            partition.setBlocked(false, false);
            loop.execute(() -> connection.send(new byte[] {2}, 0, 1));
            assertThat(input.readNBytes(6)).containsExactly(0x82, 1, 1, 0x82, 1, 2);
        }
    }

    @Test
    void delaysMessagesDuringInboundPartition() throws Exception {
        var partition = new NetworkPartition();
        int partitionedPort =
                server.bind(new Sockets(null, partition), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var client = new Client();
        WebSocket socket = http.newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + partitionedPort), client)
                .join();
        socket.sendBinary(ByteBuffer.wrap(new byte[] {1}), true).join();
        assertThat(client.take()).containsExactly(1);
        loop.call(() -> {
                    partition.setBlocked(true, false);
                    return true;
                })
                .join();

        socket.sendBinary(ByteBuffer.wrap(new byte[] {2}), true).join();
        assertThat(client.messages.poll(200, TimeUnit.MILLISECONDS)).isNull();
        partition.setBlocked(false, false);
        assertThat(client.take()).containsExactly(2);
    }

    @Test
    void sendsEachClientItsOwnMessagesOfOneCycleBeforeTheClose() throws Exception {
        List<Client> clients = List.of(new Client(), new Client(), new Client());
        List<ClientConnection> connections = new ArrayList<>();
        for (Client client : clients) {
            connect(client);
            connections.add(accepted.take());
        }
        var polled = new AtomicBoolean();
        loop.startDutyCycle(() -> {
            for (int index = polled.getAndSet(true) ? 120 : 0; index < 120; index++) {
                connections.get(index % 3).send(new byte[] {(byte) index}, 0, 1);
                if (index == 99) {
                    connections.getFirst().close(1000, "done");
                }
            }
            return Long.MAX_VALUE;
        });

        for (int index = 0; index < 120; index++) {
            if (index % 3 != 0 || index <= 99) {
                assertThat(clients.get(index % 3).take()).containsExactly(index);
            }
        }
        assertThat(clients.getFirst().waitForClosure()).isEqualTo("1000 done");
        assertThat(clients.getFirst().messages).isEmpty();
    }

    @Test
    void refusesSocketsBeyondLimit() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < MAX_SOCKET_COUNT; index++) {
            sockets.add(connectRaw());
            accepted.take();
        }
        try (var extra = new Socket(InetAddress.getLoopbackAddress(), port)) {
            assertThat(extra.getInputStream().read()).isEqualTo(-1);
        }
        for (Socket socket : sockets) {
            socket.close();
        }
        await().until(() -> closedCount.get() == MAX_SOCKET_COUNT);
        connect(new Client());
    }

    @Test
    void decodesRandomBytesWithoutException() {
        var random = new Random(1);
        for (int round = 0; round < 3000; round++) {
            var channel = new EmbeddedChannel();
            var errors = new ArrayList<Throwable>();
            var connection =
                    new WebSocketConnection(thread, channel, SocketWriter.install(channel, null, 1 << 20, () -> false));
            for (int frame = 0; frame < 6; frame++) {
                var bytes = new byte[6 + random.nextInt(140)];
                random.nextBytes(bytes);
                if (random.nextInt(8) > 0) {
                    bytes[0] &= (byte) 0x8A;
                    bytes[1] = (byte) (0x80 | (bytes.length - 6));
                }
                try {
                    connection.decode(null, Unpooled.wrappedBuffer(bytes), List.of());
                } catch (RuntimeException e) {
                    errors.add(e);
                }
            }
            channel.finishAndReleaseAll();
            assertThat(errors).as("round=%d", round).isEmpty();
        }
        assertThat(counters.clientProtocolErrors.sum()).isPositive();
    }

    private ClientConnection.Handler acceptEcho(ClientConnection connection) {
        accepted.add(connection);
        return new ClientConnection.Handler() {
            @Override
            public void onMessage(byte[] bytes, int offset, int length) {
                connection.send(bytes, offset, length);
            }

            @Override
            public void onControlMessage(int length) {
                charges.add("control " + length);
            }

            @Override
            public void onPacket() {
                charges.add("packet");
            }

            @Override
            public void onClosed() {
                closedCount.incrementAndGet();
            }
        };
    }

    private WebSocket connect(Client client) {
        return http.newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + port), client)
                .join();
    }

    private Socket connectRaw() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.getOutputStream().write(UPGRADE_REQUEST.getBytes(StandardCharsets.US_ASCII));
        return socket;
    }
}
