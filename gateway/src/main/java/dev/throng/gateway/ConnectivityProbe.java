package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.Transport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;

/**
 * Answers clients' pings only while this gateway can exchange messages with nodes in other failure domains. A client thus
 * tells a failed or partitioned gateway, which it must leave, from a region's failover, which it must sit out.
 */
final class ConnectivityProbe {
    /** With two failed domains, two of these peers still answer; with one in the same partition, only one does. */
    static final int PEER_COUNT = 5;

    private static final int REQUIRED_REPLY_COUNT = 2;
    private static final long FRESHNESS_NS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final byte[] PONG = GatewayMessage.CODEC.encode(new GatewayMessage.Pong());

    private final Clock clock;
    private final Transport transport;
    private final NearbyNodes nearbyNodes;
    private final int requiredReplyCount;
    private final Set<ClientChannel> waitingChannels = new LinkedHashSet<>();
    private final IntHashSet repliedNodeIds = new IntHashSet();
    private long connectedUntilNs = Long.MIN_VALUE;
    private long echoDueNs;
    private int peerIndex;

    ConnectivityProbe(Clock clock, Transport transport, NearbyNodes nearbyNodes, int founderCount) {
        this.clock = clock;
        this.transport = transport;
        this.nearbyNodes = nearbyNodes;
        requiredReplyCount = Math.min(REQUIRED_REPLY_COUNT, founderCount - 1);
    }

    void answerWhenConnected(ClientChannel channel) {
        long nowNs = clock.nanoTime();
        if (nowNs < connectedUntilNs || requiredReplyCount == 0) {
            channel.execute(() -> channel.offerMessage(PONG));
            return;
        }
        if (waitingChannels.isEmpty()) {
            repliedNodeIds.clear();
            peerIndex = 0;
            echoDueNs = nowNs;
        }
        waitingChannels.add(channel);
    }

    void onEchoReply(int nodeId) {
        repliedNodeIds.add(nodeId);
        if (repliedNodeIds.size() >= requiredReplyCount && !waitingChannels.isEmpty()) {
            connectedUntilNs = clock.nanoTime() + FRESHNESS_NS;
            waitingChannels.forEach(channel -> channel.execute(() -> channel.offerMessage(PONG)));
            waitingChannels.clear();
        }
    }

    long poll(long nowNs) {
        if (waitingChannels.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= echoDueNs) {
            echoDueNs = nowNs + FRESHNESS_NS;
            waitingChannels.removeIf(ClientChannel::isClosed);
            List<Endpoint> peers = nearbyNodes.getProbeNodes();
            for (int count = Math.min(PEER_COUNT, peers.size()); count > 0; count--) {
                peerIndex %= peers.size();
                new DirectoryRequest.Echo()
                        .sendToNode(transport, peers.get(peerIndex++).nodeId());
            }
        }
        return echoDueNs;
    }
}
