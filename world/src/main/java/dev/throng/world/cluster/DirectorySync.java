package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Repairs what flooding lost. Each batch counts its sender's floods, so a receiver notices a gap, which a new link and a
 * restart also cause. It then sends the versions that it has, and gets everything newer.
 */
final class DirectorySync {
    private static final long REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(90);
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(900);

    private static final class Link {
        long bootNonce;

        /** This node has everything that the peer had flooded at this count. */
        long floodCount;

        long retryNs;
    }

    private final NodeContext context;
    private final Directory directory;
    private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>();
    private long nextRequestNs;

    DirectorySync(NodeContext context) {
        this.context = context;
        this.directory = context.getDirectory();
        this.nextRequestNs = context.nanoTime();
    }

    static WorldMessage.Version getVersion(Advertisement advertisement) {
        return switch (advertisement) {
            case Advertisement.Node node ->
                new WorldMessage.Version(-node.descriptor().nodeId(), node.sequence(), 0);
            case Advertisement.Suspicion(Advertisement.Node node) ->
                new WorldMessage.Version(-node.descriptor().nodeId(), node.sequence(), 1);
            case Advertisement.Shard shard -> new WorldMessage.Version(shard.shardId(), shard.term(), shard.sequence());
            case Advertisement.Gateway gateway ->
                new WorldMessage.Version(
                        -ShardIds.MAX_NODE_ID - gateway.getGatewayId(),
                        gateway.sequence(),
                        gateway.suspected() ? 1 : 0);
        };
    }

    /** Call it after the batch's advertisements are in the directory. */
    void onBatch(int senderNodeId, WorldMessage.GossipBatch batch) {
        long nowNs = context.nanoTime();
        Link link = getLink(senderNodeId, batch.bootNonce());
        if (batch.floodCount() <= link.floodCount + (batch.advertisements().isEmpty() ? 0 : 1)) {
            link.floodCount = Math.max(link.floodCount, batch.floodCount());
        } else if (nowNs - nextRequestNs >= 0 && nowNs - link.retryNs >= 0) {
            nextRequestNs = nowNs + REQUEST_INTERVAL_NS;
            link.retryNs = nowNs + RETRY_INTERVAL_NS;
            // Leaving out the own version gets a restarted node the last advertisement of its earlier run.
            List<WorldMessage.Version> versions = directory.listAdvertisements().stream()
                    .map(DirectorySync::getVersion)
                    .filter(version -> version.key() != -context.getNodeId())
                    .toList();
            context.sendToNode(senderNodeId, new WorldMessage.SyncRequest(versions));
            context.getMetrics().increment("directorySyncs");
        }
    }

    void onRequest(int senderNodeId, WorldMessage.SyncRequest request, long floodCount) {
        var knownVersions = new Int2ObjectHashMap<WorldMessage.Version>();
        request.versions().forEach(version -> knownVersions.put(version.key(), version));
        List<Advertisement> newer = directory.listAdvertisements().stream()
                .filter(advertisement -> {
                    WorldMessage.Version own = getVersion(advertisement);
                    WorldMessage.Version known = knownVersions.get(own.key());
                    if (known == null) {
                        // The requester may have removed a failed gateway's entry, and would flood it again.
                        return !(advertisement instanceof Advertisement.Gateway gateway)
                                || directory.isGatewayLive(gateway.getGatewayId());
                    }
                    return own.major() > known.major() || (own.major() == known.major() && own.minor() > known.minor());
                })
                .toList();
        context.sendToNode(
                senderNodeId, new WorldMessage.SyncReply(context.getNode().bootNonce(), floodCount, newer));
    }

    void onReply(int senderNodeId, WorldMessage.SyncReply reply) {
        Link link = getLink(senderNodeId, reply.bootNonce());
        link.floodCount = Math.max(link.floodCount, reply.floodCount());
        link.retryNs = context.nanoTime();
    }

    private Link getLink(int nodeId, long bootNonce) {
        Link link = links.get(nodeId);
        if (link == null || link.bootNonce != bootNonce) {
            link = new Link();
            link.bootNonce = bootNonce;
            link.retryNs = context.nanoTime();
            links.put(nodeId, link);
        }
        return link;
    }
}
