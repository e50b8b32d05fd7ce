package dev.throng.server.net;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The connections between a node's two components and those of other nodes.
 *
 * <p>Each thread listens on its own port and opens its own one-way connections, so a message goes from the sender's
 * thread to the recipient's with no other thread in between.
 */
public final class PeerNetwork {
    /** What the connections of one node share. */
    record Context(
            NodeDescriptor node,
            Supplier<ClusterIdentity> identity,
            Sockets sockets,
            PeerAddresses addresses,
            NetworkCounters counters) {}

    private final PeerTransport worldTransport;
    private final PeerTransport gatewayTransport;
    private final List<Channel> listeners = new ArrayList<>();
    private volatile ClusterIdentity identity = new ClusterIdentity(0, 0);

    /** Binds {@code bindAddress} and the next port. Connections wait in the backlog until {@link #startAccepting}. */
    public PeerNetwork(
            NodeDescriptor node,
            InetSocketAddress bindAddress,
            Sockets sockets,
            PeerAddresses addresses,
            NetworkCounters counters,
            ComponentLoop worldLoop,
            ComponentLoop gatewayLoop) {
        var context = new Context(node, () -> identity, sockets, addresses, counters);
        worldTransport = new PeerTransport(context, false, worldLoop, gatewayLoop);
        gatewayTransport = new PeerTransport(context, true, worldLoop, gatewayLoop);
        for (boolean gateway : new boolean[] {false, true}) {
            ComponentLoop loop = gateway ? gatewayLoop : worldLoop;
            PeerTransport transport = gateway ? gatewayTransport : worldTransport;
            Map<Integer, PeerReceiver> newestReceivers = new HashMap<>();
            ServerBootstrap bootstrap = sockets.createServer(
                            loop.getEventLoop(),
                            TlsContexts::peerServer,
                            channel ->
                                    channel.pipeline().addLast(new PeerReceiver(context, transport, newestReceivers)))
                    .option(ChannelOption.AUTO_READ, false);
            var address = new InetSocketAddress(bindAddress.getAddress(), getPort(bindAddress.getPort(), gateway));
            listeners.add(Sockets.bind(bootstrap, address, "--peer-port"));
        }
    }

    /** Call it before either transport is used. */
    public void setIdentity(ClusterIdentity identity) {
        this.identity = identity;
    }

    /** Call it once both components have started. */
    public void startAccepting() {
        listeners.forEach(listener -> listener.config().setAutoRead(true));
    }

    public PeerTransport getWorldTransport() {
        return worldTransport;
    }

    public PeerTransport getGatewayTransport() {
        return gatewayTransport;
    }

    static int getPort(int peerPort, boolean gateway) {
        return gateway ? peerPort + 1 : peerPort;
    }
}
