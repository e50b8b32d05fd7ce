package dev.throng.world.migration;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.replication.channel.Channels;
import java.util.List;

/** A log entry of formats 2 to 5, after its marker and its rules identifier. */
record LegacyEntry(
        int formatVersion,
        int ownerNodeId,
        int elapsedMs,
        long stateHash,
        List<Channels.Acknowledgement> acknowledgements,
        List<Channels.Batch> batches,
        List<LegacyCommand> commands,
        List<InputBatch> inputs) {
    static final RecordCodec<LegacyEntry> CODEC = RecordCodec.of(LegacyEntry.class);

    record InputBatch(int gatewayNodeId, byte[] records) {}
}
