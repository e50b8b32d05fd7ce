package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.ViewEntries;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;

/** Encodes entities' parts of a view frame, as {@code docs/view-protocol.md} specifies. */
final class EntryEncoding {
    private EntryEncoding() {}

    static void writeEntry(ByteWriter writer, int entry) {
        writer.writePacked(entry, ViewEntries.getStepLength(entry));
    }

    /**
     * Writes the first-tier entries from {@code fromIndex} on that are live, and unchanged or one plain step behind.
     *
     * @return the index of the first other entry, or the list's size
     */
    static int writeSteps(ByteWriter writer, long[] rows, EntryList list, int fromIndex) {
        int size = list.size;
        writer.reserve((size - fromIndex + 1) * Long.BYTES);
        byte[] bytes = writer.array();
        int offset = writer.size();
        int[] handles = list.handles;
        int[] sentVersions = list.sentVersions;
        int index = fromIndex;
        for (; index < size; index++) {
            long head = EntityRows.getHead(rows, handles[index]);
            int version = EntityRows.getVersionBits(head);
            int gap = version - sentVersions[index];
            if (gap == 1 && EntityRows.hasEntry(head)) {
                sentVersions[index] = version;
                ByteWriter.putLong(bytes, offset, head);
                offset += ViewEntries.getStepLength((int) head);
            } else if (gap == 0 && EntityRows.isLive(head)) {
                bytes[offset++] = ViewFormat.UNCHANGED;
            } else {
                break;
            }
        }
        writer.setSize(offset);
        return index;
    }

    /** Like {@link #writeSteps}, for the second-tier entries that are unchanged or within a sample's reach. */
    static int writeSamples(ByteWriter writer, long[] rows, EntryList list, int fromIndex) {
        int size = list.size;
        writer.reserve((size - fromIndex + 1) * Long.BYTES);
        byte[] bytes = writer.array();
        int offset = writer.size();
        int[] handles = list.handles;
        int[] sentVersions = list.sentVersions;
        int index = fromIndex;
        for (; index < size; index++) {
            long sample = EntityRows.getSample(rows, handles[index]);
            int gap = EntityRows.getSampleGap(sample, sentVersions[index]);
            if (gap == 0) {
                bytes[offset++] = ViewFormat.UNCHANGED;
            } else if (gap <= EntityRows.getMaxSampleGap(sample)) {
                sentVersions[index] += gap;
                ByteWriter.putLong(bytes, offset, sample);
                offset += ViewEntries.getSampleLength(sample);
            } else {
                break;
            }
        }
        writer.setSize(offset);
        return index;
    }

    static void writeState(ByteWriter writer, EntityState base, long position, int heading) {
        writer.writeVarint(PackedPosition.getX(position));
        writer.writeVarint(PackedPosition.getY(position));
        writer.writeVarint(PackedPosition.getZ(position));
        writer.writeByte(heading);
        writer.writeVarint(base.regionId());
        writer.writeVarint(base.ownerNodeId());
        writer.writeVarint(base.groupId());
        writer.writeByte(base.performer() ? 1 : 0);
    }

    static void writeSnapshot(ByteWriter writer, EntitySnapshot entity) {
        writer.writeVarint(entity.version);
        writeState(writer, entity.base, entity.position, entity.heading);
        writer.writeVarint(entity.base.itemId());
        writer.writeBytes(entity.base.customState());
    }
}
