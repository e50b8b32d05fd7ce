package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.AdvertisementVersion;
import dev.throng.protocol.node.Directory;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's subscription on each peer current, and repairs losses. A gap in a peer's batch numbers, which a new link and a
 * restart also cause, synchronizes the whole directory. A new subscription synchronizes only the origins that it adds.
 */
final class DirectorySync {
    private static final long WHOLE_SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(90);
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(900);

    private static final class Link {
        long bootNonce;
        /** This node has all that it subscribes to, up to this batch. */
        long batchNumber;

        boolean gapDetected;
        BitSet prunedOriginIds = new BitSet();
        WorldMessage.@Nullable SyncRequest pendingRequest;
        long retryNs;
    }

    private final NodeContext context;
    private final Directory directory;
    private final Overlay overlay;
    private final GossipOutboxes outboxes;
    private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>();
    private long nextWholeSyncNs;
    private long lastRequestId;

    DirectorySync(NodeContext context, Overlay overlay, GossipOutboxes outboxes) {
        this.context = context;
        this.directory = context.getDirectory();
        this.overlay = overlay;
        this.outboxes = outboxes;
        this.nextWholeSyncNs = context.nanoTime();
        this.lastRequestId = context.getNode().bootNonce();
    }

    /** Call it after the batch's advertisements are in the directory. {@code decoded} is false if a delta was not applicable. */
    void onBatch(int senderNodeId, WorldMessage.GossipBatch batch, boolean decoded) {
        Link link = links.get(senderNodeId);
        if (link == null || link.bootNonce != batch.bootNonce()) {
            link = new Link();
            link.bootNonce = batch.bootNonce();
            links.put(senderNodeId, link);
        }
        link.gapDetected |= !decoded
                || batch.batchNumber() > link.batchNumber + (batch.updates().isEmpty() ? 0 : 1);
        if (!link.gapDetected) {
            link.batchNumber = Math.max(link.batchNumber, batch.batchNumber());
        }
        sendRequestIfDue(senderNodeId, link);
    }

    /** Call it after the overlay has checked its peers. */
    void updateSubscriptions() {
        for (int peerId : overlay.getPeerIds()) {
            Link link = links.get(peerId);
            if (link != null && link.pendingRequest == null && !link.gapDetected) {
                sendRequestIfDue(peerId, link);
            }
        }
    }

    void onRequest(int senderNodeId, WorldMessage.SyncRequest request) {
        BitSet pruned = BitSet.valueOf(request.prunedOriginIds());
        BitSet previous = outboxes.replacePrunedOrigins(senderNodeId, pruned);
        var knownVersions = new Int2ObjectHashMap<AdvertisementVersion>();
        request.versions().forEach(version -> knownVersions.put(version.key(), version));
        List<Advertisement> newer = streamAdvertisements(request.whole(), previous, pruned)
                .filter(advertisement -> {
                    AdvertisementVersion own = AdvertisementVersion.of(advertisement);
                    AdvertisementVersion known = knownVersions.get(own.key());
                    if (known == null) {
                        // The requester may have removed a failed gateway's entry, and would flood it again.
                        return !(advertisement instanceof Advertisement.Gateway gateway)
                                || directory.isGatewayLive(gateway.getGatewayId());
                    }
                    return own.isNewerThan(known);
                })
                .toList();
        context.sendToNode(
                senderNodeId,
                new WorldMessage.SyncReply(
                        request.requestId(),
                        context.getNode().bootNonce(),
                        outboxes.getBatchNumber(senderNodeId),
                        newer));
    }

    void onReply(int senderNodeId, WorldMessage.SyncReply reply) {
        Link link = links.get(senderNodeId);
        if (link == null
                || link.bootNonce != reply.bootNonce()
                || link.pendingRequest == null
                || link.pendingRequest.requestId() != reply.requestId()) {
            return;
        }
        if (link.pendingRequest.whole()) {
            link.batchNumber = Math.max(link.batchNumber, reply.batchNumber());
            link.gapDetected = false;
        }
        link.pendingRequest = null;
    }

    private void sendRequestIfDue(int nodeId, Link link) {
        long nowNs = context.nanoTime();
        // After an unanswered request, the subscription that the peer holds is unknown.
        boolean whole = link.gapDetected || link.pendingRequest != null;
        if ((link.pendingRequest != null && nowNs - link.retryNs < 0) || (whole && nowNs - nextWholeSyncNs < 0)) {
            return;
        }
        BitSet pruned = overlay.computePrunedOrigins(nodeId);
        if (!whole && pruned.equals(link.prunedOriginIds)) {
            return;
        }
        // Leaving out the own version gets a restarted node the last advertisement of its earlier run.
        List<AdvertisementVersion> versions = streamAdvertisements(whole, link.prunedOriginIds, pruned)
                .map(AdvertisementVersion::of)
                .filter(version -> version.key() != -context.getNodeId())
                .toList();
        link.pendingRequest = new WorldMessage.SyncRequest(++lastRequestId, pruned.toByteArray(), whole, versions);
        link.prunedOriginIds = pruned;
        link.retryNs = nowNs + RETRY_INTERVAL_NS;
        context.sendToNode(nodeId, link.pendingRequest);
        if (whole) {
            nextWholeSyncNs = nowNs + WHOLE_SYNC_INTERVAL_NS;
            context.getMetrics().increment("directorySyncs");
        }
    }

    private Stream<Advertisement> streamAdvertisements(boolean whole, BitSet previouslyPruned, BitSet pruned) {
        return directory.listAdvertisements().stream().filter(advertisement -> {
            int originId = Dissemination.getOriginId(advertisement);
            return whole || (previouslyPruned.get(originId) && !pruned.get(originId));
        });
    }
}
