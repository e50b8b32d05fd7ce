package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.CONFIRMATION_LIFETIME_NS;
import static dev.throng.gateway.GatewayTiming.ECHO_INTERVAL_NS;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Transport;
import dev.throng.protocol.node.ZoneLimit;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether this gateway is connected to the cluster. Any session's acknowledged input proves it. A gateway without
 * acknowledgements sends rounds of echo requests, which distinguish its own partition from a failover of the regions that it uses.
 */
final class ClusterHealth {

    /** Counting rounds instead of time keeps a stall of this gateway from counting as a partition. */
    private static final int MAX_UNANSWERED_ROUND_COUNT = 3;

    /** With two failed domains, three of these nodes still answer. */
    private static final int NODES_PER_ROUND = 5;

    /** A commit needs three failure domains, so a partition with fewer can serve nobody. */
    private static final int REQUIRED_DOMAIN_COUNT = 3;

    private final NodeDescriptor self;
    private final Transport transport;
    private final Directory directory;
    private final Set<NodeDescriptor> reachedNodes = new LinkedHashSet<>();
    private volatile long confirmedUntilNs = Long.MIN_VALUE;
    private volatile boolean disconnected;
    private boolean checkRequested;
    private List<NodeDescriptor> targets = List.of();
    private int roundCount;
    private long roundDueNs = Long.MIN_VALUE;

    ClusterHealth(NodeDescriptor self, Transport transport, Directory directory) {
        this.self = self;
        this.transport = transport;
        this.directory = directory;
    }

    /** Records a round trip through the cluster. Any thread may call it. */
    void confirmConnection(long nowNs) {
        confirmedUntilNs = nowNs + CONFIRMATION_LIFETIME_NS;
    }

    /** Any thread may call it. During a check, neither this nor {@link #isDisconnected} holds. */
    boolean isConfirmed(long nowNs) {
        return nowNs < confirmedUntilNs;
    }

    /** Any thread may call it. */
    boolean isDisconnected(long nowNs) {
        return disconnected && !isConfirmed(nowNs);
    }

    /** Starts a check although the gateway has no session. */
    void requestCheck() {
        checkRequested = true;
    }

    void onEchoReply(int nodeId, long nowNs) {
        if (roundCount == 0) {
            return;
        }
        addReachedNode(nodeId);
        // An embedded gateway reaches its own node.
        addReachedNode(self.nodeId());
        if (couldReachedNodesCommit()) {
            confirmConnection(nowNs);
            endCheck();
        }
    }

    /** Sends the echo requests that are due, and returns when to call again. */
    long poll(long nowNs, boolean hasSessions) {
        if (isConfirmed(nowNs)) {
            endCheck();
            return hasSessions ? confirmedUntilNs : Long.MAX_VALUE;
        }
        if (!hasSessions && !checkRequested && roundCount == 0) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= roundDueNs) {
            roundDueNs = nowNs + ECHO_INTERVAL_NS;
            disconnected = roundCount >= MAX_UNANSWERED_ROUND_COUNT;
            roundCount++;
            sendRound(nowNs);
        }
        return roundDueNs;
    }

    /** A zone that is cut off has many failure domains, but at most two replicas of any shard. */
    private boolean couldReachedNodesCommit() {
        List<NodeDescriptor> nodes = List.copyOf(reachedNodes);
        return ZoneLimit.selectReplicas(nodes, List.of(), true).size() >= REQUIRED_DOMAIN_COUNT
                || (ZoneLimit.selectReplicas(nodes, List.of(), false).size() >= REQUIRED_DOMAIN_COUNT
                        && !ZoneLimit.isEnforced(directory));
    }

    private void endCheck() {
        disconnected = false;
        checkRequested = false;
        roundCount = 0;
        targets = List.of();
        reachedNodes.clear();
    }

    private void addReachedNode(int nodeId) {
        Advertisement.Node node = directory.findNode(nodeId);
        if (node != null) {
            reachedNodes.add(node.descriptor());
        }
    }

    /** Sends the echo requests whose round trips the {@link LatenessMonitor} records. */
    void probeRoundTrip(long nowNs) {
        sendEchoRequests(FailureDomains.interleaveOtherDomains(listOtherNodes(), self), nowNs);
    }

    private void sendRound(long nowNs) {
        if (targets.isEmpty()) {
            targets = FailureDomains.interleaveDomains(listOtherNodes());
        }
        sendEchoRequests(targets, nowNs);
        targets = targets.subList(Math.min(NODES_PER_ROUND, targets.size()), targets.size());
    }

    private void sendEchoRequests(List<NodeDescriptor> nodes, long nowNs) {
        nodes.stream()
                .limit(NODES_PER_ROUND)
                .forEach(node -> new DirectoryRequest.Echo(nowNs).sendToNode(transport, node.nodeId()));
    }

    private List<NodeDescriptor> listOtherNodes() {
        return directory.listNodes().stream()
                .map(Advertisement.Node::descriptor)
                .filter(node -> node.nodeId() != self.nodeId())
                .sorted(Comparator.comparing((NodeDescriptor node) -> directory.isSuspected(node.nodeId()))
                        .thenComparingLong(node -> RendezvousHash.computeWeight(self.nodeId(), node.nodeId())))
                .toList();
    }
}
