package dev.throng.simulation.network;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.ClientTransport;
import dev.throng.client.Connector;
import dev.throng.client.DatagramConnector;
import dev.throng.client.DatagramSockets;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.ThrongClients;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.simulation.runtime.Latency;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The clients' thread, and their connections to the gateways. */
public final class ClientNetwork implements ClientLoop, Connector, DatagramSockets {
    private final EventLoop loop;

    private final RandomGenerator random;
    private final Latency latency;
    private final Map<String, GatewayPort> ports = new HashMap<>();
    private final DatagramConnector datagramConnector =
            new DatagramConnector(this, this, this, new SplittableRandom(0));
    private ClientLinks links = ClientLinks.CLEAN_WEBSOCKET;
    private boolean polling;

    // The state of the PolledSockets.
    final ArrayDeque<PolledSocket> requestedSockets = new ArrayDeque<>();
    boolean batchRunning;
    long readDelayNs;

    public ClientNetwork(EventLoop loop, RandomGenerator random, Latency latency) {
        this.loop = loop;
        this.random = random;
        this.latency = latency;
    }

    /** Returns the port with the URL {@code address}. It refuses connections until a gateway listens on it. */
    public GatewayPort getPort(String address) {
        return ports.computeIfAbsent(address, _ -> new GatewayPort(address));
    }

    /** The transport and the delay apply to later logins and connections, and the impairments at once. */
    public void setLinks(ClientLinks links) {
        this.links = links;
    }

    /** Makes later UDP sockets of bots wait for {@link #runBatch}. */
    public void enablePolling() {
        polling = true;
    }

    @Override
    public void runBatch(List<ThrongClient> clients, Runnable task) {
        if (polling) {
            batchRunning = true;
            datagramConnector.runBatch(clients, task);
            batchRunning = false;
        } else {
            task.run();
        }
    }

    @Override
    public void readRequestedSockets() {
        while (!requestedSockets.isEmpty()) {
            requestedSockets.remove().deliverDatagrams();
        }
    }

    @Override
    public long getReadDelayNs() {
        return readDelayNs;
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        Connector connector = links.transport() == ClientTransport.UDP ? datagramConnector : this;
        return ThrongClients.login(this, connector, new SplittableRandom(random.nextLong()), options, listener);
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        loop.schedule(timeNs, task);
    }

    @Override
    public Connection connect(String address, Listener listener) {
        var socket = new ClientSocket(loop, drawDelayNs(), () -> links.drawLoss(random), getPort(address), listener);
        socket.startHandshake();
        return socket;
    }

    @Override
    public DatagramSockets.Socket openSocket(String host, int port, DatagramSockets.Receiver receiver) {
        Function<DatagramSockets.Receiver, DatagramSockets.Socket> opener =
                target -> new ClientDatagramSocket(loop, random, () -> links, drawDelayNs(), getPort(host), target);
        return polling ? new PolledSocket(this, receiver, opener) : opener.apply(receiver);
    }

    private long drawDelayNs() {
        return latency.drawNs(random) + links.delayNs();
    }
}
