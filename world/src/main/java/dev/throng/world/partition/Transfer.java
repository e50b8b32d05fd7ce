package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The one placement operation: {@code leaves} of one region, or parts of them, go to the region of {@code target}. */
record Transfer(List<LeafLoad> leaves, Advertisement.Node target, Reason reason) {
    enum Reason {
        /** The node is overloaded, or soon will be. */
        SPLIT,
        /** A crowd walks back into a dormant leaf. */
        RETURN,
        /** A light subtree joins its neighbour. */
        MERGE,
        /** A crowd has walked away, and the leaf becomes dormant. */
        VACATE,
        /** The node is draining or avoided. */
        EVACUATE,
        /** The node leads a second region. */
        CONSOLIDATE;

        boolean isSplit() {
            return this == SPLIT || this == RETURN;
        }

        boolean isMerge() {
            return this == MERGE || this == VACATE;
        }
    }

    /** Returns one transfer for each region that owns some of {@code leaves}. */
    static List<Transfer> createAll(List<LeafLoad> leaves, Advertisement.Node target, Reason reason) {
        return leaves.stream()
                .collect(Collectors.groupingBy(LeafLoad::regionId, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(owned -> new Transfer(owned, target, reason))
                .toList();
    }

    int getSourceRegionId() {
        return leaves.getFirst().regionId();
    }

    int sumDemand() {
        return leaves.stream().mapToInt(LeafLoad::getDemand).sum();
    }

    int sumForecast() {
        return leaves.stream().mapToInt(LeafLoad::getForecast).sum();
    }

    int sumFanOut() {
        return leaves.stream().mapToInt(LeafLoad::fanOut).sum();
    }

    Command.TransferLeaves createCommand(long transferId) {
        return new Command.TransferLeaves(
                transferId,
                target.regionId(),
                leaves.stream().map(this::createMovedLeaf).toList());
    }

    private ChannelMessage.MovedLeaf createMovedLeaf(LeafLoad load) {
        TreeLeaf leaf = load.leaf();
        LeafHistory history = load.history();
        // A region through which an idle leaf only passes has not served its crowd.
        boolean passing = reason == Reason.CONSOLIDATE || (history.dormant() && !reason.isSplit());
        return new ChannelMessage.MovedLeaf(
                passing ? leaf : new TreeLeaf(leaf.path(), leaf.epoch(), load.regionId()),
                reason.isSplit()
                        ? history.restartTimers()
                        : history.withDormant(history.dormant() || (reason.isMerge() && load.isOnRoute())));
    }
}
