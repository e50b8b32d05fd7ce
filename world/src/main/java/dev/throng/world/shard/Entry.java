package dev.throng.world.shard;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.replication.channel.Channels;
import java.util.List;

/**
 * One tick of a shard: everything that can change its state.
 *
 * @param ownerNodeId the leader that proposed it
 * @param stateHash the leader's hash of the state before this entry, or 0 when it is not compared
 */
public record Entry(
        int formatVersion,
        int ownerNodeId,
        int elapsedMs,
        long stateHash,
        List<Channels.Acknowledgement> acknowledgements,
        List<Channels.Batch> batches,
        List<Command> commands,
        List<InputBatch> inputs) {
    /**
     * The version of entries and snapshots, and of the messages and entities within them. A restart replays entries, so a
     * change to what applying one does needs a new version too. Version 1 has this layout, and another group teleport.
     */
    public static final int FORMAT_VERSION = 2;

    static final int MIN_FORMAT_VERSION = 1;

    static final RecordCodec<Entry> CODEC = RecordCodec.of(Entry.class);

    /** {@link InputRecords} from a gateway; {@code gatewayNodeId} is 0 for inputs that are tried a second time. */
    public record InputBatch(int gatewayNodeId, byte[] records) {}
}
