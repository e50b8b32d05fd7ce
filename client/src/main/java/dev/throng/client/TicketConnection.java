package dev.throng.client;

import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.datagram.DatagramContext;
import dev.throng.protocol.datagram.DatagramEndpoint;
import dev.throng.protocol.datagram.PacketCipher;
import dev.throng.protocol.datagram.PacketType;
import dev.throng.protocol.datagram.TicketAnswer;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.PublicAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The client's end of a connection that it opens with a ticket. It has no WebSocket. */
final class TicketConnection implements Connector.Connection, DatagramSockets.Receiver, DatagramEndpoint.Owner {
    private enum State {
        CONNECTING,
        OPEN,
        CLOSED
    }

    /** The wait after the first hello. It doubles after each further one. */
    private static final long HELLO_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_HELLO_COUNT = 3;
    private static final int NORMAL_CLOSURE = 1000;

    private final ClientLoop loop;
    private final DatagramContext context;
    private final DatagramSockets sockets;
    private final ClientBatch batch;
    private final Connector.Listener listener;
    private final TicketHello hello;
    private final byte[] secret;
    private final DatagramSockets.Socket socket;
    private final long startNs;

    /** UDP has no backpressure, so the messages wait here while the client does not read. */
    private final ArrayDeque<byte[]> unreadMessages = new ArrayDeque<>();

    private State state = State.CONNECTING;
    private @Nullable DatagramEndpoint endpoint;
    private int helloCount;
    private long helloDueNs;
    private int unreadBytes;
    private boolean reading = true;

    TicketConnection(
            ClientLoop loop,
            DatagramContext context,
            DatagramSockets sockets,
            ClientBatch batch,
            Connector.Listener listener,
            PublicAddress address,
            TicketHello hello,
            byte[] secret) {
        this.loop = loop;
        this.context = context;
        this.sockets = sockets;
        this.batch = batch;
        this.listener = listener;
        this.hello = hello;
        this.secret = secret;
        startNs = loop.nanoTime();
        socket = sockets.openSocket(address.host(), address.port(), this);
        sendHello();
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (state == State.OPEN) {
            getEndpoint().queueMessage(bytes, offset, length);
            getEndpoint().flushMessages(loop.nanoTime());
        }
    }

    @Override
    public void requestRead() {
        socket.requestRead();
    }

    @Override
    public void readSocket() {
        if (!batch.isRunning()) {
            socket.requestRead();
            sockets.readRequestedSockets();
        }
    }

    @Override
    public long getReadDelayNs() {
        return loop.getReadDelayNs();
    }

    @Override
    public void setReading(boolean reading) {
        this.reading = reading;
    }

    @Override
    public boolean isUdpActive() {
        return state == State.OPEN;
    }

    /** No fallback can help a stalled uplink. */
    @Override
    public boolean isPongAwaited() {
        return true;
    }

    /** The close message is not repeated. If it is lost, the gateway's idle timeout applies. */
    @Override
    public void close() {
        if (state != State.CLOSED) {
            byte[] message = TicketMessage.CODEC.encode(new TicketMessage.Close(NORMAL_CLOSURE, ""));
            send(message, 0, message.length);
            state = State.CLOSED;
            socket.close();
        }
    }

    /** The answer to a hello has no time to wait for the client's next tick. */
    @Override
    public boolean isPollable() {
        return false;
    }

    @Override
    public void onDatagram(byte[] datagram, int length) {
        try {
            if (state == State.OPEN) {
                getEndpoint().receiveDatagram(datagram, length, loop.nanoTime() - loop.getReadDelayNs());
            } else if (state == State.CONNECTING && TicketHello.isHandshakeDatagram(datagram, length)) {
                receiveAnswer(TicketAnswer.decodeDatagram(datagram));
            }
        } catch (MalformedMessageException e) {
            onProtocolError("malformed datagram from the gateway: " + e.getMessage());
        }
    }

    @Override
    public void onProtocolError(String reason) {
        closeWithListener(CloseCode.PROTOCOL_ERROR, reason);
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        if (state != State.CLOSED) {
            socket.sendDatagram(datagram, length);
        }
    }

    @Override
    public void deliverMessage(byte[] bytes, int offset, int length) {
        if (reading && unreadMessages.isEmpty()) {
            dispatchMessage(bytes, offset, length);
        } else if (unreadBytes > SessionLimits.MAX_GATEWAY_MESSAGE_BYTES) {
            closeWithListener(CloseCode.UNAVAILABLE, "unreadBytes=%d exceeds its limit".formatted(unreadBytes));
        } else {
            unreadBytes += length;
            unreadMessages.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    @Override
    public void onProgress() {
        listener.onProgress();
    }

    @Override
    public void onPathPacket(PacketType type, long token, int datagramBytes) {
        if (type == PacketType.CHALLENGE) {
            int responseBytes = DatagramEndpoint.MIN_PATH_DATAGRAM_BYTES;
            sendDatagram(getEndpoint().createPathDatagram(PacketType.RESPONSE, token, responseBytes), responseBytes);
        } else if (type == PacketType.VERDICT && state == State.CONNECTING) {
            if (token == 0) {
                closeWithListener(CloseCode.UNAVAILABLE, "gateway cannot serve a resume");
                return;
            }
            state = State.OPEN;
            socket.startPolling();
            getEndpoint().activateUdpOnly(loop.nanoTime() - startNs);
            loop.schedule(loop.nanoTime() + Limits.TICK_NS, this::poll);
            listener.onOpen();
        }
    }

    private void sendHello() {
        long deferredNs = loop.deferTimeout(helloDueNs + loop.getReadBacklogNs());
        if (state == State.CONNECTING && helloCount > 0 && loop.nanoTime() < deferredNs) {
            loop.schedule(deferredNs, this::sendHello);
        } else if (state == State.CONNECTING && helloCount == MAX_HELLO_COUNT) {
            closeWithListener(Connector.Listener.ABNORMAL_CLOSURE, "gateway has not answered the ticket");
        } else if (state == State.CONNECTING) {
            byte[] datagram = hello.encodeDatagram(secret);
            socket.sendDatagram(datagram, datagram.length);
            helloDueNs = loop.nanoTime() + (HELLO_INTERVAL_NS << helloCount++);
            loop.schedule(helloDueNs, this::sendHello);
        }
    }

    /** The endpoint of a forged answer is replaced by that of the next one, before it has encrypted anything. */
    private void receiveAnswer(TicketAnswer answer) {
        TicketAnswer.Keys keys = TicketAnswer.deriveKeys(secret, hello.clientNonce(), answer.gatewayNonce());
        endpoint = new DatagramEndpoint(
                context,
                this,
                PacketCipher.readConnectionId(answer.verdict()),
                keys.clientKey(),
                keys.gatewayKey(),
                SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        if (endpoint.receiveDatagram(answer.verdict(), TicketAnswer.VERDICT_BYTES, loop.nanoTime())
                && state == State.CONNECTING) {
            throw new MalformedMessageException("the answer to a ticket must be a verdict");
        }
    }

    private void poll() {
        while (reading && !unreadMessages.isEmpty()) {
            byte[] message = unreadMessages.remove();
            unreadBytes -= message.length;
            dispatchMessage(message, 0, message.length);
        }
        if (state == State.OPEN) {
            getEndpoint().retransmitOnTimeout(loop.nanoTime());
            loop.schedule(loop.nanoTime() + Limits.TICK_NS, this::poll);
        }
    }

    private void dispatchMessage(byte[] bytes, int offset, int length) {
        if (state == State.OPEN && length > 0 && bytes[offset] == TicketMessage.CLOSE_TAG) {
            try {
                var close = (TicketMessage.Close)
                        TicketMessage.CODEC.decode(Arrays.copyOfRange(bytes, offset, offset + length));
                closeWithListener(close.code(), close.reason());
            } catch (MalformedMessageException e) {
                onProtocolError("malformed close message from the gateway: " + e.getMessage());
            }
        } else if (state == State.OPEN) {
            listener.onMessage(bytes, offset, length);
        }
    }

    private void closeWithListener(int code, String reason) {
        if (state != State.CLOSED) {
            close();
            listener.onClosed(code, reason);
        }
    }

    private DatagramEndpoint getEndpoint() {
        return Objects.requireNonNull(endpoint);
    }
}
