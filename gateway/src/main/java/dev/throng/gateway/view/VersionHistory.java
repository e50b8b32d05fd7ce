package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.ShardIds;
import org.jspecify.annotations.Nullable;

/**
 * An entity's recent versions, already encoded for the first tier. They can arrive in any order and have gaps. Every
 * {@code version} argument must be at most the entity's latest and less than {@link #CAPACITY} behind it.
 */
final class VersionHistory {
    static final int CAPACITY = 256;

    // From the lowest bit, an entry holds the step, the low bits of the input sequence, a flag, the node and a flag.
    private static final int SEQUENCE_SHIFT = 32;
    private static final long SEQUENCE_MASK = (1L << 18) - 1;
    private static final long EXTENDED = 1L << 50;
    private static final int NODE_SHIFT = 51;
    private static final long PRESENT = 1L << 63;

    private static final int MIN_EXTENSION_CAPACITY = 256;

    /** Three varints, for the last of which a writer reserves 10 bytes. */
    private static final int MAX_EXTENSION_HEADER_BYTES = 20;

    /** Missing versions, of which {@code shardId} has at least the newest, {@code maxVersion}. */
    record Gap(int shardId, long maxVersion) {}

    /** Who reads a version, which decides the events that it includes. */
    interface Reader {
        long getGroupId();

        /** Receives each private event of the own avatar as it is written. */
        void onOwnEvent(long version, EntityEvent event);
    }

    /** The parts of one version in {@link #extensions}. The state ends the extension, and is empty for a step. */
    private record Extension(int previousShardId, int eventOffset, int eventBytes, int stateOffset, int stateBytes) {
        int getEndOffset() {
            return stateOffset + stateBytes;
        }
    }

    private final long[] entries = new long[CAPACITY];
    /**
     * What versions have besides a step: the previous shard, the events, and the state if there is no step. An object
     * per version would survive into the old generation, and lengthen every collector pause.
     */
    private ByteWriter extensions = new ByteWriter(0);

    private int[] extensionOffsets = {};

    /** Notes the owner of a version of which only the state is known. */
    void storeKeyframe(EntityRecord state) {
        entries[indexOf(state.version)] = (long) state.ownerNodeId << NODE_SHIFT;
    }

    /** Clears the entries that the versions after {@code oldVersion}, up to {@code newVersion}, reuse. */
    void advance(long oldVersion, long newVersion) {
        for (long version = Math.max(oldVersion, newVersion - CAPACITY) + 1; version <= newVersion; version++) {
            entries[indexOf(version)] = 0;
        }
    }

    void storeVersion(EntityRecord record, int step) {
        int index = indexOf(record.version);
        entries[index] = PRESENT
                | (long) record.ownerNodeId << NODE_SHIFT
                | (record.lastInputSequence & SEQUENCE_MASK) << SEQUENCE_SHIFT
                | Integer.toUnsignedLong(step);
        if (step != EntryEncoding.NO_STEP && record.events.length == 0) {
            return;
        }
        byte[] state = EntityRecord.NO_BYTES;
        if (step == EntryEncoding.NO_STEP) {
            var writer = new ByteWriter();
            writer.writeByte(ViewFormat.STATE);
            EntryEncoding.writeState(writer, record);
            state = writer.toByteArray();
        }
        if (extensions.size() + record.events.length + state.length + MAX_EXTENSION_HEADER_BYTES
                > extensions.array().length) {
            compactExtensions();
        }
        entries[index] |= EXTENDED;
        extensionOffsets[index] = extensions.size();
        extensions.writeVarint(
                record.arrivalShardId != EntityRecord.NO_SHARD ? record.arrivalShardId : record.regionId);
        extensions.writeBytes(record.events);
        extensions.writeBytes(state);
    }

    /** Drops the extensions whose entries have been reused, and leaves at least half of the buffer free. */
    private void compactExtensions() {
        if (extensionOffsets.length == 0) {
            extensionOffsets = new int[CAPACITY];
        }
        int retainedBytes = 0;
        for (int index = 0; index < CAPACITY; index++) {
            retainedBytes += getExtensionBytes(index);
        }
        var retained = new ByteWriter(MIN_EXTENSION_CAPACITY + 2 * retainedBytes);
        for (int index = 0; index < CAPACITY; index++) {
            int byteCount = getExtensionBytes(index);
            if (byteCount > 0) {
                retained.writeRaw(extensions.array(), extensionOffsets[index], byteCount);
                extensionOffsets[index] = retained.size() - byteCount;
            }
        }
        extensions = retained;
    }

    private int getExtensionBytes(int index) {
        Extension extension = findExtension(index);
        return extension == null ? 0 : extension.getEndOffset() - extensionOffsets[index];
    }

    boolean hasVersion(long version) {
        return (entries[indexOf(version)] & PRESENT) != 0;
    }

    /** Returns the node that owned {@code version}, or 0 if that is unknown. */
    int findOwnerNodeId(long version) {
        return (int) (entries[indexOf(version)] >> NODE_SHIFT) & ShardIds.MAX_NODE_ID;
    }

    /** Follows the handoffs back from {@code head} to the newest gap. Some version since {@code minVersion} is missing. */
    Gap findNewestGap(EntityRecord head, long minVersion) {
        int shardId = head.regionId;
        long version = head.version;
        for (; version > minVersion && hasVersion(version); version--) {
            Extension extension = findExtension(indexOf(version));
            if (extension != null) {
                shardId = extension.previousShardId;
            }
        }
        return new Gap(shardId, version);
    }

    int getEventBytes(long version) {
        Extension extension = findExtension(indexOf(version));
        return extension == null ? 0 : extension.eventBytes;
    }

    long getLastInputSequence(long version, EntityRecord head) {
        long lowBits = entries[indexOf(version)] >> SEQUENCE_SHIFT;
        return head.lastInputSequence - ((head.lastInputSequence - lowBits) & SEQUENCE_MASK);
    }

    /** Writes the events that {@code reader} may see, then the step or state. */
    void writeVersion(ByteWriter writer, long version, Reader reader, boolean own) {
        Extension extension = findExtension(indexOf(version));
        if (extension != null) {
            var events = new ByteReader(extensions.array(), extension.eventOffset, extension.eventBytes);
            writeEvents(writer, events, version, reader, own);
            writer.writeRaw(extensions.array(), extension.stateOffset, extension.stateBytes);
        }
        int step = (int) entries[indexOf(version)];
        if (step != EntryEncoding.NO_STEP) {
            EntryEncoding.writeStep(writer, step);
        }
    }

    private static void writeEvents(ByteWriter writer, ByteReader input, long version, Reader reader, boolean own) {
        while (input.hasRemaining()) {
            long audience = input.readSigned();
            int length = input.readLength();
            if (own || audience == EntityRecord.AUDIENCE_ALL || audience == reader.getGroupId()) {
                writer.writeByte(ViewFormat.EVENT);
                writer.writeRaw(input.array(), input.position(), length);
            }
            if (own && audience == EntityRecord.AUDIENCE_OWN_CLIENT) {
                reader.onOwnEvent(version, EntityEvent.CODEC.read(input));
            } else {
                input.skip(length);
            }
        }
    }

    private @Nullable Extension findExtension(int index) {
        if ((entries[index] & EXTENDED) == 0) {
            return null;
        }
        int offset = extensionOffsets[index];
        var input = new ByteReader(extensions.array(), offset, extensions.size() - offset);
        int previousShardId = (int) input.readVarint();
        int eventBytes = input.readLength();
        int eventOffset = input.position();
        input.skip(eventBytes);
        int stateBytes = input.readLength();
        return new Extension(previousShardId, eventOffset, eventBytes, input.position(), stateBytes);
    }

    private static int indexOf(long version) {
        return (int) version & (CAPACITY - 1);
    }
}
