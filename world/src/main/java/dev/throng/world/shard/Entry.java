package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.replication.channel.Channels;
import java.util.List;

/**
 * One tick of a shard: everything that can change its state.
 *
 * <pre>0 marker | 1 rulesId, big-endian | 9 {@link #FORMAT_VERSION} and the other components, as {@link RecordCodec} encodes them</pre>
 *
 * @param rulesId the rules jar that its leader ran
 * @param ownerNodeId the leader that proposed it
 * @param stateHash the leader's hash of the state before this entry, or 0 when it is not compared
 */
public record Entry(
        long rulesId,
        int ownerNodeId,
        int elapsedMs,
        long stateHash,
        List<Channels.Acknowledgement> acknowledgements,
        List<Channels.Batch> batches,
        List<Command> commands,
        List<InputBatch> inputs) {
    /**
     * The version of entries and snapshots, and of the messages and entities within them. A restart replays entries, so a
     * change to what applying one does needs a new version once this one is released. See docs/formats.md.
     */
    public static final int FORMAT_VERSION = 6;

    /** The marker and the rules identifier, which all formats share. */
    public static final int HEADER_BYTES = 1 + Long.BYTES;

    private static final int HEADER_MARKER = 0;
    private static final int ESTIMATED_OTHER_BYTES = 1 << 10;

    private static final RecordCodec<Changes> CHANGES_CODEC = RecordCodec.of(Changes.class);

    record Changes(
            List<Channels.Acknowledgement> acknowledgements,
            List<Channels.Batch> batches,
            List<Command> commands,
            List<InputBatch> inputs) {}

    /** {@code steps} holds {@link PackedSteps}, which apply first, and {@code records} holds {@link PackedInputs}. */
    public record InputBatch(byte[] steps, byte[] records) {}

    /** Returns whether the entry's custom actions stay pending until a later entry carries their outcomes. */
    public boolean defersRulesCalls() {
        return rulesId != VersionedRules.NO_RULES_ID;
    }

    public static long readRulesId(byte[] bytes) {
        return Long.reverseBytes(ByteReader.getLong(bytes, 1));
    }

    static int readFormatVersion(byte[] bytes) {
        if (bytes[0] != HEADER_MARKER) {
            throw new IllegalStateException(
                    "entry starts with marker=%d, expected %d".formatted(bytes[0], HEADER_MARKER));
        }
        return Snapshots.readFormatVersion(new ByteReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
    }

    /** {@code bytes} must have the current format. */
    static Entry decode(byte[] bytes) {
        var reader = new ByteReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        reader.readSigned();
        int ownerNodeId = reader.readSignedInt();
        int elapsedMs = reader.readSignedInt();
        long stateHash = reader.readSigned();
        Changes changes = CHANGES_CODEC.read(reader);
        reader.requireEnd();
        return new Entry(
                readRulesId(bytes),
                ownerNodeId,
                elapsedMs,
                stateHash,
                changes.acknowledgements,
                changes.batches,
                changes.commands,
                changes.inputs);
    }

    byte[] encode() {
        int estimatedBytes = ESTIMATED_OTHER_BYTES;
        for (InputBatch batch : inputs) {
            estimatedBytes += batch.steps.length + batch.records.length + Long.BYTES;
        }
        var writer = new ByteWriter(estimatedBytes);
        writer.writeByte(HEADER_MARKER);
        writer.writePacked(Long.reverseBytes(rulesId), Long.BYTES);
        writer.writeSigned(FORMAT_VERSION);
        writer.writeSigned(ownerNodeId);
        writer.writeSigned(elapsedMs);
        writer.writeSigned(stateHash);
        CHANGES_CODEC.write(writer, new Changes(acknowledgements, batches, commands, inputs));
        return writer.toByteArray();
    }
}
