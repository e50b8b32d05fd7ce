package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Floods changed advertisements over the {@link Overlay}. Nothing is repeated: a quiet cluster sends only heartbeats,
 * {@link DirectorySync} repairs losses, and a silent node is reported by a flooded suspicion, which it can refute.
 */
public final class Gossip {
    private static final long FLUSH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long URGENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(3);

    /** The probes of dead nodes that the whole cluster sends in each flush interval, on average. */
    private static final int PROBES_PER_INTERVAL = 3;

    private final NodeContext context;
    private final Directory directory;
    private final Overlay overlay;
    private final DirectorySync sync;
    private final ClockExchange clocks;
    private final Map<Integer, Advertisement> unsentByKey = new LinkedHashMap<>();
    private final GatewayLeases leases;
    private long nodeSequence;
    private long floodCount;
    private boolean urgent = true;
    private boolean leaderChanged;
    private long lastFlushNs;
    private long lastPeriodicFlushNs;

    public Gossip(NodeContext context, LogicalClock clock) {
        this.context = context;
        this.directory = context.getDirectory();
        this.overlay = new Overlay(context);
        this.sync = new DirectorySync(context);
        this.leases = new GatewayLeases(context);
        this.clocks = new ClockExchange(context, clock);
        this.lastFlushNs = context.nanoTime() - FLUSH_INTERVAL_NS;
        this.lastPeriodicFlushNs = lastFlushNs;
    }

    /** Adds a node that the registry lists, unless it has advertised itself. */
    public void addPeer(NodeDescriptor node) {
        var advertisement = new Advertisement.Node(node, 0, false, 0, 0);
        if (directory.update(advertisement)) {
            leases.onAccepted(advertisement);
            overlay.onMembershipChanged();
        }
    }

    /** Returns whether this node has heard some peer recently. */
    public boolean isConnected() {
        return overlay.isConnected();
    }

    /** Returns since when this node has heard its peers without interruption, unless it hears none. */
    public OptionalLong findConnectedSinceNs() {
        return overlay.findConnectedSinceNs();
    }

    public void onMessage(int senderNodeId, WorldMessage.ForGossip message) {
        switch (message) {
            case WorldMessage.ClockSample sample -> clocks.onSample(senderNodeId, sample);
            case WorldMessage.GossipBatch batch -> onBatch(senderNodeId, batch);
            case WorldMessage.SyncRequest request -> sync.onRequest(senderNodeId, request, floodCount);
            case WorldMessage.SyncReply reply -> {
                reply.advertisements().forEach(this::receive);
                sync.onReply(senderNodeId, reply);
            }
        }
    }

    public void onGatewayRequest(int gatewayId, DirectoryRequest request) {
        switch (request) {
            case DirectoryRequest.Echo _ -> context.sendToGateway(gatewayId, new WorldNotice.EchoReply());
            case DirectoryRequest.RenewLease(long leaseId, Advertisement.Gateway gateway) -> {
                // A dedicated gateway with a node's identifier is not advertised. The directory tells it of the
                // conflict.
                if (gateway.isEmbedded() || directory.findNode(gatewayId) == null) {
                    accept(gateway);
                }
                leases.renewLease(gatewayId, leaseId);
            }
        }
    }

    public void advertiseShard(Advertisement.Shard shard) {
        accept(shard);
    }

    /** Returns whether some shard's leader has changed since the last call. */
    public boolean takeLeaderChanged() {
        boolean changed = leaderChanged;
        leaderChanged = false;
        return changed;
    }

    /** Sends what is due, and returns the time until more is. */
    public long poll(long nowNs) {
        boolean periodic = nowNs - lastPeriodicFlushNs >= FLUSH_INTERVAL_NS;
        if (periodic) {
            lastPeriodicFlushNs = nowNs;
            overlay.checkPeers().forEach(this::suspect);
            leases.checkGateways().forEach(this::suspectGateway);
            clocks.sendSamples(overlay.getPeerIds());
            probeDeadNode();
        }
        if (periodic || (urgent && nowNs - lastFlushNs >= URGENT_INTERVAL_NS)) {
            floodCount += unsentByKey.isEmpty() ? 0 : 1;
            context.sendToNodes(overlay.getPeerIds(), createBatch(List.copyOf(unsentByKey.values())));
            unsentByKey.clear();
            urgent = false;
            lastFlushNs = nowNs;
        }
        leases.flush();
        return (urgent ? lastFlushNs + URGENT_INTERVAL_NS : lastPeriodicFlushNs + FLUSH_INTERVAL_NS) - nowNs;
    }

    int getNodeCount() {
        return overlay.getNodeCount();
    }

    void advertiseNode(Advertisement.Node node) {
        accept(node.withSequence(++nodeSequence));
    }

    private void onBatch(int senderNodeId, WorldMessage.GossipBatch batch) {
        if (!overlay.isConnected()) {
            clocks.onReconnected();
        }
        clocks.onSample(senderNodeId, batch.clock());
        overlay.onHeard(senderNodeId);
        batch.advertisements().forEach(this::receive);
        sync.onBatch(senderNodeId, batch);
        Advertisement.Node sender = directory.findNode(senderNodeId);
        if (sender != null
                && (directory.isSuspected(senderNodeId) || sender.descriptor().bootNonce() != batch.bootNonce())) {
            // The sender has yet to refute this, and may be in nobody's overlay. A reply vouches for no flood at count
            // 0.
            context.sendToNode(
                    senderNodeId,
                    new WorldMessage.SyncReply(
                            context.getNode().bootNonce(), 0, List.of(new Advertisement.Suspicion(sender))));
        }
    }

    private void receive(Advertisement advertisement) {
        Advertisement.Node node = findSubject(advertisement);
        if (node == null || node.descriptor().nodeId() != context.getNodeId()) {
            accept(advertisement);
            return;
        }
        boolean earlierRun = node.descriptor().bootNonce() != context.getNode().bootNonce();
        if (node.sequence() >= nodeSequence && (earlierRun || advertisement instanceof Advertisement.Suspicion)) {
            nodeSequence = node.sequence() + (earlierRun ? Advertisement.RESTART_SEQUENCE_MARGIN : 0);
            Advertisement.Node own = Objects.requireNonNull(directory.findNode(context.getNodeId()));
            advertiseNode(own);
            urgent = true;
        }
    }

    private void suspect(int nodeId) {
        if (accept(new Advertisement.Suspicion(Objects.requireNonNull(directory.findNode(nodeId))))) {
            context.getMetrics().increment("nodesSuspected");
        }
    }

    private void suspectGateway(Advertisement.Gateway gateway) {
        if (accept(gateway.toSuspected())) {
            context.getMetrics().increment("gatewaysSuspected");
        }
    }

    /** Stores and floods {@code advertisement} if it is new, and returns whether it was. */
    private boolean accept(Advertisement advertisement) {
        Advertisement.Node node = findSubject(advertisement);
        if (node != null) {
            int nodeId = node.descriptor().nodeId();
            Advertisement.Node known = directory.findNode(nodeId);
            boolean wasSuspected = directory.isSuspected(nodeId);
            if (!directory.update(advertisement)) {
                return false;
            }
            if (known == null || wasSuspected != directory.isSuspected(nodeId)) {
                overlay.onMembershipChanged();
                urgent = true;
            } else {
                urgent |= known.state() != node.state() || !known.descriptor().equals(node.descriptor());
            }
        } else if (advertisement instanceof Advertisement.Shard shard) {
            Advertisement.Shard known = directory.findShard(shard.shardId());
            if (!directory.update(shard)) {
                return false;
            }
            boolean newLeader = known == null || known.term() != shard.term();
            leaderChanged |= newLeader;
            urgent |= newLeader || (known != null && !known.leaves().equals(shard.leaves()));
            clocks.onShardChanged();
        } else if (advertisement instanceof Advertisement.Gateway gateway) {
            Advertisement.Gateway known = directory.findGateway(gateway.getGatewayId());
            if (!directory.update(gateway)) {
                return false;
            }
            urgent |= known == null
                    || known.suspected() != gateway.suspected()
                    || known.draining() != gateway.draining()
                    || !known.descriptor().equals(gateway.descriptor());
        }
        unsentByKey.put(DirectorySync.getVersion(advertisement).key(), advertisement);
        leases.onAccepted(advertisement);
        return true;
    }

    private static Advertisement.@Nullable Node findSubject(Advertisement advertisement) {
        return switch (advertisement) {
            case Advertisement.Node node -> node;
            case Advertisement.Suspicion suspicion -> suspicion.node();
            case Advertisement.Shard _, Advertisement.Gateway _ -> null;
        };
    }

    /** Joins the overlay again after a partition: the probed node syncs, learns of its suspicion and refutes it. */
    private void probeDeadNode() {
        List<Integer> deadNodeIds = overlay.getDeadNodeIds();
        if (!deadNodeIds.isEmpty() && context.getRandom().nextInt(overlay.getNodeCount()) < PROBES_PER_INTERVAL) {
            context.sendToNode(
                    deadNodeIds.get(context.getRandom().nextInt(deadNodeIds.size())), createBatch(List.of()));
        }
    }

    private WorldMessage.GossipBatch createBatch(List<Advertisement> advertisements) {
        return new WorldMessage.GossipBatch(
                clocks.createSample(), context.getNode().bootNonce(), floodCount, advertisements);
    }
}
