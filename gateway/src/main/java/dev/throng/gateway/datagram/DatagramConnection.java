package dev.throng.gateway.datagram;

import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.datagram.DatagramEndpoint;
import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.DatagramOffer;
import dev.throng.protocol.datagram.PacketType;
import dev.throng.protocol.game.Limits;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's end of a connection that may use UDP. It passes messages through unchanged until the client asks for an offer,
 * and through a {@link DatagramEndpoint} afterwards.
 */
final class DatagramConnection<A> implements ClientConnection, ClientConnection.Handler, DatagramEndpoint.Owner {
    /** A client that is this far behind moves to the WebSocket, whose flow control decides whether it needs a reset. */
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** Below the idle timeouts of common proxies. */
    private static final long KEEPALIVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(25);

    static final int MAX_QUEUED_BYTES = 32 << 10;

    private final DatagramServer<A> server;
    private final ClientConnection webSocket;
    private final AddressValidator<A> addresses;
    private ClientConnection.@Nullable Handler handler;
    private @Nullable DatagramEndpoint endpoint;

    /** The source of the datagram that is being received. */
    private @Nullable A currentSource;

    private int connectionId;
    private long keepaliveDueNs;
    private ConnectionState state = ConnectionState.UNAUTHENTICATED;
    private @Nullable StallHistory stalls;

    /** Only a write can end it, so frames over UDP need not read the WebSocket's state. */
    private boolean webSocketWritable;

    DatagramConnection(DatagramServer<A> server, ClientConnection webSocket) {
        this.server = server;
        this.webSocket = webSocket;
        addresses = new AddressValidator<>(server.random);
    }

    void setHandler(ClientConnection.Handler handler) {
        this.handler = handler;
    }

    boolean isUdpActive() {
        return state == ConnectionState.STREAM_OVER_UDP;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (endpoint == null) {
            if (state == ConnectionState.UNAUTHENTICATED) {
                transitionTo(ConnectionState.WEBSOCKET);
            }
            webSocket.send(bytes, offset, length);
        } else if (!isClosed()) {
            long nowNs = server.clock.nanoTime();
            endpoint.queueMessage(bytes, offset, length);
            endpoint.flushMessages(nowNs);
            if (endpoint.isUdpActive()) {
                checkTimeouts(endpoint, nowNs);
            }
        }
    }

    @Override
    public void enqueue(byte[] message) {
        if (endpoint == null) {
            webSocket.enqueue(message);
        } else if (endpoint.getQueuedBytes() + message.length >= MAX_QUEUED_BYTES / 2) {
            // Messages that only wait for a flush must not make the connection unwritable, which would prevent that
            // flush.
            send(message, 0, message.length);
        } else if (!isClosed()) {
            endpoint.queueMessage(message, 0, message.length);
        }
    }

    @Override
    public boolean isWritable() {
        if (!webSocketWritable || !isUdpActive()) {
            webSocketWritable = webSocket.isWritable();
        }
        return webSocketWritable && (endpoint == null || endpoint.getQueuedBytes() < MAX_QUEUED_BYTES);
    }

    @Override
    public void close(int code, String reason) {
        if (endpoint != null && !isClosed()) {
            // The close frame must not overtake a message.
            endpoint.fallBack();
            endpoint.flushMessages(server.clock.nanoTime());
        }
        markClosed();
        webSocket.close(code, reason);
    }

    @Override
    public void onMessage(byte[] bytes, int offset, int length) {
        if (isClosed()) {
            return;
        }
        if (state == ConnectionState.WEBSOCKET && length == 1 && bytes[offset] == DatagramFormat.REQUEST_TAG) {
            sendOffer();
            onControlMessage(length);
        } else if (endpoint != null && length > 0 && DatagramEndpoint.isStreamTag(bytes[offset])) {
            try {
                endpoint.receiveWebSocketMessage(bytes, offset, length);
                // An unwritable connection sends nothing, but its client keeps pinging.
                if (endpoint.isUdpActive()) {
                    if (bytes[offset] == DatagramFormat.PING_TAG) {
                        repeatOverdueSegments(endpoint, server.clock.nanoTime());
                    }
                    checkTimeouts(endpoint, server.clock.nanoTime());
                }
            } catch (MalformedMessageException e) {
                closeMalformed(e);
            }
            if (bytes[offset] == DatagramFormat.SEGMENT_TAG) {
                onPacket();
            } else {
                onControlMessage(length);
            }
        } else {
            deliverMessage(bytes, offset, length);
        }
    }

    @Override
    public void onControlMessage(int length) {
        Objects.requireNonNull(handler).onControlMessage(length);
    }

    @Override
    public void onPacket() {
        Objects.requireNonNull(handler).onPacket();
    }

    @Override
    public void onAuthenticDatagram() {
        onPacket();
    }

    @Override
    public boolean tryReplaceAcknowledgement(long nowNs) {
        return Objects.requireNonNull(handler).tryReplaceAcknowledgement(nowNs);
    }

    @Override
    public void onDownlinkOverloaded() {
        Objects.requireNonNull(handler).onDownlinkOverloaded();
    }

    @Override
    public void onClosed() {
        markClosed();
        Objects.requireNonNull(handler).onClosed();
    }

    @Override
    public long prefetchState() {
        return isUdpActive() ? getEndpoint().prefetchSendState() + prefetchAddress() : webSocket.prefetchState();
    }

    @Override
    public long prefetchMessageState() {
        return Objects.requireNonNull(handler).prefetchMessageState();
    }

    long prefetchAddress() {
        return addresses.prefetchState();
    }

    DatagramEndpoint getEndpoint() {
        return Objects.requireNonNull(endpoint);
    }

    @Nullable
    A findVerifiedAddress() {
        return addresses.findVerifiedAddress();
    }

    void receiveDatagram(A source, byte[] datagram, int length, long nowNs) {
        // An earlier datagram of the batch may have closed the connection.
        if (isClosed()) {
            server.context.countRejectedDatagram();
            return;
        }
        currentSource = source;
        try {
            boolean newest = getEndpoint().receiveDatagram(datagram, length, nowNs);
            if (newest && !addresses.isVerified(source)) {
                sendChallenge(DatagramEndpoint.MIN_PATH_DATAGRAM_BYTES, length);
            }
        } catch (MalformedMessageException e) {
            closeMalformed(e);
        }
        currentSource = null;
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        server.sender.sendDatagram(addresses.getVerifiedAddress(), datagram, length);
    }

    @Override
    public void sendWebSocketMessage(byte[] message, int length, boolean flush) {
        webSocketWritable = false;
        if (flush) {
            webSocket.send(message, 0, length);
        } else {
            webSocket.enqueue(Arrays.copyOf(message, length));
        }
    }

    @Override
    public void deliverMessage(byte[] bytes, int offset, int length) {
        if (!isClosed()) {
            Objects.requireNonNull(handler).onMessage(bytes, offset, length);
        }
    }

    @Override
    public void onPathPacket(PacketType type, long token, int datagramBytes) {
        if (type == PacketType.PROBE) {
            sendChallenge(datagramBytes, datagramBytes);
        } else if (type == PacketType.RESPONSE
                && addresses.verifyResponse(Objects.requireNonNull(currentSource), token)
                && state == ConnectionState.STREAM_OVER_WEBSOCKET) {
            transitionTo(ConnectionState.STREAM_OVER_UDP);
            webSocketWritable = false;
            getEndpoint().activateUdp();
        }
    }

    @Override
    public void onFallback() {
        addresses.clearAddresses();
        if (isUdpActive()) {
            transitionTo(ConnectionState.STREAM_OVER_WEBSOCKET);
        }
    }

    private void sendOffer() {
        DatagramOffer offer = server.registerConnection(this);
        if (offer != null) {
            byte[] message = offer.encodeMessage();
            webSocket.send(message, 0, message.length);
            transitionTo(ConnectionState.STREAM_OVER_WEBSOCKET);
            connectionId = offer.connectionId();
            keepaliveDueNs = server.clock.nanoTime() + KEEPALIVE_INTERVAL_NS;
            endpoint = new DatagramEndpoint(
                    server.context,
                    this,
                    connectionId,
                    offer.gatewayKey(),
                    offer.clientKey(),
                    SessionLimits.MAX_CLIENT_MESSAGE_BYTES);
        }
    }

    /** A source address may be spoofed, so a datagram gets at most one reply, which is no larger than itself. */
    private void sendChallenge(int challengeBytes, int requestBytes) {
        A source = currentSource;
        currentSource = null;
        if (source != null
                && !isClosed()
                && challengeBytes <= requestBytes
                && (stalls == null || !stalls.isUdpSuspended(server.clock.nanoTime()))) {
            byte[] challenge = getEndpoint()
                    .createPathDatagram(PacketType.CHALLENGE, addresses.issueToken(source), challengeBytes);
            server.sender.sendDatagram(source, challenge, challenge.length);
        }
    }

    /** A client that checks its path may lack these segments, and need not wait for them until the check has ended. */
    private void repeatOverdueSegments(DatagramEndpoint active, long nowNs) {
        if (active.isAcknowledgementOverdue(0, nowNs) && getStalls().tryTakeRepetition(nowNs)) {
            active.repeatOverWebSocket();
        }
    }

    private void checkTimeouts(DatagramEndpoint active, long nowNs) {
        if (active.isStalled(STALL_TIMEOUT_NS, nowNs)) {
            active.checkPath(active.getWaitStartNs(), Limits.TICK_NS, nowNs);
            if (!active.isUdpActive()) {
                getStalls().suspendUdp(nowNs);
            }
        } else if (nowNs >= keepaliveDueNs) {
            keepaliveDueNs = nowNs + KEEPALIVE_INTERVAL_NS;
            active.sendKeepalive();
        }
    }

    private void closeMalformed(MalformedMessageException cause) {
        close(CloseCode.PROTOCOL_ERROR, String.valueOf(cause.getMessage()));
        Objects.requireNonNull(handler).onClosed();
    }

    private void markClosed() {
        if (!isClosed()) {
            transitionTo(ConnectionState.CLOSED);
            if (endpoint != null) {
                server.removeConnection(connectionId);
            }
        }
    }

    private boolean isClosed() {
        return state == ConnectionState.CLOSED;
    }

    private void transitionTo(ConnectionState next) {
        if (!state.canBecome(next)) {
            throw new IllegalStateException(
                    "state=%s of connectionId=%d cannot become %s".formatted(state, connectionId, next));
        }
        state = next;
    }

    private StallHistory getStalls() {
        if (stalls == null) {
            stalls = new StallHistory();
        }
        return stalls;
    }
}
