package dev.throng.simulation.network;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.Connector;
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
public final class ClientNetwork implements ClientLoop, Connector {
    private final EventLoop loop;

    private final RandomGenerator random;
    private final Latency latency;
    private final Map<String, GatewayPort> ports = new HashMap<>();

    public ClientNetwork(EventLoop loop, RandomGenerator random, Latency latency) {
        this.loop = loop;
        this.random = random;
        this.latency = latency;
    }

    /** Returns the port with the URL {@code address}. It refuses connections until a gateway listens on it. */
    public GatewayPort getPort(String address) {
        return ports.computeIfAbsent(address, _ -> new GatewayPort());
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        return ThrongClients.login(this, this, new SplittableRandom(random.nextLong()), options, listener);
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        loop.schedule(timeNs, task);
    }

    @Override
    public Connection connect(String address, Listener listener) {
        var socket = new ClientSocket(loop, latency.drawNs(random), getPort(address), listener);
        socket.startHandshake();
        return socket;
    }
}
