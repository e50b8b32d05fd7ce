package dev.throng.client;

import dev.throng.protocol.datagram.DatagramContext;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.datagram.TicketMessage;
import java.util.List;
import java.util.random.RandomGenerator;

/** Adds the UDP transport to the WebSocket connections of one {@link ClientLoop}. */
public final class DatagramConnector implements Connector {
    private final ClientLoop loop;
    private final Connector webSockets;
    private final DatagramSockets sockets;
    private final DatagramContext context;
    private final ClientBatch batch;
    private final RandomGenerator nonceSource;

    /** {@code nonceSource} must be secure outside tests. */
    public DatagramConnector(
            ClientLoop loop, Connector webSockets, DatagramSockets sockets, RandomGenerator nonceSource) {
        this.nonceSource = nonceSource;
        this.loop = loop;
        this.webSockets = webSockets;
        this.sockets = sockets;
        context = new DatagramContext(loop);
        batch = new ClientBatch(loop, sockets);
    }

    /** Implements {@link ClientLoop#runBatch} for polled sockets. */
    public void runBatch(List<ThrongClient> clients, Runnable task) {
        batch.run(clients, task);
    }

    @Override
    public Connector.Connection connect(String address, Connector.Listener listener) {
        return new DatagramConnection(
                loop, context, sockets, batch, listener, events -> webSockets.connect(address, events));
    }

    @Override
    public boolean supportsTickets() {
        return true;
    }

    @Override
    public Connection connectWithTicket(TicketMessage.Target target, TicketMessage.Grant grant, Listener listener) {
        var nonce = new byte[TicketHello.NONCE_BYTES];
        nonceSource.nextBytes(nonce);
        var hello = new TicketHello(target.gateway().nodeId(), nonce, grant.ticket());
        return new TicketConnection(
                loop, context, sockets, batch, listener, target.udpAddress(), hello, grant.secret());
    }
}
