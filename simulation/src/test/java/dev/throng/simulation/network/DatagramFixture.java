package dev.throng.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import dev.throng.client.Connector;
import dev.throng.client.DatagramConnector;
import dev.throng.client.DatagramSockets;
import dev.throng.gateway.ClientConnection;
import dev.throng.gateway.datagram.DatagramServer;
import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.DatagramOffer;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.PublicAddress;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.simulation.runtime.Latency;
import dev.throng.simulation.runtime.Pipe;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Both ends of one connection in virtual time, without a session. The client's address is an integer. */
final class DatagramFixture implements Connector.Listener {
    record Datagram(int address, byte[] bytes) {}

    final EventLoop loop = new EventLoop();
    final SplittableRandom random;
    final DatagramServer<Integer> server;
    final Connector.Connection client;
    final List<ByteBuffer> sentByClient = new ArrayList<>();
    final List<ByteBuffer> sentByGateway = new ArrayList<>();
    final List<ByteBuffer> receivedByClient = new ArrayList<>();
    final List<ByteBuffer> receivedByGateway = new ArrayList<>();
    final List<Long> frameDelaysMs = new ArrayList<>();
    final List<Datagram> upstreamDatagrams = new ArrayList<>();
    final List<Datagram> downstreamDatagrams = new ArrayList<>();

    ClientLinks links;
    ClientConnection gateway;
    ClientConnection.Handler gatewayWebSocket;
    Connector.Listener clientWebSocket;
    DatagramSockets.Receiver clientSocket;
    DatagramOffer offer;
    Predicate<byte[]> upstreamFilter = _ -> true;
    Predicate<byte[]> downstreamFilter = _ -> true;
    int clientAddress = 1;
    int webSocketMessageCount;
    int progressCount;
    int chargedControlMessageCount;
    int chargedPacketCount;
    int closeCode;
    boolean gatewayClosed;
    boolean webSocketWritable = true;

    private final ArrayDeque<Long> frameSendTimesNs = new ArrayDeque<>();
    private boolean webSocketBlocked;
    private final Pipe upstream = new Pipe(loop, () -> webSocketBlocked);
    private final Pipe downstream = new Pipe(loop, () -> false);

    DatagramFixture(long seed, ClientLinks links) {
        this.links = links;
        random = new SplittableRandom(seed);
        server = new DatagramServer<>(loop, random, 0, new PublicAddress("gateway", 1), this::sendDownstream);
        var clientLoop = new ClientNetwork(loop, random, Latency.ofMicros(0, 0));
        client = new DatagramConnector(clientLoop, this::connectWebSocket, this::openSocket, random)
                .connect("gateway", this);
    }

    /** Returns a connection on a clean link that has moved to UDP. */
    static DatagramFixture createActive(long seed, int roundTripMs) {
        var fixture = new DatagramFixture(seed, ClientLinks.createLossy(ClientTransport.UDP, roundTripMs, 0));
        fixture.sendFrame(10);
        fixture.client.setActive(true);
        fixture.runTicks(20, 800);
        assertThat(fixture.isUdpActive()).isTrue();
        return fixture;
    }

    boolean isUdpActive() {
        return server.countUdpConnections() == 1;
    }

    long getCounter(String name) {
        return server.getCounters().get(name);
    }

    void setUpstreamWebSocketBlocked(boolean blocked) {
        webSocketBlocked = blocked;
        upstream.resume();
    }

    void sendInput(int length) {
        byte[] message = generateMessage(length);
        sentByClient.add(ByteBuffer.wrap(message));
        client.send(message, 0, length);
    }

    void sendFrame(int length) {
        gateway.send(recordFrame(length), 0, length);
    }

    void enqueueFrame(int length) {
        gateway.enqueue(recordFrame(length));
    }

    /** Sends one input per tick, and one frame while the connection is writable. */
    void runTicks(int tickCount, int frameBytes) {
        for (int tick = 0; tick < tickCount; tick++) {
            sendInput(12);
            loop.runFor(Limits.TICK_NS / 2);
            if (gateway.isWritable()) {
                sendFrame(frameBytes);
            }
            loop.runFor(Limits.TICK_NS / 2);
        }
    }

    void assertAllDelivered() {
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        assertThat(receivedByClient).isEqualTo(sentByGateway);
        assertThat(receivedByGateway).isEqualTo(sentByClient);
    }

    byte[] generateBytes(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    @Override
    public void onProgress() {
        progressCount++;
    }

    @Override
    public void onOpen() {}

    @Override
    public void onMessage(byte[] bytes, int offset, int length) {
        receivedByClient.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
        if (!frameSendTimesNs.isEmpty()) {
            frameDelaysMs.add(TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - frameSendTimesNs.remove()));
        }
    }

    @Override
    public void onClosed(int code, String reason) {
        closeCode = code;
    }

    /** The first byte is never a tag of the transport. */
    private byte[] generateMessage(int length) {
        byte[] message = generateBytes(length);
        Arrays.fill(message, 0, Math.min(1, length), (byte) 0);
        return message;
    }

    private byte[] recordFrame(int length) {
        byte[] message = generateMessage(length);
        sentByGateway.add(ByteBuffer.wrap(message));
        frameSendTimesNs.add(loop.nanoTime());
        return message;
    }

    private Connector.Connection connectWebSocket(String address, Connector.Listener listener) {
        clientWebSocket = listener;
        var gatewayEnd = new GatewayEnd();
        gatewayWebSocket = server.acceptConnection(gatewayEnd, accepted -> {
            gateway = accepted;
            return gatewayEnd;
        });
        return new Connector.Connection() {
            @Override
            public void send(byte[] bytes, int offset, int length) {
                byte[] message = Arrays.copyOfRange(bytes, offset, offset + length);
                webSocketMessageCount++;
                upstream.send(links.delayNs(), () -> gatewayWebSocket.onMessage(message, 0, length));
            }

            @Override
            public void setReading(boolean reading) {}

            @Override
            public void close() {
                upstream.send(links.delayNs(), gatewayWebSocket::onClosed);
            }
        };
    }

    private DatagramSockets.Socket openSocket(String host, int port, DatagramSockets.Receiver receiver) {
        clientSocket = receiver;
        return new DatagramSockets.Socket() {
            @Override
            public void sendDatagram(byte[] bytes, int length) {
                var datagram = new Datagram(clientAddress, Arrays.copyOf(bytes, length));
                upstreamDatagrams.add(datagram);
                if (upstreamFilter.test(datagram.bytes)) {
                    links.transmitDatagram(
                            loop,
                            random,
                            links.delayNs(),
                            () -> server.receiveDatagram(datagram.address, datagram.bytes, length));
                }
            }

            @Override
            public void close() {
                clientSocket = null;
            }
        };
    }

    private void sendDownstream(int address, byte[] bytes, int length) {
        byte[] datagram = Arrays.copyOf(bytes, length);
        downstreamDatagrams.add(new Datagram(address, datagram));
        if (downstreamFilter.test(datagram)) {
            links.transmitDatagram(loop, random, links.delayNs(), () -> {
                if (clientSocket != null && address == clientAddress) {
                    clientSocket.onDatagram(datagram, length);
                }
            });
        }
    }

    /** The WebSocket below the gateway's UDP transport, and the consumer above it. */
    private final class GatewayEnd implements ClientConnection, ClientConnection.Handler {
        @Override
        public void send(byte[] bytes, int offset, int length) {
            enqueue(Arrays.copyOfRange(bytes, offset, offset + length));
        }

        @Override
        public void enqueue(byte[] message) {
            if (message[0] == DatagramFormat.OFFER_TAG) {
                offer = DatagramOffer.decodeMessage(message, 0, message.length);
            }
            webSocketMessageCount++;
            downstream.send(links.delayNs(), () -> clientWebSocket.onMessage(message, 0, message.length));
        }

        @Override
        public boolean isWritable() {
            return webSocketWritable;
        }

        @Override
        public void close(int code, String reason) {
            downstream.send(links.delayNs(), () -> clientWebSocket.onClosed(code, reason));
        }

        @Override
        public void onMessage(byte[] bytes, int offset, int length) {
            receivedByGateway.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
        }

        @Override
        public void onControlMessage(int length) {
            chargedControlMessageCount++;
        }

        @Override
        public void onPacket() {
            chargedPacketCount++;
        }

        @Override
        public void onClosed() {
            gatewayClosed = true;
        }
    }
}
