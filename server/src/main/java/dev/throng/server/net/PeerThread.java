package dev.throng.server.net;

import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * An I/O thread. It owns one peer port and the connections that belong to it, with their TLS, and it acknowledges, probes and relays
 * whether or not the components' threads keep up.
 */
final class PeerThread implements DutyCycle {
    private static final int MAX_QUEUED_PACKET_COUNT = 1 << 16;
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);
    private static final long HOST_NAME_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private record OutboundPacket(int ownId, int nextHopId, Packet packet) {}

    private final PeerNetwork.Context context;
    private final PeerNetwork network;
    private final boolean servesGateways;
    private final ComponentLoop loop;
    private final BlockingQueue<OutboundPacket> outboundPackets = new ArrayBlockingQueue<>(MAX_QUEUED_PACKET_COUNT);
    private final List<OutboundPacket> takenPackets = new ArrayList<>();
    private final Int2ObjectHashMap<PeerLink> links = new Int2ObjectHashMap<>();
    private final List<PeerLink> unflushedLinks = new ArrayList<>();
    private final List<DutyCycle> dutyCycles = new ArrayList<>();
    private long idleCheckNs = System.nanoTime();
    private long hostNameCheckNs = System.nanoTime();

    /** With {@code servesGateways} it has the connections with a gateway at either end, and otherwise those between worlds. */
    PeerThread(PeerNetwork.Context context, PeerNetwork network, boolean servesGateways, ComponentLoop loop) {
        this.context = context;
        this.network = network;
        this.servesGateways = servesGateways;
        this.loop = loop;
        loop.startDutyCycle(this);
    }

    ComponentLoop getLoop() {
        return loop;
    }

    boolean servesGateways() {
        return servesGateways;
    }

    /** Returns a listener that accepts nothing until its auto-read is set. */
    Channel bindListener(InetSocketAddress peerAddress) {
        ServerBootstrap bootstrap = Sockets.createPeerServer(
                        loop.getEventLoop(),
                        context.sockets()
                                .createPeerInitializer(
                                        TlsContexts::peerServer,
                                        channel -> channel.pipeline().addLast(new PeerConnection(context, this, null))))
                .option(ChannelOption.AUTO_READ, false);
        int port = PeerNetwork.getPort(peerAddress.getPort(), servesGateways);
        return Sockets.bind(bootstrap, new InetSocketAddress(peerAddress.getAddress(), port), "--peer-port");
    }

    /** Polls {@code dutyCycle} before each write, and before those that were added earlier. Any thread may call it. */
    void addDutyCycle(DutyCycle dutyCycle) {
        loop.execute(() -> dutyCycles.addFirst(dutyCycle));
    }

    /** Queues a packet for the next cycle, which the caller must request. Any thread may call it. */
    void queuePacket(int ownId, int nextHopId, Packet packet) {
        if (!outboundPackets.offer(new OutboundPacket(ownId, nextHopId, packet))) {
            context.counters().peerMessagesDropped.increment();
        }
    }

    /** Writes each link's queued packets with one system call. */
    @Override
    public long poll() {
        long deadlineNs = Long.MAX_VALUE;
        for (int index = 0; index < dutyCycles.size(); index++) {
            deadlineNs = Math.min(deadlineNs, dutyCycles.get(index).poll());
        }
        outboundPackets.drainTo(takenPackets);
        takenPackets.forEach(this::appendPacket);
        takenPackets.clear();
        for (int index = 0; index < unflushedLinks.size(); index++) {
            unflushedLinks.get(index).flush();
        }
        unflushedLinks.clear();
        long nowNs = System.nanoTime();
        if (nowNs - idleCheckNs > IDLE_TIMEOUT_NS) {
            idleCheckNs = nowNs;
            links.values().forEach(PeerLink::closeIfUnused);
        }
        if (nowNs - hostNameCheckNs > HOST_NAME_CHECK_INTERVAL_NS) {
            hostNameCheckNs = nowNs;
            links.values().forEach(PeerLink::followHostName);
        }
        return outboundPackets.isEmpty() ? deadlineNs : Long.MIN_VALUE;
    }

    /** Throws {@link MalformedMessageException} if the pair of components does not belong to this thread. */
    PeerLink getLink(int ownId, int peerId) {
        PeerLink link = links.get(getKey(ownId, peerId));
        if (link == null) {
            PeerTransport transport = network.findTransport(ownId);
            if (transport == null || network.getThread(ownId, peerId) != this) {
                throw new MalformedMessageException(
                        "this port does not connect componentId=%d with peerId=%d".formatted(ownId, peerId));
            }
            link = new PeerLink(context, this, transport, peerId);
            links.put(getKey(ownId, peerId), link);
        }
        return link;
    }

    /** Makes all of this server's links to {@code peer} follow its address, except {@code source}, which has read it. */
    void announceAddress(NodeDescriptor peer, PeerLink source) {
        network.listThreads().forEach(thread -> thread.loop.execute(() -> thread.followAddress(peer, source)));
    }

    private void followAddress(NodeDescriptor peer, PeerLink source) {
        for (PeerLink link : links.values()) {
            if (link != source && link.getNodeId() == peer.nodeId()) {
                link.followAddress(peer.peerAddress());
            }
        }
    }

    private void appendPacket(OutboundPacket outbound) {
        PeerLink link = getLink(outbound.ownId, outbound.nextHopId);
        if (link.append(outbound.packet)) {
            unflushedLinks.add(link);
        }
    }

    private static int getKey(int ownId, int peerId) {
        return 2 * peerId + (ComponentIds.isGateway(ownId) ? 1 : 0);
    }
}
