package dev.throng.server.net;

import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The one connection between a component of this server and a component of another, which carries both directions. Either side opens
 * it on demand. Packets wait for the handshakes, and are dropped while the peer is unreachable or the queue is full.
 *
 * <p>An inbound connection replaces whatever the link has, with one exception: if both sides have sent a handshake on a connection
 * of their own, that of the lower component identifier stays. Neither has carried a packet by then, so none is lost or reordered.
 */
final class PeerLink {
    private static final int MAX_QUEUED_BYTES = 2 * Transport.MAX_MESSAGE_BYTES;
    private static final int BATCH_BYTES = 64 << 10;
    private static final long MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The peer has this long to answer the own handshake before its connection is taken instead. */
    private static final long TIE_BREAK_TIMEOUT_SECONDS = 1;

    private enum State {
        CLOSED,
        CONNECTING,
        HANDSHAKE_SENT,
        OPEN
    }

    private final PeerNetwork.Context context;
    private final PeerThread thread;
    private final PeerTransport transport;
    private final int peerId;
    private final RunAlternation alternation = new RunAlternation();
    private State state = State.CLOSED;
    private @Nullable PeerConnection connection;
    /** An inbound connection that has lost the tie-break. The peer closes it once it has accepted the other. */
    private @Nullable PeerConnection deferredConnection;

    private @Nullable PeerHandshake latestHandshake;
    private @Nullable ByteBuf batch;
    private @Nullable String connectedAddress;
    /** What {@link #connectedAddress} first resolved to. An inbound connection's own address may be that of a proxy. */
    private @Nullable InetAddress connectedHost;
    /** The address for the next attempt, from the peer's own handshake. Gossip may be older. */
    private @Nullable String announcedAddress;

    private boolean acrossZones;
    private boolean flushRequested;
    private boolean used;
    private long queuedBytes;
    private long connectionNumber;
    private long connectTimeNs;
    private long retryTimeNs = System.nanoTime();
    private long retryDelayNs = MIN_RETRY_DELAY_NS;

    PeerLink(PeerNetwork.Context context, PeerThread thread, PeerTransport transport, int peerId) {
        this.context = context;
        this.thread = thread;
        this.transport = transport;
        this.peerId = peerId;
    }

    int getNodeId() {
        return ComponentIds.getNodeId(peerId);
    }

    /** Queues or drops a packet. Returns true if the link now needs a {@link #flush} that it did not need before. */
    boolean append(Packet packet) {
        used = true;
        if (state == State.CLOSED) {
            connect();
        }
        int frameBytes = PacketFrames.HEADER_BYTES + packet.payload().length;
        if (state == State.CLOSED || queuedBytes + frameBytes > MAX_QUEUED_BYTES) {
            context.counters().peerMessagesDropped.increment();
            return false;
        }
        if (batch == null) {
            batch = ByteBufAllocator.DEFAULT.directBuffer(frameBytes);
        }
        PacketFrames.writePacket(batch, packet);
        queuedBytes += frameBytes;
        if (state == State.OPEN && connection != null && batch.readableBytes() >= BATCH_BYTES) {
            writeBatch(connection.getChannel());
        }
        boolean firstSinceFlush = !flushRequested;
        flushRequested = true;
        return firstSinceFlush;
    }

    void flush() {
        flushRequested = false;
        if (state == State.OPEN && connection != null) {
            Channel channel = connection.getChannel();
            context.counters().peerWrites.increment();
            writeBatch(channel);
            channel.flush();
        }
    }

    void receivePacket(PeerConnection source, Packet packet) {
        if (source != connection) {
            throw new MalformedMessageException("peerId=%d sent a packet before the handshake".formatted(peerId));
        }
        used = true;
        transport.receivePacket(peerId, packet);
        thread.getLoop().requestCycle();
    }

    /** Closes the connection if no packet was sent or received since the previous call. */
    void closeIfUnused() {
        if (!used) {
            closeConnection();
        }
        used = false;
    }

    /** Closes a connection to another address, which a frozen process would keep open for ever. */
    void followAddress(String peerAddress) {
        if (!peerAddress.equals(announcedAddress == null ? connectedAddress : announcedAddress)) {
            announcedAddress = peerAddress;
            closeConnection();
        }
    }

    /** Closes a connection to a machine that the peer's host name has left. Call it periodically. */
    void followHostName() {
        if (state == State.CLOSED) {
            return;
        }
        if (connectedHost == null) {
            connectedHost = context.addresses().findHost(connectedAddress);
        } else if (!context.addresses().isResolvedTo(connectedAddress, connectedHost)) {
            closeConnection();
        }
        context.addresses().refresh(getNodeId());
    }

    void onHandshake(PeerConnection source) {
        PeerHandshake handshake = source.getHandshake();
        PeerConnection own = connection;
        if (source == own) {
            var _ = recordHandshake(handshake);
            state = State.OPEN;
            flush();
        } else if (latestHandshake != null && handshake.isOlderThan(latestHandshake)) {
            source.close();
        } else if (own != null && state == State.HANDSHAKE_SENT && transport.getComponentId() < peerId) {
            deferConnection(source, own);
        } else {
            acceptConnection(source);
        }
    }

    void onClosed(PeerConnection closed) {
        if (closed == deferredConnection) {
            deferredConnection = null;
        } else if (closed == connection) {
            PeerConnection deferred = deferredConnection;
            if (deferred == null) {
                transitionToClosed();
            } else {
                acceptConnection(deferred);
            }
        }
    }

    private void deferConnection(PeerConnection inbound, PeerConnection own) {
        closeDeferredConnection();
        deferredConnection = inbound;
        Runnable closeIfUnanswered = () -> {
            if (connection == own && deferredConnection == inbound) {
                own.close();
            }
        };
        var _ = thread.getLoop()
                .getEventLoop()
                .schedule(closeIfUnanswered, TIE_BREAK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void acceptConnection(PeerConnection inbound) {
        PeerConnection previous = connection;
        if (deferredConnection == inbound) {
            deferredConnection = null;
        }
        connection = inbound;
        state = State.OPEN;
        used = true;
        connectTimeNs = System.nanoTime();
        connectedAddress = inbound.getHandshake().sender().peerAddress();
        connectedHost = context.addresses().findHost(connectedAddress);
        if (previous != null) {
            previous.close();
        }
        // Two processes may share a host name, so only this connection is sure to reach the sender.
        writeHandshake(inbound.getChannel(), recordHandshake(inbound.getHandshake()));
        flush();
    }

    /** Returns the handshake of another live process with the sender's identifier, if there is one. */
    private @Nullable PeerHandshake recordHandshake(PeerHandshake handshake) {
        closeDeferredConnection();
        latestHandshake = handshake;
        acrossZones = !handshake.sender().zone().equals(context.node().zone());
        announcedAddress = null;
        context.addresses().update(handshake.sender());
        thread.announceAddress(handshake.sender(), this);
        if (handshake.duplicateBootNonce() != 0) {
            context.duplicates()
                    .onDuplicate(
                            handshake.duplicateBootNonce(),
                            handshake.duplicateAdminAddress(),
                            handshake.duplicateConnectedSinceMs());
        }
        return alternation.recordHandshake(handshake, System.nanoTime());
    }

    private void writeHandshake(Channel channel, @Nullable PeerHandshake duplicate) {
        var handshake = new PeerHandshake(
                context.identity().get(),
                peerId,
                context.node(),
                ComponentIds.isGateway(transport.getComponentId()),
                ++connectionNumber,
                context.duplicates().getConnectedSinceMs(),
                duplicate == null ? 0 : duplicate.sender().bootNonce(),
                duplicate == null ? "" : duplicate.sender().adminAddress(),
                duplicate == null ? 0 : duplicate.connectedSinceMs());
        var _ = channel.write(handshake.writeFrame(channel.alloc().directBuffer()));
    }

    private void writeBatch(Channel target) {
        ByteBuf buffer = batch;
        if (buffer != null) {
            batch = null;
            int byteCount = buffer.readableBytes();
            context.counters().peerBytesSent.add(byteCount);
            if (acrossZones) {
                context.counters().peerBytesSentAcrossZones.add(byteCount);
            }
            target.write(buffer).addListener(_ -> queuedBytes -= byteCount);
        }
    }

    private void connect() {
        long nowNs = System.nanoTime();
        if (nowNs - retryTimeNs < 0) {
            return;
        }
        PeerAddresses addresses = context.addresses();
        connectedAddress = announcedAddress == null ? addresses.findPeerAddress(getNodeId()) : announcedAddress;
        announcedAddress = null;
        InetSocketAddress address = addresses.find(connectedAddress, thread.servesGateways());
        connectTimeNs = nowNs;
        if (address == null) {
            transitionToClosed();
            return;
        }
        var outbound = new PeerConnection(context, thread, this);
        connection = outbound;
        connectedHost = address.getAddress();
        state = State.CONNECTING;
        context.sockets()
                .createPeerClient(
                        thread.getLoop().getEventLoop(),
                        channel -> channel.pipeline().addLast(outbound))
                .connect(address)
                .addListener(result -> {
                    if (result.isSuccess() && connection == outbound) {
                        context.counters().peerConnects.increment();
                        state = State.HANDSHAKE_SENT;
                        writeHandshake(outbound.getChannel(), null);
                        outbound.getChannel().flush();
                    } else {
                        outbound.close();
                    }
                });
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
        }
    }

    private void closeDeferredConnection() {
        if (deferredConnection != null) {
            deferredConnection.close();
        }
    }

    private void transitionToClosed() {
        connection = null;
        state = State.CLOSED;
        if (batch != null) {
            queuedBytes -= batch.readableBytes();
            batch.release();
            batch = null;
        }
        // The delay counts from the attempt, so a connection that lasted is replaced at once.
        boolean lasted = System.nanoTime() - connectTimeNs > MAX_RETRY_DELAY_NS;
        retryDelayNs = lasted ? MIN_RETRY_DELAY_NS : Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS);
        retryTimeNs = connectTimeNs + retryDelayNs;
        context.addresses().refresh(getNodeId());
    }
}
