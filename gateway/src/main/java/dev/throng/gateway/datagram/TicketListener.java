package dev.throng.gateway.datagram;

import dev.throng.gateway.TicketAcceptor;
import dev.throng.gateway.Tickets;
import dev.throng.protocol.datagram.PacketCipher;
import dev.throng.protocol.datagram.TicketHello;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;

/** One session thread's {@link TicketConnection}s. It gets the datagrams that name no connection with a WebSocket. */
final class TicketListener<A> {
    /** How long a half-open connection awaits its client's first datagram, and a closed one repeats its last segments. */
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(2);

    /** A lost zone at full size causes 2,000 to 6,000 hellos. Only authentic ones count, so forged ones displace none. */
    private static final int MAX_HELLO_COUNT = 16_000;

    /** A client sends up to three hellos for a failover. One that sends more takes no room from the others. */
    private static final int MAX_HELLO_COUNT_PER_AVATAR = 12;

    private record Retention<A>(TicketConnection<A> connection, TicketConnection.State state, long endNs) {}

    final DatagramServer<A> server;
    final TicketAcceptor acceptor;

    private final Int2ObjectHashMap<TicketConnection<A>> connectionsById = new Int2ObjectHashMap<>();

    /** In order of their ends. Only a hello adds a connection, so expiring them at each datagram bounds the table without a timer. */
    private final ArrayDeque<Retention<A>> retentions = new ArrayDeque<>();

    /** The hellos of the latest {@link #RETENTION_NS}, by avatar and in all. */
    private final Long2LongCounterMap helloCountByAvatarId = new Long2LongCounterMap(0);

    private int helloCount;

    TicketListener(DatagramServer<A> server, TicketAcceptor acceptor) {
        this.server = server;
        this.acceptor = acceptor;
    }

    boolean hasConnection(int connectionId) {
        return connectionsById.containsKey(connectionId);
    }

    long countOpenConnections() {
        return connectionsById.values().stream()
                .filter(connection -> connection.getState() == TicketConnection.State.OPEN)
                .count();
    }

    /** Returns false if the datagram is neither a valid hello nor names a connection. */
    boolean receiveDatagram(A source, byte[] datagram, int length, long nowNs) {
        removeExpiredConnections(nowNs);
        TicketHello hello = TicketHello.decodeDatagram(datagram, length);
        if (hello != null) {
            Tickets.Ticket ticket = acceptor.verifyHello(hello, datagram);
            if (ticket != null && tryCountHello(ticket.claims().identity().avatarId())) {
                var connection =
                        new TicketConnection<>(this, server.drawConnectionId(), source, ticket, hello.clientNonce());
                connectionsById.put(connection.getConnectionId(), connection);
                retainConnection(connection);
                acceptor.requestHealth(connection);
            }
            return ticket != null;
        }
        TicketConnection<A> connection = PacketCipher.isValidLength(length)
                ? connectionsById.get(PacketCipher.readConnectionId(datagram))
                : null;
        if (connection != null) {
            connection.receiveDatagram(source, datagram, length, nowNs);
        }
        return connection != null;
    }

    /** Removes {@code connection} after {@link #RETENTION_NS}, unless its state has changed by then. */
    void retainConnection(TicketConnection<A> connection) {
        retentions.add(new Retention<>(connection, connection.getState(), server.clock.nanoTime() + RETENTION_NS));
    }

    private boolean tryCountHello(long avatarId) {
        if (helloCount == MAX_HELLO_COUNT || helloCountByAvatarId.get(avatarId) == MAX_HELLO_COUNT_PER_AVATAR) {
            return false;
        }
        helloCount++;
        helloCountByAvatarId.incrementAndGet(avatarId);
        return true;
    }

    private void removeExpiredConnections(long nowNs) {
        while (!retentions.isEmpty() && retentions.getFirst().endNs <= nowNs) {
            Retention<A> expired = retentions.removeFirst();
            if (expired.state == TicketConnection.State.HALF_OPEN) {
                helloCount--;
                helloCountByAvatarId.decrementAndGet(expired.connection.getAvatarId());
            }
            if (expired.connection.getState() == expired.state) {
                connectionsById.remove(expired.connection.getConnectionId());
            }
        }
    }
}
