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
        writePose(position, heading, 0, 0);
        writeOwner(getOwner(base), hasGroupAndRole ? 1 : 0, 1);
        if (hasGroupAndRole) {
            bits.writeNumber(base.groupId);
            bits.writeFlag(base.performer);
        }
    }

    /**
     * Writes the {@link BitWriter} field {@code prefix}, and a snapshot {@code gap} versions later, at most 15, that changes no attribute.
     * A handoff needs it, so it joins its fields.
     */
    void writeShortSnapshot(int prefix, int gap, long position, int heading, long owner) {
        long gapBits = BitWriter.encodeNumber(gap) << 1;
        int prefixLength = (byte) prefix;
        writePose(
                position,
                heading,
                prefix >>> Byte.SIZE | gapBits << prefixLength,
                prefixLength + 1 + BitWriter.getNumberLength(gap));
        writeOwner(owner, 0, 2);
    }

    static long getOwner(EntityAttributes base) {
        return (long) base.regionId << Integer.SIZE | base.ownerNodeId;
    }

    /** Writes up to 27 bits, and then a state's position and heading. */
    private void writePose(long position, int heading, long leadingBits, int leadingLength) {
        int dx = PackedPosition.getX(position) - PackedPosition.getX(previousPosition);
        int dy = PackedPosition.getY(position) - PackedPosition.getY(previousPosition);
        previousPosition = position;
        int width = BitWriter.getWidth((dx ^ dx << 1) | (dy ^ dy << 1));
        long mask = ~(-1L << width);
        int z = PackedPosition.getZ(position);
        int zLength = BitWriter.getNumberLength(z);
        bits.writeBits(
                leadingBits | (width | (dx & mask) << ViewFormat.POSITION_WIDTH_BITS) << leadingLength,
                leadingLength + ViewFormat.POSITION_WIDTH_BITS + width);
        bits.writeBits(
                (dy & mask) | (BitWriter.encodeNumber(z) | (long) heading << zLength) << width,
                width + zLength + Byte.SIZE);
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

    /** Writes the owner, and then a few flags. */
    private void writeOwner(long owner, int flags, int flagCount) {
        int width = BitWriter.getWidth(ownerCount);
        for (int index = 0; index < Math.min(ownerCount, MAX_REUSED_OWNER_COUNT); index++) {
            if (owners[index] == owner) {
                bits.writeBits(index | (long) flags << width, width + flagCount);
                return;
            }
        }
        if (ownerCount < MAX_REUSED_OWNER_COUNT) {
            owners[ownerCount] = owner;
        }
        bits.writeBits(ownerCount++, width);
        bits.writeNumber(owner >> Integer.SIZE);
        bits.writeNumber((int) owner);
        bits.writeBits(flags, flagCount);
    }
}
