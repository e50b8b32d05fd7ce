package dev.throng.world.region;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.partition.TreeLeaf;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The leaves that a region owns. Every point of the world is in one leaf, which is in one region or one channel. */
final class Territory {
    /** {@code addedTargetIds} are the regions outside the initial layout to which this one has ever sent leaves. */
    record Stored(List<TreeLeaf> leaves, List<Integer> addedTargetIds) {}

    private static final RecordCodec<Stored> CODEC = RecordCodec.of(Stored.class);

    private final Outbox outbox;
    private final Set<Integer> addedTargetIds = new TreeSet<>();
    private List<TreeLeaf> leaves = List.of();
    private RectangleSet bounds = RectangleSet.EMPTY;

    Territory(List<TreeLeaf> initialLeaves, Outbox outbox) {
        this.outbox = outbox;
        setLeaves(initialLeaves);
    }

    List<TreeLeaf> getLeaves() {
        return leaves;
    }

    RectangleSet getBounds() {
        return bounds;
    }

    List<Integer> listAddedTargetIds() {
        return List.copyOf(addedTargetIds);
    }

    /** Cuts the leaves out and sends them. Returns false, having done nothing, unless it owns all of them in their epochs. */
    boolean releaseLeaves(Command.TransferLeaves transfer) {
        List<TreeLeaf> remaining = new ArrayList<>(leaves);
        List<ChannelMessage.MovedLeaf> released = new ArrayList<>();
        for (ChannelMessage.MovedLeaf moved : transfer.leaves()) {
            TreeLeaf leaf = moved.leaf();
            TreeLeaf owned = remaining.stream()
                    .filter(other -> other.containsLeaf(leaf))
                    .findFirst()
                    .orElse(null);
            if (owned == null) {
                return false;
            }
            remaining.remove(owned);
            remaining.addAll(owned.subtractLeaf(leaf));
            released.add(new ChannelMessage.MovedLeaf(
                    new TreeLeaf(leaf.path(), leaf.epoch() + 1, leaf.lastRegionId()), moved.history()));
        }
        setLeaves(remaining);
        outbox.send(transfer.targetRegionId(), new ChannelMessage.InstallLeaves(transfer.transferId(), released));
        if (!ShardIds.isInitialRegion(transfer.targetRegionId())) {
            addedTargetIds.add(transfer.targetRegionId());
        }
        return true;
    }

    void installLeaves(ChannelMessage.InstallLeaves message) {
        setLeaves(Stream.concat(leaves.stream(), message.leaves().stream().map(ChannelMessage.MovedLeaf::leaf))
                .toList());
    }

    /** Joins the sibling leaves within {@code subtree}. */
    void coalesceLeaves(Rectangle subtree) {
        List<TreeLeaf> within = leaves.stream()
                .filter(leaf -> subtree.contains(leaf.getBounds()))
                .toList();
        setLeaves(Stream.concat(
                        leaves.stream().filter(leaf -> !subtree.contains(leaf.getBounds())),
                        TreeLeaf.joinSiblings(within).stream())
                .toList());
    }

    void write(ByteWriter writer) {
        CODEC.write(writer, new Stored(leaves, listAddedTargetIds()));
    }

    void read(ByteReader reader) {
        Stored stored = CODEC.read(reader);
        setLeaves(stored.leaves);
        addedTargetIds.clear();
        addedTargetIds.addAll(stored.addedTargetIds);
    }

    private void setLeaves(List<TreeLeaf> newLeaves) {
        leaves = List.copyOf(newLeaves);
        bounds = new RectangleSet(
                TreeLeaf.joinSiblings(leaves).stream().map(TreeLeaf::getBounds).toList());
    }
}
