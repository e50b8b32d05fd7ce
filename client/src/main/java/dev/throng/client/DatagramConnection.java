package dev.throng.client;

import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.datagram.DatagramContext;
import dev.throng.protocol.datagram.DatagramEndpoint;
import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.DatagramOffer;
import dev.throng.protocol.datagram.PacketType;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a connection that may use UDP. It has a UDP socket only while it carries the session and reads. It then
 * probes until UDP works, and falls back to the WebSocket when UDP stops working.
 */
final class DatagramConnection
        implements Connector.Connection,
                Connector.Listener,
                DatagramSockets.Receiver,
                DatagramEndpoint.Owner,
                ClientTimer.Task {
    /** More than two of the gateway's heartbeat intervals, and less than the timeout of {@link SilenceTimer}. */
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(170);

    private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);
    /** After a gateway's report that it is late, the path is not checked for this long. {@link SilenceTimer} waits longer. */
    private static final long LATE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MIN_PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(16);

    /** A path that has worked for this long is probed at once after a fallback. Otherwise the backoff continues. */
    private static final long STABLE_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NEVER = Long.MAX_VALUE;

    private final ClientLoop loop;
    private final DatagramContext context;
    private final DatagramSockets sockets;
    private final ClientBatch batch;
    private final ClientTimer timer;
    private final Connector.Listener listener;
    private final Connector.Connection webSocket;
    private @Nullable DatagramOffer offer;
    private @Nullable DatagramEndpoint endpoint;
    private DatagramSockets.@Nullable Socket socket;
    private long activatedNs;
    private long silenceDeadlineNs;
    private long lateUntilNs = Long.MIN_VALUE;
    private long probeIntervalNs;
    private long probeDueNs;
    private boolean flushRequested;
    private boolean active;
    private boolean reading = true;
    private boolean offerRequested;

    /** Whether a datagram has followed the challenge that activated UDP. */
    private boolean gatewayUsesUdp;

    private boolean closed;

    DatagramConnection(
            ClientLoop loop,
            DatagramContext context,
            DatagramSockets sockets,
            ClientBatch batch,
            Connector.Listener listener,
            Function<Connector.Listener, Connector.Connection> openWebSocket) {
        this.loop = loop;
        this.context = context;
        this.sockets = sockets;
        this.batch = batch;
        this.listener = listener;
        timer = new ClientTimer(loop, this);
        webSocket = openWebSocket.apply(this);
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (endpoint == null) {
            webSocket.send(bytes, offset, length);
        } else if (!closed) {
            endpoint.queueMessage(bytes, offset, length);
            if (!batch.isRunning()) {
                flushMessages();
            } else if (!flushRequested) {
                flushRequested = true;
                batch.requestFlush(this);
            }
        }
    }

    void flushMessages() {
        flushRequested = false;
        if (endpoint != null && !closed) {
            endpoint.flushMessages(loop.nanoTime());
        }
    }

    @Override
    public long prefetchState() {
        return timer.prefetchState()
                + (endpoint == null ? 0 : endpoint.prefetchDecryption() + endpoint.prefetchSendState());
    }

    @Override
    public void requestRead() {
        if (socket != null) {
            socket.requestRead();
        }
    }

    @Override
    public void readSocket() {
        if (socket != null && !batch.isRunning()) {
            socket.requestRead();
            sockets.readRequestedSockets();
        }
    }

    @Override
    public void onVisit(long nowNs) {
        timer.onVisit(nowNs);
    }

    @Override
    public long getReadDelayNs() {
        return loop.getReadDelayNs();
    }

    @Override
    public void onTimer(boolean socketRead) {
        if (!socketRead) {
            readSocket();
        }
        checkTimeouts();
    }

    @Override
    public void setActive(boolean active) {
        this.active = active;
        if (active && !offerRequested) {
            offerRequested = true;
            webSocket.send(new byte[] {DatagramFormat.REQUEST_TAG}, 0, 1);
        }
        updateSocket();
    }

    /** UDP has no backpressure, so a client that does not read uses the WebSocket. */
    @Override
    public void setReading(boolean reading) {
        this.reading = reading;
        updateSocket();
        webSocket.setReading(reading);
    }

    @Override
    public boolean isUdpActive() {
        return endpoint != null && endpoint.isUdpActive();
    }

    @Override
    public void probeWebSocket() {
        long nowNs = loop.nanoTime();
        if (endpoint != null
                && endpoint.isAcknowledgementOverdue(CHECK_INTERVAL_NS, nowNs)
                && !endpoint.isPongAwaited()
                && nowNs < silenceDeadlineNs) {
            endpoint.checkPath(endpoint.getWaitStartNs(), NEVER, nowNs);
        }
    }

    @Override
    public boolean isPongAwaited() {
        return endpoint != null && endpoint.isPongAwaited();
    }

    @Override
    public void onGatewayLate() {
        lateUntilNs = loop.nanoTime() + LATE_TIMEOUT_NS;
    }

    @Override
    public void close() {
        if (flushRequested) {
            flushMessages();
        }
        closed = true;
        updateSocket();
        webSocket.close();
    }

    @Override
    public void onOpen() {
        listener.onOpen();
    }

    @Override
    public void onMessage(byte[] bytes, int offset, int length) {
        readSocket();
        if (closed) {
            return;
        }
        try {
            if (endpoint != null && length > 0 && DatagramEndpoint.isStreamTag(bytes[offset])) {
                if (bytes[offset] == DatagramFormat.SEGMENT_TAG && !gatewayUsesUdp) {
                    // The gateway uses the WebSocket until the response to its challenge arrives.
                    silenceDeadlineNs = loop.nanoTime() + SILENCE_TIMEOUT_NS;
                }
                endpoint.receiveWebSocketMessage(bytes, offset, length);
            } else if (endpoint == null && offerRequested && length > 0 && bytes[offset] == DatagramFormat.OFFER_TAG) {
                acceptOffer(DatagramOffer.decodeMessage(bytes, offset, length));
            } else {
                listener.onMessage(bytes, offset, length);
            }
        } catch (MalformedMessageException e) {
            onProtocolError("malformed message from the gateway: " + e.getMessage());
        }
    }

    @Override
    public void onClosed(int code, String reason) {
        readSocket();
        closed = true;
        updateSocket();
        listener.onClosed(code, reason);
    }

    @Override
    public void onDatagram(byte[] datagram, int length) {
        long nowNs = loop.nanoTime() - loop.getReadDelayNs();
        try {
            boolean wasUdpActive = isUdpActive();
            if (socket != null
                    && Objects.requireNonNull(endpoint).receiveDatagram(datagram, length, nowNs)
                    && !endpoint.isBlockedByLoss()) {
                gatewayUsesUdp = wasUdpActive;
                silenceDeadlineNs = nowNs + SILENCE_TIMEOUT_NS;
            }
        } catch (MalformedMessageException e) {
            onProtocolError("malformed datagram from the gateway: " + e.getMessage());
        }
    }

    @Override
    public void onProtocolError(String reason) {
        close();
        listener.onClosed(CloseCode.PROTOCOL_ERROR, reason);
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        Objects.requireNonNull(socket).sendDatagram(datagram, length);
    }

    @Override
    public void sendWebSocketMessage(byte[] message, int length, boolean flush) {
        webSocket.send(message, 0, length);
    }

    @Override
    public void deliverMessage(byte[] bytes, int offset, int length) {
        if (!closed) {
            listener.onMessage(bytes, offset, length);
        }
    }

    @Override
    public void onProgress() {
        listener.onProgress();
    }

    @Override
    public void onPathPacket(PacketType type, long token, int datagramBytes) {
        DatagramEndpoint current = Objects.requireNonNull(endpoint);
        // Only the answer to a probe proves that both directions carry datagrams of the maximum size.
        if (type != PacketType.CHALLENGE
                || (!current.isUdpActive() && datagramBytes < DatagramFormat.MAX_DATAGRAM_BYTES)) {
            return;
        }
        sendPathPacket(PacketType.RESPONSE, token, DatagramEndpoint.MIN_PATH_DATAGRAM_BYTES);
        if (!current.isUdpActive()) {
            activatedNs = loop.nanoTime();
            silenceDeadlineNs = activatedNs + SILENCE_TIMEOUT_NS;
            current.activateUdp();
            requestPoll(silenceDeadlineNs);
        }
    }

    @Override
    public void onFallback() {
        if (loop.nanoTime() - activatedNs >= STABLE_DURATION_NS) {
            resetBackoff();
        }
        requestPoll(probeDueNs);
    }

    private void acceptOffer(DatagramOffer received) {
        offer = received;
        endpoint = new DatagramEndpoint(
                context,
                this,
                received.connectionId(),
                received.clientKey(),
                received.gatewayKey(),
                SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        endpoint.sendBarrier();
        updateSocket();
    }

    private void updateSocket() {
        if (offer == null || endpoint == null) {
            return;
        }
        boolean required = active && reading && !closed;
        if (required && socket == null) {
            socket = sockets.openSocket(offer.host(), offer.port(), this);
            resetBackoff();
            requestPoll(probeDueNs);
        } else if (!required && socket != null) {
            socket.close();
            socket = null;
            endpoint.fallBack();
        }
    }

    private void resetBackoff() {
        probeIntervalNs = MIN_PROBE_INTERVAL_NS;
        probeDueNs = loop.nanoTime();
    }

    private void requestPoll(long timeNs) {
        if (socket != null) {
            timer.requestRun(timeNs);
        }
    }

    private void checkTimeouts() {
        if (socket == null || endpoint == null) {
            return;
        }
        long nowNs = loop.nanoTime();
        long deferredNs = Math.max(lateUntilNs, loop.deferTimeout(Math.min(nowNs, silenceDeadlineNs)));
        if (endpoint.isUdpActive() && nowNs < deferredNs) {
            requestPoll(deferredNs);
            return;
        }
        if (endpoint.isUdpActive()) {
            // The awaited datagram may lie unread in the socket.
            long backlogNs = loop.getReadBacklogNs();
            boolean stalled = endpoint.isStalled(STALL_TIMEOUT_NS + backlogNs, nowNs);
            if (stalled || nowNs >= silenceDeadlineNs + backlogNs) {
                endpoint.checkPath(
                        stalled ? endpoint.getWaitStartNs() : silenceDeadlineNs, CHECK_INTERVAL_NS + backlogNs, nowNs);
                requestPoll(nowNs + CHECK_INTERVAL_NS + backlogNs);
            } else {
                requestPoll(silenceDeadlineNs + backlogNs);
            }
            return;
        }
        if (nowNs >= probeDueNs) {
            probeDueNs = nowNs + probeIntervalNs;
            probeIntervalNs = Math.min(2 * probeIntervalNs, MAX_PROBE_INTERVAL_NS);
            sendPathPacket(PacketType.PROBE, 0, DatagramFormat.MAX_DATAGRAM_BYTES);
        }
        requestPoll(probeDueNs);
    }

    private void sendPathPacket(PacketType type, long token, int datagramBytes) {
        sendDatagram(Objects.requireNonNull(endpoint).createPathDatagram(type, token, datagramBytes), datagramBytes);
    }
}
