package dev.throng.world.region;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.InputRecords;
import dev.throng.world.shard.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;

/** The inputs that a region's leader has yet to propose, and those that it proposes a second time. */
final class InputBacklog {
    private static final int MAX_BYTES_PER_ENTRY = 1 << 20;

    /** Forwarded records can precede their avatar by the source's commit, so this many entries carry them. */
    private static final int FORWARDED_ENTRY_COUNT = 4;

    private record Forwarded(byte[] records, long lastEntryNumber) {}

    private final ArrayDeque<Forwarded> forwardedBatches = new ArrayDeque<>();
    private final ArrayDeque<List<Entry.InputBatch>> uncommittedEntries = new ArrayDeque<>();
    private final ByteWriter deferredRecords = new ByteWriter();
    private final LongHashSet deferredAvatarIds = new LongHashSet();
    private List<Entry.InputBatch> batches = new ArrayList<>();
    private int byteCount;
    private long entryCount;

    boolean hasBatches() {
        return !batches.isEmpty();
    }

    void addBatch(int gatewayNodeId, byte[] records) {
        if (byteCount < MAX_BYTES_PER_ENTRY) {
            batches.add(new Entry.InputBatch(gatewayNodeId, records));
            byteCount += records.length;
        }
    }

    void addForwardedRecords(byte[] records) {
        if (byteCount < MAX_BYTES_PER_ENTRY) {
            forwardedBatches.add(new Forwarded(records, entryCount + FORWARDED_ENTRY_COUNT));
            byteCount += records.length;
        }
    }

    /** Takes a record that the entry being applied could not apply yet. */
    void deferRecord(long avatarId, byte[] records, int offset, int length) {
        deferredRecords.writeRaw(records, offset, length);
        deferredAvatarIds.add(avatarId);
    }

    /** Adds the inputs of the next entry. Each call is followed by one {@link #onCommitted}, in the same order. */
    void collectInputs(List<Entry.InputBatch> entryInputs) {
        entryCount++;
        forwardedBatches.forEach(forwarded -> entryInputs.add(new Entry.InputBatch(0, forwarded.records)));
        forwardedBatches.removeIf(forwarded -> forwarded.lastEntryNumber == entryCount);
        if (!deferredAvatarIds.isEmpty()) {
            // Without the records in flight, each later one would follow a gap, and would apply only in its second
            // entry.
            uncommittedEntries.stream()
                    .flatMap(List::stream)
                    .forEach(batch -> InputRecords.copyRecords(
                            batch.records(), id -> deferredAvatarIds.contains(id) ? deferredRecords : null));
            entryInputs.add(new Entry.InputBatch(0, deferredRecords.toByteArray()));
            deferredRecords.clear();
            deferredAvatarIds.clear();
        }
        entryInputs.addAll(batches);
        uncommittedEntries.add(batches);
        batches = new ArrayList<>();
        byteCount = 0;
    }

    void onCommitted() {
        uncommittedEntries.remove();
    }
}
