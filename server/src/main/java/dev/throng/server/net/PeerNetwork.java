package dev.throng.server.net;

import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.node.NodeDescriptor;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a server's components, and their connections with those of other servers.
 *
 * <p>A node has two {@link PeerThread}s, each with a port: one for the connections between worlds, and one for those with a gateway at
 * either end. So no commit waits behind the encryption of a frame. A dedicated gateway has only the second.
 */
public final class PeerNetwork {
    /** What the connections of one server share. */
    record Context(
            NodeDescriptor node,
            Supplier<ClusterIdentity> identity,
            Sockets sockets,
            PeerAddresses addresses,
            NetworkCounters counters,
            DuplicateListener duplicates) {}

    private final @Nullable PeerTransport worldTransport;
    private final @Nullable PeerTransport gatewayTransport;
    private final List<PeerThread> threads = new ArrayList<>();
    private final List<Channel> listeners;
    private volatile ClusterIdentity identity = new ClusterIdentity(0, 0, 0);

    /**
     * Binds {@code bindAddress} and the next port. Connections wait in the backlog until {@link #startAccepting}.
     *
     * @param loopFactory creates a thread with the given name
     */
    public PeerNetwork(
            NodeDescriptor node,
            InetSocketAddress bindAddress,
            Sockets sockets,
            PeerAddresses addresses,
            NetworkCounters counters,
            DuplicateListener duplicates,
            Function<String, ComponentLoop> loopFactory) {
        var context = new Context(node, () -> identity, sockets, addresses, counters, duplicates);
        worldTransport = node.hasWorld() ? new PeerTransport(context, this, false, loopFactory.apply("world")) : null;
        gatewayTransport =
                node.hasGateway() ? new PeerTransport(context, this, true, loopFactory.apply("gateway")) : null;
        if (node.hasWorld()) {
            threads.add(new PeerThread(context, this, false, loopFactory.apply("node-io")));
        }
        threads.add(new PeerThread(context, this, true, loopFactory.apply("stream-io")));
        listeners =
                threads.stream().map(thread -> thread.bindListener(bindAddress)).toList();
    }

    /** Call it before either transport is used. */
    public void setIdentity(ClusterIdentity identity) {
        this.identity = identity;
    }

    /** Call it once the components have started. */
    public void startAccepting() {
        listeners.forEach(listener -> listener.config().setAutoRead(true));
    }

    public PeerTransport getWorldTransport() {
        return Objects.requireNonNull(worldTransport);
    }

    public PeerTransport getGatewayTransport() {
        return Objects.requireNonNull(gatewayTransport);
    }

    /** Returns the transport of one of this server's components, if the server runs it. */
    @Nullable
    PeerTransport findTransport(int ownId) {
        return ComponentIds.isGateway(ownId) ? gatewayTransport : worldTransport;
    }

    /** Returns the thread of the connection between two components. */
    PeerThread getThread(int ownId, int peerId) {
        return ComponentIds.isGateway(ownId) || ComponentIds.isGateway(peerId) ? threads.getLast() : threads.getFirst();
    }

    List<PeerThread> listThreads() {
        return threads;
    }

    static int getPort(int peerPort, boolean forGateways) {
        return forGateways ? peerPort + 1 : peerPort;
    }
}
