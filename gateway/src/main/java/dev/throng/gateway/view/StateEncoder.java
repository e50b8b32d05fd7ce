package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityAttributes;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import java.util.Arrays;

/** Encodes states and snapshots, which refer to the positions and owners of the earlier ones in their frame. */
final class StateEncoder {
    /** Exceeds a first-tier version without its events. */
    static final int MAX_VERSION_BYTES = 40;

    /** Further owners of a frame are written in full each time, which bounds the search. */
    private static final int MAX_REUSED_OWNER_COUNT = 16;

    /** Matches no owner. */
    private static final long UNKNOWN_OWNER = -1;

    /** What the next state refers to. */
    record Reference(int ownerCount, long position) {}

    private final BitWriter bits;
    private final long[] owners = new long[MAX_REUSED_OWNER_COUNT];
    private int ownerCount;
    private long previousPosition;

    StateEncoder(BitWriter bits) {
        this.bits = bits;
    }

    void beginFrame() {
        ownerCount = 0;
        previousPosition = 0;
    }

    Reference getReference() {
        return new Reference(ownerCount, previousPosition);
    }

    /** Continues a frame whose states led to {@code reference}. Their owners are named again where they are needed. */
    void continueFrame(Reference reference) {
        ownerCount = reference.ownerCount;
        previousPosition = reference.position;
        Arrays.fill(owners, UNKNOWN_OWNER);
    }

    /** Writes the snapshot of an {@code ENTER}. */
    void writeFirstSnapshot(EntitySnapshot entity) {
        EntityAttributes base = entity.base;
        writeSnapshot(
                entity,
                entity.version,
                base.groupId != 0 || base.performer,
                base.itemId != 0 || base.customState.length > 0);
    }

    /** Writes a snapshot for a client that has the version whose low bits are {@code sentVersion}. */
    void writeNextSnapshot(EntitySnapshot entity, int sentVersion) {
        int gap = (int) entity.version - sentVersion;
        boolean changed = !entity.hasSameAttributes(gap);
        writeSnapshot(entity, gap, changed, changed);
    }

    void writeState(EntityAttributes base, long position, int heading, boolean hasGroupAndRole) {
        int dx = PackedPosition.getX(position) - PackedPosition.getX(previousPosition);
        int dy = PackedPosition.getY(position) - PackedPosition.getY(previousPosition);
        previousPosition = position;
        int width = BitWriter.getWidth((dx ^ dx << 1) | (dy ^ dy << 1));
        long mask = ~(-1L << width);
        bits.writeBits(
                width | ((dx & mask) | (dy & mask) << width) << ViewFormat.POSITION_WIDTH_BITS,
                ViewFormat.POSITION_WIDTH_BITS + 2 * width);
        int z = PackedPosition.getZ(position);
        int zLength = BitWriter.getNumberLength(z);
        bits.writeBits(BitWriter.encodeNumber(z) | (long) heading << zLength, zLength + Byte.SIZE);
        writeOwner(base);
        bits.writeFlag(hasGroupAndRole);
        if (hasGroupAndRole) {
            bits.writeNumber(base.groupId);
            bits.writeFlag(base.performer);
        }
    }

    private void writeSnapshot(EntitySnapshot entity, long gap, boolean hasGroupAndRole, boolean hasContent) {
        bits.writeFlag(gap < 0);
        bits.writeNumber(Math.abs(gap));
        writeState(entity.base, entity.position, entity.heading, hasGroupAndRole);
        bits.writeFlag(hasContent);
        if (hasContent) {
            bits.writeNumber(entity.base.itemId);
            bits.alignToByte().writeBytes(entity.base.customState);
        }
    }

    private void writeOwner(EntityAttributes base) {
        long owner = (long) base.regionId << Integer.SIZE | base.ownerNodeId;
        int width = BitWriter.getWidth(ownerCount);
        for (int index = 0; index < Math.min(ownerCount, MAX_REUSED_OWNER_COUNT); index++) {
            if (owners[index] == owner) {
                bits.writeBits(index, width);
                return;
            }
        }
        if (ownerCount < MAX_REUSED_OWNER_COUNT) {
            owners[ownerCount] = owner;
        }
        bits.writeBits(ownerCount++, width);
        bits.writeNumber(base.regionId);
        bits.writeNumber(base.ownerNodeId);
    }
}
