package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Takes a node's transfers through their {@linkplain TransferPhase phases}, and answers the offers of other nodes. */
final class TransferCoordinator {
    private static final long OFFER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(490);

    /** A node that did not answer is excluded for as long as its failure takes to be detected. */
    private static final long EXCLUSION_NS = TimeUnit.SECONDS.toNanos(3);

    private final class Attempt {
        final long transferId = context.getRandom().nextLong();
        final long deadlineNs = context.nanoTime() + OFFER_TIMEOUT_NS;
        final Transfer transfer;
        final RegionLeader source;
        final String description;
        TransferPhase phase = TransferPhase.OFFERED;

        Attempt(Transfer transfer, LoadSnapshot snapshot) {
            this.transfer = transfer;
            this.source = Objects.requireNonNull(nodeLoad.findLeader(transfer.getSourceRegionId()));
            this.description = "%s: demand %d of %d on node %d with usable capacity %d"
                    .formatted(
                            transfer.reason().name().toLowerCase(Locale.ROOT),
                            transfer.sumDemand(),
                            snapshot.sumDemand(),
                            context.getNodeId(),
                            snapshot.getCapacity());
        }

        void enterPhase(TransferPhase next) {
            phase = phase.transitionTo(next);
            countEvent("transfers", next);
        }

        boolean isSourceLed() {
            return nodeLoad.getLeaders().contains(source);
        }
    }

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    private final Map<Integer, Long> exclusionEndNsByNodeId = new HashMap<>();

    TransferCoordinator(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    /** Returns whether leaves may be about to leave this node. */
    boolean hasUndecidedTransfer() {
        return attempts.values().stream()
                .anyMatch(attempt -> attempt.phase == TransferPhase.OFFERED || attempt.phase == TransferPhase.PROPOSED);
    }

    /** Returns the nodes that have not answered an offer, or have yet to install leaves. */
    Set<Integer> listExcludedNodeIds() {
        Set<Integer> nodeIds = new HashSet<>(exclusionEndNsByNodeId.keySet());
        attempts.values()
                .forEach(attempt -> nodeIds.add(attempt.transfer.target().getNodeId()));
        return nodeIds;
    }

    void startTransfers(List<Transfer> transfers, LoadSnapshot snapshot) {
        Map<Integer, Integer> offeredDemandByNodeId = new HashMap<>();
        for (Transfer transfer : transfers) {
            var attempt = new Attempt(transfer, snapshot);
            attempts.put(attempt.transferId, attempt);
            Advertisement.Node target = transfer.target();
            int demand = transfer.sumDemand();
            int plannedLoad = target.load() + offeredDemandByNodeId.merge(target.getNodeId(), demand, Integer::sum);
            if (target.getNodeId() == context.getNodeId()) {
                proposeTransfer(attempt);
            } else {
                context.sendToNode(
                        target.getNodeId(),
                        new WorldMessage.TransferOffer(
                                attempt.transferId,
                                target.regionId(),
                                demand,
                                transfer.sumForecast(),
                                transfer.sumFanOut(),
                                plannedLoad + (int) (target.usableCapacity() * PlacementConstants.NOISE)));
            }
        }
    }

    /** A node that is giving leaves away declines, so that two siblings cannot swap. {@code node} is its present state. */
    void onOffer(int senderNodeId, WorldMessage.TransferOffer offer, Advertisement.Node node) {
        boolean accepted = !node.draining()
                && !node.avoided()
                && node.regionId() == offer.regionId()
                && node.load() + offer.demand() <= offer.maxLoad()
                && !hasUndecidedTransfer();
        if (accepted) {
            nodeLoad.expectTransfer(offer);
        }
        context.sendToNode(senderNodeId, new WorldMessage.TransferReply(offer.transferId(), accepted));
    }

    void onReply(int senderNodeId, WorldMessage.TransferReply reply) {
        exclusionEndNsByNodeId.remove(senderNodeId);
        Attempt attempt = attempts.get(reply.transferId());
        if (attempt == null || attempt.phase != TransferPhase.OFFERED) {
            return;
        }
        if (reply.accepted() && attempt.isSourceLed()) {
            proposeTransfer(attempt);
        } else {
            attempt.enterPhase(TransferPhase.ABORTED);
        }
    }

    /** Makes the transitions that no message announces. */
    void advanceTransfers() {
        long nowNs = context.nanoTime();
        for (Attempt attempt : attempts.values()) {
            if (attempt.phase == TransferPhase.OFFERED && nowNs - attempt.deadlineNs >= 0) {
                exclusionEndNsByNodeId.put(attempt.transfer.target().getNodeId(), nowNs + EXCLUSION_NS);
                attempt.enterPhase(TransferPhase.ABORTED);
            } else if (attempt.phase == TransferPhase.PROPOSED && !attempt.isSourceLed()) {
                attempt.enterPhase(TransferPhase.SUPERSEDED);
            } else if (attempt.phase == TransferPhase.RELEASED
                    && isInstalled(attempt.transfer.leaves().getFirst().leaf())) {
                attempt.enterPhase(TransferPhase.INSTALLED);
            }
        }
        attempts.values().removeIf(attempt -> attempt.phase.getSuccessors().isEmpty());
        exclusionEndNsByNodeId.values().removeIf(endNs -> nowNs - endNs >= 0);
    }

    private boolean isInstalled(TreeLeaf leaf) {
        return context.getDirectory()
                        .findLeafEpoch(leaf.getBounds().minX(), leaf.getBounds().minY())
                > leaf.epoch();
    }

    private void proposeTransfer(Attempt attempt) {
        attempt.enterPhase(TransferPhase.PROPOSED);
        attempt.source.proposeTransfer(attempt.transfer.createCommand(attempt.transferId), released -> {
            attempt.enterPhase(released ? TransferPhase.RELEASED : TransferPhase.ABORTED);
            if (released) {
                recordRelease(attempt.transfer, attempt.description);
            }
        });
    }

    private void recordRelease(Transfer transfer, String description) {
        countEvent("transfersTo", transfer.reason());
        boolean merge = transfer.reason().isMerge();
        if (transfer.reason() == Transfer.Reason.SPLIT || transfer.reason() == Transfer.Reason.EVACUATE) {
            nodeLoad.clearPeakLoad();
        }
        if (merge || transfer.reason().isSplit()) {
            int sourceId = transfer.getSourceRegionId();
            int targetId = transfer.target().regionId();
            for (TreeLeaf subtree : TreeLeaf.joinSiblings(
                    transfer.leaves().stream().map(LeafLoad::leaf).toList())) {
                context.getMetrics()
                        .recordTreeChange(
                                merge,
                                merge ? targetId : sourceId,
                                merge ? sourceId : targetId,
                                subtree.getBounds(),
                                description);
            }
        }
    }

    private void countEvent(String prefix, Enum<?> event) {
        context.getMetrics()
                .increment(prefix
                        + event.name().charAt(0)
                        + event.name().substring(1).toLowerCase(Locale.ROOT));
    }
}
