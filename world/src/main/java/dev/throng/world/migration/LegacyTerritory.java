package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.partition.TreeLeaf;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The leaves of a region in formats 3 to 5. */
final class LegacyTerritory {
    record Stored(List<TreeLeaf> leaves, List<Integer> addedTargetIds) {}

    private static final RecordCodec<Stored> CODEC = RecordCodec.of(Stored.class);

    private final LegacyOutbox outbox;
    private final Set<Integer> addedTargetIds = new TreeSet<>();
    private List<TreeLeaf> leaves = List.of();

    LegacyTerritory(List<TreeLeaf> initialLeaves, LegacyOutbox outbox) {
        this.outbox = outbox;
        setLeaves(initialLeaves);
    }

    void releaseLeaves(LegacyCommand.TransferLeaves transfer) {
        List<TreeLeaf> remaining = new ArrayList<>(leaves);
        List<LegacyChannelMessage.MovedLeaf> released = new ArrayList<>();
        for (LegacyChannelMessage.MovedLeaf moved : transfer.leaves()) {
            TreeLeaf leaf = moved.leaf();
            TreeLeaf owned = remaining.stream()
                    .filter(other -> other.containsLeaf(leaf))
                    .findFirst()
                    .orElse(null);
            if (owned == null) {
                return;
            }
            remaining.remove(owned);
            remaining.addAll(owned.subtractLeaf(leaf));
            released.add(new LegacyChannelMessage.MovedLeaf(
                    new TreeLeaf(leaf.path(), leaf.epoch() + 1, leaf.lastRegionId()), moved.history()));
        }
        setLeaves(remaining);
        outbox.send(transfer.targetRegionId(), new LegacyChannelMessage.InstallLeaves(transfer.transferId(), released));
        if (!ShardIds.isInitialRegion(transfer.targetRegionId())) {
            addedTargetIds.add(transfer.targetRegionId());
        }
    }

    boolean contains(int x, int y) {
        return leaves.stream().anyMatch(leaf -> leaf.getBounds().contains(x, y));
    }

    void installLeaves(LegacyChannelMessage.InstallLeaves message) {
        setLeaves(Stream.concat(leaves.stream(), message.leaves().stream().map(LegacyChannelMessage.MovedLeaf::leaf))
                .toList());
    }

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
        CODEC.write(writer, new Stored(leaves, List.copyOf(addedTargetIds)));
    }

    void read(ByteReader reader) {
        Stored stored = CODEC.read(reader);
        setLeaves(stored.leaves);
        addedTargetIds.clear();
        addedTargetIds.addAll(stored.addedTargetIds);
    }

    private void setLeaves(List<TreeLeaf> newLeaves) {
        leaves = List.copyOf(newLeaves);
    }
}
