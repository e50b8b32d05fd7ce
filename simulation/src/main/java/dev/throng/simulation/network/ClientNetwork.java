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
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The clients' thread, and their connections to the gateways. */
public final class ClientNetwork implements ClientLoop, Connector, DatagramSockets {
    private final EventLoop loop;

    private final RandomGenerator random;
    private final Latency latency;
    private final Map<String, GatewayPort> ports = new HashMap<>();
    private final Connector datagramConnector = new DatagramConnector(this, this, this, new SplittableRandom(0));
    private ClientLinks links = ClientLinks.CLEAN_WEBSOCKET;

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
        return new ClientDatagramSocket(loop, random, () -> links, drawDelayNs(), getPort(host), receiver);
    }

    private long drawDelayNs() {
        return latency.drawNs(random) + links.delayNs();
    }
}
