package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.AdvertisementDelta;
import dev.throng.protocol.node.AdvertisementVersion;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.DirectoryUpdate;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Spreads changed advertisements over the {@link Overlay}, as {@link Dissemination} classifies them. Nothing is repeated: a quiet cluster sends only heartbeats,
 * {@link DirectorySync} repairs losses, and a silent node is reported by a flooded suspicion, which it can refute.
 */
public final class Gossip {
    private static final long FLUSH_INTERVAL_NS = Dissemination.PERIODIC.intervalNs;

    /** The probes of dead nodes that the whole cluster sends in each flush interval, on average. */
    private static final int PROBES_PER_INTERVAL = 3;

    private final NodeContext context;
    private final LogicalClock clock;
    private final Directory directory;
    private final Overlay overlay;
    private final DirectorySync sync;
    private final ClockExchange clocks;
    private final GossipOutboxes outboxes;
    private final GatewayLeases leases;
    private long nodeSequence;

    private boolean leaderChanged;

    private long lastPeriodicFlushNs;

    public Gossip(NodeContext context, LogicalClock clock) {
        this.context = context;
        this.clock = clock;
        this.directory = context.getDirectory();
        this.overlay = new Overlay(context);
        this.leases = new GatewayLeases(context);
        this.clocks = new ClockExchange(context, clock);
        this.outboxes = new GossipOutboxes(context, overlay, clocks);
        this.sync = new DirectorySync(context, overlay, outboxes);
        this.lastPeriodicFlushNs = context.nanoTime() - FLUSH_INTERVAL_NS;
    }

    /** Adds a node that the registry lists, unless it has advertised itself. */
    public void addPeer(NodeDescriptor node) {
        var advertisement = new Advertisement.Node(node, 0, false, 0, 0);
        if (directory.update(advertisement)) {
            leases.onAccepted(advertisement, advertisement, Dissemination.FLOOD);
            overlay.onMembershipChanged();
        }
    }

    /** Adds a node that had advertised its removal with {@code sequence}. It counts as stopped, unless it refutes that. */
    public void addRemovedPeer(NodeDescriptor node, long sequence) {
        addStoppedPeer(node, sequence, NodeState.DECOMMISSIONED);
    }

    /** As {@link #addRemovedPeer}, for a node that had superseded its identifier's removal with {@code sequence}. */
    public void addReusedPeer(NodeDescriptor node, long sequence) {
        addStoppedPeer(node, sequence, NodeState.ACTIVE);
    }

    private void addStoppedPeer(NodeDescriptor node, long sequence, NodeState state) {
        var suspicion = new Advertisement.Suspicion(
                new Advertisement.Node(node, sequence, state, 0, 0, 0, 0, 0, 0, node.capacity(), false));
        accept(suspicion, suspicion, 0);
    }

    /** Returns since when this node has heard its peers without interruption, unless it hears none. */
    public OptionalLong findConnectedSinceNs() {
        return overlay.findConnectedSinceNs();
    }

    public void onMessage(int senderNodeId, WorldMessage.ForGossip message) {
        switch (message) {
            case WorldMessage.ClockSample sample -> clocks.onSample(senderNodeId, sample);
            case WorldMessage.GossipBatch batch -> onBatch(senderNodeId, batch);
            case WorldMessage.SyncRequest request -> sync.onRequest(senderNodeId, request);
            case WorldMessage.SyncReply reply -> {
                reply.advertisements().forEach(advertisement -> receive(advertisement, advertisement, senderNodeId));
                sync.onReply(senderNodeId, reply);
            }
        }
    }

    public void onGatewayRequest(int gatewayId, DirectoryRequest request) {
        switch (request) {
            case DirectoryRequest.ReadClock read -> {
                if (clock.isSettled()) {
                    context.sendToGateway(gatewayId, new WorldNotice.ClockReading(read.sentNs(), clock.getTimeNs()));
                }
            }
            case DirectoryRequest.Echo echo ->
                context.sendToGateway(gatewayId, new WorldNotice.EchoReply(echo.sentNs()));
            case DirectoryRequest.RenewLease(long leaseId, Advertisement.Gateway gateway) -> {
                // A dedicated gateway with a node's identifier is not advertised. The directory tells it of the
                // conflict.
                if (gateway.isEmbedded() || directory.findNode(gatewayId) == null) {
                    publish(gateway);
                }
                leases.renewLease(gatewayId, leaseId);
            }
            case DirectoryRequest.ReportRuns report -> report.advertisements().forEach(this::onReportedRun);
        }
    }

    public void advertiseShard(Advertisement.Shard shard) {
        publish(shard);
    }

    /** Returns whether some shard's leader has changed since the last call. */
    public boolean takeLeaderChanged() {
        boolean changed = leaderChanged;
        leaderChanged = false;
        return changed;
    }

    /** Sends what is due, and returns the time until more is. */
    public long poll(long nowNs) {
        if (nowNs - lastPeriodicFlushNs >= FLUSH_INTERVAL_NS) {
            lastPeriodicFlushNs = nowNs;
            overlay.checkPeers().forEach(this::suspect);
            leases.checkGateways().forEach(this::suspectGateway);
            clocks.sendSamples(overlay.getPeerIds());
            probeDeadNode();
            overlay.selectFallbackNodeIds().forEach(outboxes::sendBatch);
            overlay.getPeerIds().forEach(outboxes::sendBatch);
            sync.updateSubscriptions();
        }
        long dueNs = Math.min(outboxes.sendDueBatches(nowNs), leases.sendDueBatch(nowNs));
        return Math.min(dueNs, lastPeriodicFlushNs + FLUSH_INTERVAL_NS) - nowNs;
    }

    int getNodeCount() {
        return overlay.getNodeCount();
    }

    void advertiseSettings(VersionedSettings settings) {
        if (settings.isNewerThan(directory.getSettings())) {
            var advertisement = new Advertisement.CommittedSettings(settings);
            accept(advertisement, advertisement, 0);
        }
    }

    void advertiseNode(Advertisement.Node node) {
        publish(node.withSequence(++nodeSequence));
    }

    private void onBatch(int senderNodeId, WorldMessage.GossipBatch batch) {
        if (!overlay.isConnected()) {
            clocks.onReconnected();
        }
        overlay.onHeard(senderNodeId, clocks.onSample(senderNodeId, batch.clock()), batch.stalenessNs());
        boolean decoded = AdvertisementDelta.decodeUpdates(
                batch.updates(), directory, (advertisement, update) -> receive(advertisement, update, senderNodeId));
        sync.onBatch(senderNodeId, batch, decoded);
        Advertisement.Node sender = directory.findNode(senderNodeId);
        if (sender != null
                && (directory.isSuspected(senderNodeId) || sender.descriptor().bootNonce() != batch.bootNonce())) {
            // The sender has yet to refute this, and may be in nobody's overlay.
            requestRefutation(sender);
        }
    }

    /** An earlier run of a node goes only to that node, since its address may be outdated. */
    private void onReportedRun(Advertisement advertisement) {
        if (advertisement instanceof Advertisement.Node node) {
            if (node.getNodeId() == context.getNodeId()) {
                receive(node, node, 0);
            } else {
                requestRefutation(node);
            }
        } else if (advertisement instanceof Advertisement.Gateway gateway
                && (gateway.isEmbedded() || directory.findNode(gateway.getGatewayId()) == null)) {
            accept(gateway, gateway, 0);
        }
    }

    private void requestRefutation(Advertisement.Node node) {
        context.sendToNode(
                node.getNodeId(),
                new WorldMessage.SyncReply(
                        0, context.getNode().bootNonce(), 0, List.of(new Advertisement.Suspicion(node))));
    }

    private void receive(Advertisement advertisement, DirectoryUpdate update, int senderNodeId) {
        Advertisement.Node node = findSubject(advertisement);
        if (node == null || node.descriptor().nodeId() != context.getNodeId()) {
            accept(advertisement, update, senderNodeId);
            return;
        }
        boolean earlierRun = node.descriptor().bootNonce() != context.getNode().bootNonce();
        if (node.sequence() >= nodeSequence && (earlierRun || advertisement instanceof Advertisement.Suspicion)) {
            nodeSequence = node.sequence() + (earlierRun ? Advertisement.RESTART_SEQUENCE_MARGIN : 0);
            Advertisement.Node own = Objects.requireNonNull(directory.findNode(context.getNodeId()));
            Advertisement.Node refutation = own.withSequence(++nodeSequence);
            directory.update(refutation);
            forward(refutation, refutation, Dissemination.FLOOD, 0);
        }
    }

    private void suspect(int nodeId) {
        if (publish(new Advertisement.Suspicion(Objects.requireNonNull(directory.findNode(nodeId))))) {
            context.getMetrics().increment("nodesSuspected");
        }
    }

    private void suspectGateway(Advertisement.Gateway gateway) {
        if (publish(gateway.toSuspected())) {
            context.getMetrics().increment("gatewaysSuspected");
        }
    }

    /** Only the origin creates a delta, so that its predecessor is a version that every node has had. */
    private boolean publish(Advertisement advertisement) {
        AdvertisementVersion version = AdvertisementVersion.of(advertisement);
        Advertisement previous = version.findStored(directory);
        boolean successor = previous != null && version.isNewerThan(AdvertisementVersion.of(previous));
        return accept(
                advertisement,
                successor
                        ? AdvertisementDelta.createUpdate(Objects.requireNonNull(previous), advertisement)
                        : advertisement,
                0);
    }

    /** Stores and forwards {@code advertisement}, which {@code update} encodes, if it is new. Returns whether it was. */
    private boolean accept(Advertisement advertisement, DirectoryUpdate update, int senderNodeId) {
        Dissemination dissemination = Dissemination.classify(advertisement, directory);
        if (!directory.update(advertisement)) {
            return false;
        }
        boolean flooded = dissemination == Dissemination.FLOOD;
        if (advertisement instanceof Advertisement.Shard) {
            leaderChanged |= flooded;
            clocks.onShardChanged();
        } else if (flooded && findSubject(advertisement) != null) {
            overlay.onMembershipChanged();
        }
        forward(advertisement, flooded ? advertisement : update, dissemination, senderNodeId);
        return true;
    }

    private void forward(
            Advertisement advertisement, DirectoryUpdate update, Dissemination dissemination, int senderNodeId) {
        outboxes.addUpdate(update, Dissemination.getOriginId(advertisement), dissemination, senderNodeId);
        leases.onAccepted(advertisement, update, dissemination);
    }

    private static Advertisement.@Nullable Node findSubject(Advertisement advertisement) {
        return switch (advertisement) {
            case Advertisement.Node node -> node;
            case Advertisement.Suspicion suspicion -> suspicion.node();
            case Advertisement.Shard _, Advertisement.Gateway _, Advertisement.CommittedSettings _ -> null;
        };
    }

    /** Joins the overlay again after a partition: the probed node syncs, learns of its suspicion and refutes it. */
    private void probeDeadNode() {
        List<Integer> deadNodeIds = overlay.getDeadNodeIds();
        if (!deadNodeIds.isEmpty() && context.getRandom().nextInt(overlay.getNodeCount()) < PROBES_PER_INTERVAL) {
            outboxes.sendBatch(deadNodeIds.get(context.getRandom().nextInt(deadNodeIds.size())));
        }
    }
}
