package dev.throng.gateway.datagram;

import dev.throng.gateway.ClientConnection;
import dev.throng.gateway.TicketAcceptor;
import dev.throng.protocol.datagram.DatagramContext;
import dev.throng.protocol.datagram.DatagramOffer;
import dev.throng.protocol.datagram.PacketCipher;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.PublicAddress;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The UDP transport of one session thread. It wraps that thread's WebSocket connections, and routes datagrams to them.
 *
 * @param <A> the type of a client's address, which is compared with {@code equals}
 */
public final class DatagramServer<A> {
    /** The thread's socket. */
    public interface Sender<A> {
        /** Sends or drops a datagram. The bytes are valid during the call. */
        void sendDatagram(A address, byte[] datagram, int length);
    }

    /** The first byte of a connection identifier, and so of each datagram, is the index of its thread. Any thread can take a hello. */
    public static final int MAX_THREAD_COUNT = TicketHello.MARKER;

    private static final int THREAD_INDEX_SHIFT = Integer.SIZE - Byte.SIZE;

    final Clock clock;
    final DatagramContext context;
    final RandomGenerator random;
    final Sender<A> sender;

    private final int threadIndex;
    private final @Nullable PublicAddress publicAddress;
    private final Int2ObjectHashMap<DatagramConnection<A>> connectionsById = new Int2ObjectHashMap<>();
    private @Nullable TicketListener<A> tickets;

    /** {@code random} supplies keys, so it must be secure outside tests. Without {@code publicAddress}, UDP is never offered. */
    public DatagramServer(
            Clock clock,
            RandomGenerator random,
            int threadIndex,
            @Nullable PublicAddress publicAddress,
            Sender<A> sender) {
        Limits.requireRange("threadIndex", threadIndex, 0, MAX_THREAD_COUNT - 1);
        this.clock = clock;
        this.random = random;
        this.threadIndex = threadIndex;
        this.publicAddress = publicAddress;
        this.sender = sender;
        context = new DatagramContext(clock);
    }

    /** Passes {@code acceptor} a connection that uses UDP if its client asks, and returns the handler for {@code webSocket}. */
    public ClientConnection.Handler acceptConnection(
            ClientConnection webSocket, Function<ClientConnection, ClientConnection.Handler> acceptor) {
        var connection = new DatagramConnection<>(this, webSocket);
        connection.setHandler(acceptor.apply(connection));
        return connection;
    }

    /** Lets clients open connections with resumption tickets. */
    public void acceptTickets(TicketAcceptor acceptor) {
        tickets = new TicketListener<>(this, acceptor);
    }

    /** Takes any datagram that has reached the thread's socket. */
    public void receiveDatagram(A source, byte[] datagram, int length) {
        DatagramConnection<A> connection = findConnection(datagram, length);
        if (connection != null) {
            connection.receiveDatagram(source, datagram, length, clock.nanoTime());
        } else {
            receiveOtherDatagram(source, datagram, length, clock.nanoTime());
        }
    }

    /** See {@link DatagramContext#usesOpenSsl}. */
    public boolean usesOpenSsl() {
        return context.usesOpenSsl();
    }

    public Map<String, Long> getCounters() {
        return context.getCounters();
    }

    /** Returns the number of connections whose data travels over UDP now. */
    public long countUdpConnections() {
        long count = tickets == null ? 0 : tickets.countOpenConnections();
        for (DatagramConnection<A> connection : connectionsById.values()) {
            count += connection.isUdpActive() ? 1 : 0;
        }
        return count;
    }

    /** Returns a new identifier and keys for {@code connection}, or null if UDP is disabled. */
    @Nullable
    DatagramOffer registerConnection(DatagramConnection<A> connection) {
        if (publicAddress == null) {
            return null;
        }
        int connectionId = drawConnectionId();
        connectionsById.put(connectionId, connection);
        return new DatagramOffer(
                publicAddress.host(), publicAddress.port(), connectionId, generateKey(), generateKey());
    }

    int drawConnectionId() {
        int connectionId;
        do {
            connectionId = threadIndex << THREAD_INDEX_SHIFT | random.nextInt(1 << THREAD_INDEX_SHIFT);
        } while (connectionsById.containsKey(connectionId) || (tickets != null && tickets.hasConnection(connectionId)));
        return connectionId;
    }

    /** Takes a datagram for which {@link #findConnection} has returned null. */
    void receiveOtherDatagram(A source, byte[] datagram, int length, long nowNs) {
        if (tickets == null || !tickets.receiveDatagram(source, datagram, length, nowNs)) {
            context.countRejectedDatagram();
        }
    }

    void removeConnection(int connectionId) {
        connectionsById.remove(connectionId);
    }

    @Nullable
    DatagramConnection<A> findConnection(byte[] datagram, int length) {
        return PacketCipher.isValidLength(length) ? connectionsById.get(PacketCipher.readConnectionId(datagram)) : null;
    }

    private byte[] generateKey() {
        var key = new byte[DatagramOffer.KEY_BYTES];
        random.nextBytes(key);
        return key;
    }
}
