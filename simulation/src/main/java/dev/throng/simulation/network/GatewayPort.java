package dev.throng.simulation.network;

import dev.throng.gateway.ClientConnection;
import dev.throng.gateway.TicketAcceptor;
import dev.throng.gateway.datagram.DatagramServer;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.PublicAddress;
import dev.throng.simulation.runtime.SimulatedThread;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node's client port and its open sockets. It outlives the node's processes. */
public final class GatewayPort {
    /** A thread that takes connections from the port. */
    public record Acceptor(
            SimulatedThread thread,
            Function<ClientConnection, ClientConnection.Handler> accept,
            TicketAcceptor tickets) {}

    private final Set<ClientSocket> sockets = new LinkedHashSet<>();
    private final String address;
    private List<Acceptor> acceptors = List.of();
    private List<DatagramServer<ClientAddress>> datagramServers = List.of();
    private int acceptedCount;
    private int obstructionCount;
    private long sendDelayNs;

    GatewayPort(String address) {
        this.address = address;
    }

    public PublicAddress getUdpAddress() {
        return new PublicAddress(address, 1);
    }

    /** {@code keySource} generates the keys of the UDP transport. */
    public void startListening(List<Acceptor> newAcceptors, Clock clock, RandomGenerator keySource) {
        acceptors = new ArrayList<>();
        datagramServers = new ArrayList<>();
        for (Acceptor acceptor : newAcceptors) {
            var server = new DatagramServer<ClientAddress>(
                    clock, keySource, acceptors.size(), getUdpAddress(), ClientAddress::sendDatagram);
            server.acceptTickets(acceptor.tickets());
            datagramServers.add(server);
            acceptors.add(new Acceptor(
                    acceptor.thread(),
                    webSocket -> server.acceptConnection(webSocket, acceptor.accept()),
                    acceptor.tickets()));
        }
    }

    /** Returns the UDP counters of each thread of the latest process. */
    public List<Map<String, Long>> listDatagramCounters() {
        return datagramServers.stream().map(DatagramServer::getCounters).toList();
    }

    /** Resets every connection and refuses new ones, as the kernel does when the process ends. */
    public void stopListening() {
        acceptors = List.of();
        resetConnections();
    }

    public void resetConnections() {
        List.copyOf(sockets).forEach(ClientSocket::reset);
    }

    /** Holds all traffic, resets included, and returns the action that ends the obstruction. */
    public Runnable obstruct() {
        obstructionCount++;
        return () -> {
            obstructionCount--;
            sockets.forEach(ClientSocket::resumeDelivery);
        };
    }

    /** Adds delay to all that the clients receive, and returns the action that removes it. */
    public Runnable delaySends(long delayNs) {
        sendDelayNs += delayNs;
        return () -> sendDelayNs -= delayNs;
    }

    void receiveDatagram(ClientAddress source, byte[] datagram) {
        int threadIndex = Byte.toUnsignedInt(datagram[0]);
        if (threadIndex == TicketHello.MARKER && !acceptors.isEmpty()) {
            threadIndex = acceptedCount++ % acceptors.size();
        }
        if (threadIndex < acceptors.size() && !isObstructed()) {
            DatagramServer<ClientAddress> server = datagramServers.get(threadIndex);
            acceptors
                    .get(threadIndex)
                    .thread()
                    .execute(() -> server.receiveDatagram(source, datagram, datagram.length));
        }
    }

    long getSendDelayNs() {
        return sendDelayNs;
    }

    boolean isObstructed() {
        return obstructionCount > 0;
    }

    /** Returns the acceptors in rotation, or null if no process listens. */
    @Nullable
    Acceptor selectAcceptor() {
        return acceptors.isEmpty() ? null : acceptors.get(acceptedCount++ % acceptors.size());
    }

    void addSocket(ClientSocket socket) {
        sockets.add(socket);
    }

    void removeSocket(ClientSocket socket) {
        sockets.remove(socket);
    }
}
