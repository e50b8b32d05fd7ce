package dev.throng.client;

import dev.throng.protocol.datagram.DatagramContext;
import java.util.List;

/** Adds the UDP transport to the WebSocket connections of one {@link ClientLoop}. */
public final class DatagramConnector implements Connector {
    private final ClientLoop loop;
    private final Connector webSockets;
    private final DatagramSockets sockets;
    private final DatagramContext context;
    private final ClientBatch batch;

    public DatagramConnector(ClientLoop loop, Connector webSockets, DatagramSockets sockets) {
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
}
