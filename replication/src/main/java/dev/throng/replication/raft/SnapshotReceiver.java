package dev.throng.replication.raft;

import dev.throng.replication.log.Snapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Assembles incoming snapshots, at most one per shard. */
final class SnapshotReceiver {
    private static final class Transfer {
        final long transferId;
        final List<byte[]> chunks = new ArrayList<>();
        long lastPartNs;

        Transfer(long transferId) {
            this.transferId = transferId;
        }
    }

    private final HostContext context;
    private final Map<Integer, Transfer> transfers = new LinkedHashMap<>();

    SnapshotReceiver(HostContext context) {
        this.context = context;
    }

    /** Acknowledges {@code part}, and returns the snapshot if that completes it. */
    @Nullable
    Snapshot receivePart(int senderNodeId, Message.SnapshotPart part) {
        Transfer transfer = transfers.get(part.shardId());
        if (transfer == null || transfer.transferId != part.transferId()) {
            transfer = new Transfer(part.transferId());
            transfers.put(part.shardId(), transfer);
        }
        transfer.lastPartNs = context.getNowNs();
        if (part.firstChunk() == transfer.chunks.size()) {
            transfer.chunks.addAll(part.part().chunks());
        }
        context.outbox.sendMessage(
                senderNodeId, new Message.SnapshotProgress(part.shardId(), part.transferId(), transfer.chunks.size()));
        if (transfer.chunks.size() < part.chunkCount()) {
            return null;
        }
        transfers.remove(part.shardId());
        return part.part().withChunks(transfer.chunks);
    }

    void expireTransfers() {
        transfers.values().removeIf(transfer -> context.getNowNs() - transfer.lastPartNs > Timing.SNAPSHOT_TIMEOUT_NS);
    }
}
