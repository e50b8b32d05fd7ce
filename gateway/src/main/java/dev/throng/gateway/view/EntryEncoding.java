package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;

/** Encodes one entity's part of a view frame, as {@code docs/view-protocol.md} specifies. */
final class EntryEncoding {
    /** The result of {@link #packStep} for a version that needs a full state. */
    static final int NO_STEP = 0;
    /** This many steps move an entity by no more than a sample can express: 2,048 cm horizontally and 512 cm in z. */
    static final int MAX_SAMPLE_GAP = 16;

    private EntryEncoding() {}

    /** Returns the bytes of the step between two consecutive versions, first byte lowest, or {@link #NO_STEP}. */
    static int packStep(EntityRecord previous, EntityRecord next) {
        int dx = next.x - previous.x;
        int dy = next.y - previous.y;
        int dz = next.z - previous.z;
        if (next.version != previous.version + 1
                || next.regionId != previous.regionId
                || next.ownerNodeId != previous.ownerNodeId
                || next.groupId != previous.groupId
                || next.performer != previous.performer
                || next.arrivalShardId != EntityRecord.NO_SHARD
                || Math.abs(dx) > Byte.MAX_VALUE
                || Math.abs(dy) > Byte.MAX_VALUE
                || dz != ViewFormat.extendSign(dz, 6)) {
            return NO_STEP;
        }
        if (dz == 0 && dx == ViewFormat.extendSign(dx, 7)) {
            return ViewFormat.SHORT_STEP | (dx & 0x7F) | (dy & 0xFF) << 8 | next.heading << 16;
        }
        return ViewFormat.LONG_STEP | (dz & 0x3F) | (dx & 0xFF) << 8 | (dy & 0xFF) << 16 | next.heading << 24;
    }

    static void writeStep(ByteWriter writer, int step) {
        writer.writePacked(step, getStepLength(step));
    }

    /**
     * Writes the first-tier entries from {@code fromIndex} on that are unchanged or one step behind.
     *
     * @param encodings those of the {@link SlotTable}
     * @return the index of the first other entry, or the list's size
     */
    static int writeSteps(ByteWriter writer, long[] encodings, EntryList list, int fromIndex) {
        int size = list.size;
        writer.reserve((size - fromIndex + 1) * Long.BYTES);
        byte[] bytes = writer.array();
        int offset = writer.size();
        int[] slots = list.slots;
        int[] sentVersions = list.sentVersions;
        int index = fromIndex;
        for (; index < size; index++) {
            long encoding = encodings[2 * slots[index]];
            int version = SlotTable.getVersionBits(encoding);
            int gap = version - sentVersions[index];
            if (gap == 1 && (int) encoding != NO_STEP) {
                sentVersions[index] = version;
                ByteWriter.putLong(bytes, offset, encoding);
                offset += getStepLength((int) encoding);
            } else if (gap == 0) {
                bytes[offset++] = ViewFormat.UNCHANGED;
            } else {
                break;
            }
        }
        writer.setSize(offset);
        return index;
    }

    /** Writes a first-tier entry that is a few versions behind, and returns false unless all of them are plain steps. */
    static boolean tryWriteRun(ByteWriter writer, SlotTable table, EntryList list, int index) {
        int slot = list.slots[index];
        int gap = table.getVersionBits(slot) - list.sentVersions[index];
        if (gap < 2 || gap > SlotTable.RECENT_STEP_COUNT) {
            return false;
        }
        int startOffset = writer.size();
        writer.writePacked(ViewFormat.RUN | gap << 8, 2);
        for (int count = 1; count <= gap; count++) {
            int step = table.recentSteps[SlotTable.getRecentStepIndex(slot, list.sentVersions[index] + count)];
            if (step == NO_STEP) {
                writer.setSize(startOffset);
                return false;
            }
            writeStep(writer, step);
        }
        list.sentVersions[index] += gap;
        return true;
    }

    private static int getStepLength(int step) {
        return 4 - (step >> 7 & 1);
    }

    /** Returns the bytes of a sample in the low 48 bits. */
    static long packSample(EntityRecord state, boolean withZ) {
        int positionMask = (1 << ViewFormat.SAMPLE_POSITION_BITS) - 1;
        long position = (state.x & positionMask) | (state.y & positionMask) << ViewFormat.SAMPLE_POSITION_BITS;
        long header = withZ
                ? ViewFormat.SAMPLE_WITH_Z
                        | (state.z >> 8 & 3) << ViewFormat.Z_SAMPLE_VERSION_BITS
                        | (state.version & ((1 << ViewFormat.Z_SAMPLE_VERSION_BITS) - 1))
                : ViewFormat.SAMPLE | (state.version & ((1 << ViewFormat.SAMPLE_VERSION_BITS) - 1));
        return header | position << 8 | (long) state.heading << 32 | (state.z & 0xFFL) << 40;
    }

    /** Like {@link #writeSteps}, for the second-tier entries that are unchanged or within a sample's reach. */
    static int writeSamples(ByteWriter writer, long[] encodings, EntryList list, int fromIndex) {
        int size = list.size;
        writer.reserve((size - fromIndex + 1) * Long.BYTES);
        byte[] bytes = writer.array();
        int offset = writer.size();
        int[] slots = list.slots;
        int[] sentVersions = list.sentVersions;
        int index = fromIndex;
        for (; index < size; index++) {
            int version = SlotTable.getVersionBits(encodings[2 * slots[index]]);
            long sample = encodings[2 * slots[index] + 1];
            int gap = version - sentVersions[index];
            if (gap <= 0) {
                bytes[offset++] = ViewFormat.UNCHANGED;
            } else if (gap <= SlotTable.getMaxGap(sample)) {
                sentVersions[index] = version;
                ByteWriter.putLong(bytes, offset, sample);
                offset += 5 + ((int) sample >> 6 & 1);
            } else {
                break;
            }
        }
        writer.setSize(offset);
        return index;
    }

    static void writeState(ByteWriter writer, EntityRecord state) {
        writer.writeVarint(state.x);
        writer.writeVarint(state.y);
        writer.writeVarint(state.z);
        writer.writeByte(state.heading);
        writer.writeVarint(state.regionId);
        writer.writeVarint(state.ownerNodeId);
        writer.writeVarint(state.groupId);
        writer.writeByte(state.performer ? 1 : 0);
    }

    static void writeSnapshot(ByteWriter writer, EntityRecord state) {
        writer.writeVarint(state.version);
        writeState(writer, state);
        writer.writeVarint(state.itemId);
        writer.writeBytes(state.customState);
    }
}
