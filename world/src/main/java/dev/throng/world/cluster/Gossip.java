package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Floods advertisements over an overlay in which each node talks to the live nodes 1, 4, 16, ... positions away in
 * identifier order, and carries the logical clock to those and to the leaders of adjacent regions.
 */
public final class Gossip {
    private static final int OVERLAY_BASE = 4;
    private static final long FLUSH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long URGENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long REFRESH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Exceeds the advertisements of an earlier run that the peer which corrected this node has not heard yet. */
    private static final long RESTART_SEQUENCE_MARGIN = 1_000;

    private final NodeContext context;
    private final Directory directory;
    private final LogicalClock clock;

    /** By shard identifier, or the negated node identifier. */
    private final Map<Integer, Advertisement> unsent = new LinkedHashMap<>();

    private final List<Advertisement> unreported = new ArrayList<>();
    private final Set<Integer> overlayNodeIds = new TreeSet<>();
    private final Set<Integer> adjacentNodeIds = new TreeSet<>();
    private long nodeSequence;
    private boolean urgent = true;
    private boolean leaderChanged;
    private long lastFlushNs;
    private long lastPeriodicFlushNs;
    private long refreshNs;

    public Gossip(NodeContext context, LogicalClock clock) {
        this.context = context;
        this.directory = context.getDirectory();
        this.clock = clock;
        this.refreshNs = context.nanoTime();
        this.lastFlushNs = refreshNs - FLUSH_INTERVAL_NS;
        this.lastPeriodicFlushNs = lastFlushNs;
    }

    /** Adds a node that the registry lists, unless it has advertised itself. */
    public void addPeer(NodeDescriptor node) {
        var advertisement = new Advertisement.Node(node, 0, false, 0, 0);
        if (directory.update(advertisement)) {
            unreported.add(advertisement);
        }
    }

    public void advertiseNode(boolean draining, int load, int spareCount) {
        accept(new Advertisement.Node(context.getNode(), ++nodeSequence, draining, load, spareCount));
    }

    public void advertiseShard(Advertisement.Shard shard) {
        accept(shard);
    }

    public void onGossipBatch(int senderNodeId, WorldMessage.GossipBatch batch) {
        long leadNs = clock.follow(batch.clockNs());
        if (batch.clockSettled() && clock.isSettled()) {
            context.getMetrics().recordSkew(leadNs);
        }
        boolean senderMissedUpdates = false;
        for (Advertisement advertisement : batch.advertisements()) {
            if (advertisement instanceof Advertisement.Node node) {
                int nodeId = node.descriptor().nodeId();
                if (nodeId == context.getNodeId()) {
                    nodeSequence =
                            node.sequence() > nodeSequence ? node.sequence() + RESTART_SEQUENCE_MARGIN : nodeSequence;
                    continue;
                }
                Advertisement.Node known = directory.findNode(nodeId);
                senderMissedUpdates |= nodeId == senderNodeId
                        && (known == null
                                || !directory.isLive(nodeId)
                                || known.descriptor().bootNonce()
                                        != node.descriptor().bootNonce());
            }
            accept(advertisement);
        }
        if (senderMissedUpdates) {
            List<Advertisement> all = new ArrayList<>(directory.listNodes());
            all.addAll(directory.getShards());
            send(senderNodeId, all);
        }
    }

    /** Returns whether some shard's leader has changed since the last call. */
    public boolean takeLeaderChanged() {
        boolean changed = leaderChanged;
        leaderChanged = false;
        return changed;
    }

    /** Sends what is due, and returns the time until more is. */
    public long poll(long nowNs) {
        if (!unreported.isEmpty()) {
            context.sendToGateway(context.getNodeId(), new WorldNotice.Advertised(unreported));
            unreported.clear();
        }
        if (nowNs - refreshNs >= 0) {
            refreshNs = nowNs + REFRESH_INTERVAL_NS;
            refreshOverlay();
            refreshAdjacentNodes();
        }
        boolean periodic = nowNs - lastPeriodicFlushNs >= FLUSH_INTERVAL_NS;
        if (periodic || (urgent && nowNs - lastFlushNs >= URGENT_INTERVAL_NS)) {
            List<Advertisement> advertisements = List.copyOf(unsent.values());
            overlayNodeIds.forEach(nodeId -> send(nodeId, advertisements));
            unsent.clear();
            urgent = false;
            lastFlushNs = nowNs;
        }
        if (periodic) {
            lastPeriodicFlushNs = nowNs;
            adjacentNodeIds.forEach(nodeId -> send(nodeId, List.of()));
        }
        return (urgent ? lastFlushNs + URGENT_INTERVAL_NS : lastPeriodicFlushNs + FLUSH_INTERVAL_NS) - nowNs;
    }

    /** Returns whether routing depends on the difference between two advertisements of a shard. */
    public static boolean changesRouting(Advertisement.@Nullable Shard known, Advertisement.Shard shard) {
        return known == null
                || known.term() != shard.term()
                || !known.leaves().equals(shard.leaves())
                || !known.coverage().containsAll(shard.coverage())
                || !listPerformerIds(known).equals(listPerformerIds(shard));
    }

    private static List<Long> listPerformerIds(Advertisement.Shard shard) {
        return shard.performers().stream()
                .map(Advertisement.Performer::avatarId)
                .sorted()
                .toList();
    }

    private void accept(Advertisement advertisement) {
        switch (advertisement) {
            case Advertisement.Node node -> {
                Advertisement.Node known = directory.findNode(node.descriptor().nodeId());
                if (!directory.update(node)) {
                    return;
                }
                urgent |= known == null || known.draining() != node.draining();
                unsent.put(-node.descriptor().nodeId(), node);
            }
            case Advertisement.Shard shard -> {
                Advertisement.Shard known = directory.findShard(shard.shardId());
                if (!directory.update(shard)) {
                    return;
                }
                boolean newLeader = known == null || known.term() != shard.term();
                leaderChanged |= newLeader;
                urgent |= newLeader || (known != null && !known.leaves().equals(shard.leaves()));
                unsent.put(shard.shardId(), shard);
            }
        }
        unreported.add(advertisement);
    }

    private void send(int nodeId, List<Advertisement> advertisements) {
        context.sendToNode(nodeId, new WorldMessage.GossipBatch(clock.getTimeNs(), clock.isSettled(), advertisements));
    }

    private void refreshOverlay() {
        List<Integer> liveIds = new ArrayList<>();
        List<Integer> silentIds = new ArrayList<>();
        for (Advertisement.Node node : directory.listNodes()) {
            int nodeId = node.descriptor().nodeId();
            (directory.isLive(nodeId) || nodeId == context.getNodeId() ? liveIds : silentIds).add(nodeId);
        }
        Collections.sort(liveIds);
        int ownIndex = liveIds.indexOf(context.getNodeId());
        overlayNodeIds.clear();
        for (int distance = 1; distance < liveIds.size(); distance *= OVERLAY_BASE) {
            overlayNodeIds.add(liveIds.get(Math.floorMod(ownIndex + distance, liveIds.size())));
            overlayNodeIds.add(liveIds.get(Math.floorMod(ownIndex - distance, liveIds.size())));
        }
        // The ring's second neighbours keep a small overlay connected through two failures.
        overlayNodeIds.add(liveIds.get((ownIndex + 2) % liveIds.size()));
        overlayNodeIds.add(liveIds.get(Math.floorMod(ownIndex - 2, liveIds.size())));
        overlayNodeIds.remove(context.getNodeId());
        Advertisement.Node own = directory.findNode(context.getNodeId());
        if (own != null && !silentIds.isEmpty()) {
            // Probing a silent node joins the overlay again after a partition.
            send(silentIds.get(context.getRandom().nextInt(silentIds.size())), List.of(own));
        }
    }

    private void refreshAdjacentNodes() {
        List<Rectangle> ownBounds = directory.getShards().stream()
                .filter(shard -> shard.leaderNodeId() == context.getNodeId() && shard.avatarCount() > 0)
                .flatMap(shard -> shard.coverage().stream())
                .toList();
        adjacentNodeIds.clear();
        for (Advertisement.Shard shard : directory.getShards()) {
            if (shard.avatarCount() > 0
                    && shard.coverage().stream()
                            .anyMatch(bounds -> ownBounds.stream().anyMatch(bounds::intersects))) {
                adjacentNodeIds.add(shard.leaderNodeId());
            }
        }
        adjacentNodeIds.remove(context.getNodeId());
        adjacentNodeIds.removeAll(overlayNodeIds);
    }
}
