package dev.throng.gateway.datagram;

import dev.throng.gateway.ClientConnection;
import dev.throng.gateway.HealthRequester;
import dev.throng.gateway.Tickets;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.datagram.DatagramEndpoint;
import dev.throng.protocol.datagram.PacketType;
import dev.throng.protocol.datagram.TicketAnswer;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.datagram.TicketMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The gateway's end of a connection that a client has opened with a ticket. It has no WebSocket. */
final class TicketConnection<A> implements ClientConnection, HealthRequester, DatagramEndpoint.Owner {
    /** A connection passes through these in order. */
    enum State {
        /** The hello may be a replay or have a spoofed source, so it gets one answer and has no other effect. */
        HALF_OPEN,
        /** The client has used the new keys, so it holds the ticket's secret and the answer has reached it. */
        OPEN,
        /** Only repeats what the client lacks, up to the close message. */
        CLOSED
    }

    private final TicketListener<A> listener;
    private final DatagramServer<A> server;
    private final int connectionId;
    private final Tickets.Claims claims;
    private final byte[] gatewayNonce = new byte[TicketHello.NONCE_BYTES];
    private final AddressValidator<A> addresses;
    private final DatagramEndpoint endpoint;

    private State state = State.HALF_OPEN;
    private ClientConnection.@Nullable Handler handler;

    /** The source of the datagram that is being received. */
    private A currentSource;

    private boolean answered;
    private long answeredNs;

    TicketConnection(
            TicketListener<A> listener, int connectionId, A source, Tickets.Ticket ticket, byte[] clientNonce) {
        this.listener = listener;
        this.connectionId = connectionId;
        server = listener.server;
        claims = ticket.claims();
        currentSource = source;
        addresses = new AddressValidator<>(server.random);
        addresses.setVerifiedAddress(source);
        server.random.nextBytes(gatewayNonce);
        TicketAnswer.Keys keys = TicketAnswer.deriveKeys(ticket.secret(), clientNonce, gatewayNonce);
        endpoint = new DatagramEndpoint(
                server.context,
                this,
                connectionId,
                keys.gatewayKey(),
                keys.clientKey(),
                SessionLimits.MAX_CLIENT_MESSAGE_BYTES);
    }

    int getConnectionId() {
        return connectionId;
    }

    long getAvatarId() {
        return claims.identity().avatarId();
    }

    State getState() {
        return state;
    }

    /** Returns whether the hello has had its one answer. */
    @Override
    public boolean isClosed() {
        return answered;
    }

    @Override
    public void sendHealth(boolean connected) {
        answered = true;
        answeredNs = server.clock.nanoTime();
        byte[] verdict = endpoint.createPathDatagram(PacketType.VERDICT, connected ? 1 : 0, TicketAnswer.VERDICT_BYTES);
        byte[] datagram = new TicketAnswer(gatewayNonce, verdict).encodeDatagram();
        sendDatagram(datagram, datagram.length);
    }

    void receiveDatagram(A source, byte[] datagram, int length, long nowNs) {
        currentSource = source;
        try {
            if (endpoint.receiveDatagram(datagram, length, nowNs)) {
                endpoint.retransmitOnTimeout(nowNs);
                if (!addresses.isVerified(source)) {
                    sendChallenge(source, length);
                }
            }
        } catch (MalformedMessageException e) {
            closeWithHandler(CloseCode.PROTOCOL_ERROR, String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void onFirstDatagram(long nowNs) {
        state = State.OPEN;
        endpoint.activateUdpOnly(nowNs - answeredNs);
        handler = listener.acceptor.acceptConnection(this, claims);
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (state == State.OPEN) {
            long nowNs = server.clock.nanoTime();
            endpoint.retransmitOnTimeout(nowNs);
            endpoint.queueMessage(bytes, offset, length);
            endpoint.flushMessages(nowNs);
        }
    }

    @Override
    public void enqueue(byte[] message) {
        if (endpoint.getQueuedBytes() + message.length >= DatagramConnection.MAX_QUEUED_BYTES / 2) {
            send(message, 0, message.length);
        } else if (state == State.OPEN) {
            endpoint.queueMessage(message, 0, message.length);
        }
    }

    @Override
    public boolean isWritable() {
        return endpoint.getQueuedBytes() < DatagramConnection.MAX_QUEUED_BYTES;
    }

    @Override
    public void close(int code, String reason) {
        byte[] message = TicketMessage.CODEC.encode(new TicketMessage.Close(code, reason));
        send(message, 0, message.length);
        markClosed();
    }

    @Override
    public long prefetchState() {
        return endpoint.prefetchSendState();
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        server.sender.sendDatagram(addresses.getVerifiedAddress(), datagram, length);
    }

    @Override
    public void deliverMessage(byte[] bytes, int offset, int length) {
        if (state == State.OPEN && length > 0 && bytes[offset] == TicketMessage.CLOSE_TAG) {
            markClosed();
            getHandler().onClosed();
        } else if (state == State.OPEN) {
            getHandler().onMessage(bytes, offset, length);
        }
    }

    @Override
    public void onAuthenticDatagram() {
        getHandler().onPacket();
    }

    @Override
    public void onPathPacket(PacketType type, long token, int datagramBytes) {
        if (type == PacketType.RESPONSE) {
            addresses.verifyResponse(currentSource, token);
        }
    }

    /** A source address may be spoofed, so the challenge is no larger than the datagram that causes it. */
    private void sendChallenge(A source, int requestBytes) {
        if (requestBytes >= DatagramEndpoint.MIN_PATH_DATAGRAM_BYTES) {
            byte[] challenge = endpoint.createPathDatagram(
                    PacketType.CHALLENGE, addresses.issueToken(source), DatagramEndpoint.MIN_PATH_DATAGRAM_BYTES);
            server.sender.sendDatagram(source, challenge, challenge.length);
        }
    }

    private void closeWithHandler(int code, String reason) {
        close(code, reason);
        getHandler().onClosed();
    }

    private void markClosed() {
        if (state == State.OPEN) {
            state = State.CLOSED;
            listener.retainConnection(this);
        }
    }

    private ClientConnection.Handler getHandler() {
        return Objects.requireNonNull(handler);
    }
}
