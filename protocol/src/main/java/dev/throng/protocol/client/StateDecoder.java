package dev.throng.protocol.client;

import dev.throng.protocol.codec.BitReader;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import org.agrona.collections.IntArrayList;

/** Decodes states and snapshots, which refer to the positions and owners of the earlier ones in their frame. */
final class StateDecoder {
    private static final int MAX_NODE_ID = 0xFFFF;

    private final BitReader bits;
    private final IntArrayList regionIds = new IntArrayList();
    private final IntArrayList ownerNodeIds = new IntArrayList();
    private long x;
    private long y;

    StateDecoder(BitReader bits) {
        this.bits = bits;
    }

    long prefetchState() {
        return regionIds.size() + ownerNodeIds.size();
    }

    void beginFrame() {
        x = 0;
        y = 0;
        regionIds.clear();
        ownerNodeIds.clear();
    }

    /** Reads the version of a snapshot. {@link #readSnapshot} reads the rest. */
    long readVersion(long baseVersion) {
        long version = bits.readFlag() ? baseVersion - bits.readNumber() : baseVersion + bits.readNumber();
        return requireRange("version", version, 1, Ids.MAX_ID);
    }

    /** Applies a snapshot to {@code row}, which has the fields of the snapshot's base. */
    void readSnapshot(EntityRow row, long version) {
        row.setVersion(version);
        readState(row);
        if (bits.readFlag()) {
            DecodedEntity entity = row.getEntity();
            entity.itemId = bits.readNumber();
            entity.customState = bits.alignToByte().readBytes();
        }
    }

    void readState(EntityRow row) {
        int width = (int) bits.readBits(ViewFormat.POSITION_WIDTH_BITS);
        x = requireRange("x", x + bits.readSignedBits(width), 0, Limits.WORLD_SIZE);
        y = requireRange("y", y + bits.readSignedBits(width), 0, Limits.WORLD_SIZE);
        long position = EntityRows.packPosition(x, y, bits.readBounded(Limits.WORLD_HEIGHT));
        int heading = (int) bits.readBits(Byte.SIZE);
        int ownerIndex = readOwnerIndex();
        row.setState(position, heading, regionIds.getInt(ownerIndex), ownerNodeIds.getInt(ownerIndex));
        if (bits.readFlag()) {
            row.setGroupAndRole(bits.readNumber(), bits.readFlag());
        }
    }

    private int readOwnerIndex() {
        int ownerCount = regionIds.size();
        int ownerIndex = (int) requireRange("ownerIndex", bits.readBits(BitWriter.getWidth(ownerCount)), 0, ownerCount);
        if (ownerIndex == ownerCount) {
            regionIds.addInt(bits.readBounded(Integer.MAX_VALUE));
            ownerNodeIds.addInt(bits.readBounded(MAX_NODE_ID));
        }
        return ownerIndex;
    }

    private static long requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new MalformedMessageException("%s=%d must be in %d..%d".formatted(name, value, min, max));
        }
        return value;
    }
}
