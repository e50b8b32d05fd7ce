package dev.throng.server.net;

import dev.throng.protocol.node.NodeDescriptor;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The last known descriptor of each node, from the cluster definition, the registry, gossip and handshakes. Any thread
 * may use it. Host names are resolved in the background, since a lookup would stall a tick.
 */
public final class PeerAddresses {
    private static final long RESOLVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** Looks up a host name, as {@link InetAddress#getAllByName} does. */
    interface Resolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    private static final class Address {
        final URI uri;
        final boolean literal;
        /** Every address of the name. Connections go to the first. */
        volatile List<InetAddress> resolved;

        volatile long resolveTimeNs = System.nanoTime() - RESOLVE_INTERVAL_NS;

        Address(String hostAndPort) {
            uri = URI.create("tcp://" + hostAndPort);
            InetAddress parsed = NetUtil.createInetAddressFromIpAddressString(uri.getHost());
            literal = parsed != null;
            resolved = parsed == null ? List.of() : List.of(parsed);
        }
    }

    private final Map<Integer, NodeDescriptor> nodes = new ConcurrentHashMap<>();
    private final Map<String, Address> addresses = new ConcurrentHashMap<>();

    private volatile BiConsumer<NodeDescriptor, NodeDescriptor> changeListener = (_, _) -> {};
    private final Resolver resolver;

    public PeerAddresses() {
        this(InetAddress::getAllByName);
    }

    PeerAddresses(Resolver resolver) {
        this.resolver = resolver;
    }

    /** {@code listener} gets the previous and the current descriptor of a node, on any thread. It must not block. */
    public void setChangeListener(BiConsumer<NodeDescriptor, NodeDescriptor> listener) {
        changeListener = listener;
    }

    public void update(NodeDescriptor node) {
        NodeDescriptor previous = nodes.put(node.nodeId(), node);
        if (!node.equals(previous)) {
            refresh(node.nodeId());
            if (previous != null) {
                changeListener.accept(previous, node);
            }
        }
    }

    public void addIfAbsent(NodeDescriptor node) {
        nodes.putIfAbsent(node.nodeId(), node);
    }

    /** Returns the nodes in order of identifier. */
    public List<NodeDescriptor> listNodes() {
        return List.copyOf(new TreeMap<>(nodes).values());
    }

    /** Returns the socket address of one of a server's two peer ports, or null while it is unknown. */
    @Nullable
    InetSocketAddress find(@Nullable String peerAddress, boolean forGateways) {
        Address address = findAddress(peerAddress);
        InetAddress host = findHost(peerAddress);
        return address == null || host == null
                ? null
                : new InetSocketAddress(host, PeerNetwork.getPort(address.uri.getPort(), forGateways));
    }

    /** Returns the host to which connections go, or null while it is unknown. */
    @Nullable
    InetAddress findHost(@Nullable String peerAddress) {
        Address address = findAddress(peerAddress);
        List<InetAddress> resolved = address == null ? List.of() : address.resolved;
        return resolved.isEmpty() ? null : resolved.getFirst();
    }

    /** Returns whether the latest successful lookup of {@code peerAddress} included {@code candidate}. */
    boolean isResolvedTo(@Nullable String peerAddress, InetAddress candidate) {
        Address address = findAddress(peerAddress);
        return address != null && address.resolved.contains(candidate);
    }

    /** Resolves the node's host name again, at most every 5 s. */
    void refresh(int nodeId) {
        Address address = findAddress(findPeerAddress(nodeId));
        if (address == null || address.literal || System.nanoTime() - address.resolveTimeNs < RESOLVE_INTERVAL_NS) {
            return;
        }
        address.resolveTimeNs = System.nanoTime();
        Thread.startVirtualThread(() -> {
            try {
                address.resolved = List.of(resolver.resolveHost(address.uri.getHost()));
            } catch (UnknownHostException e) {
                LoggerFactory.getLogger(PeerAddresses.class)
                        .warn("Cannot resolve nodeId={}: {}", nodeId, e.getMessage());
            }
        });
    }

    @Nullable
    String findPeerAddress(int nodeId) {
        NodeDescriptor node = nodes.get(nodeId);
        return node == null ? null : node.peerAddress();
    }

    private @Nullable Address findAddress(@Nullable String peerAddress) {
        return peerAddress == null ? null : addresses.computeIfAbsent(peerAddress, Address::new);
    }
}
