package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** A dropped item. */
public final class GroundObject extends Entity {
    private static final byte[] NO_STATE = new byte[0];
    private static final int HAS_DROPPER_FLAG = 1;

    /** The regions that hold a forwarding hint for this object. */
    private final LongArrayList formerRegionIds = new LongArrayList(0, -1);

    private long itemId;

    /** The avatar to which the item returns, or 0 for an object from before format 6, which stays. */
    private long dropperId;

    /** On the clock of the owning region. In a channel that clock reads 0. */
    private long dropTimeMs;

    public GroundObject(long id, long itemId, long dropperId) {
        super(id);
        this.itemId = itemId;
        this.dropperId = dropperId;
    }

    public long getDropperId() {
        return dropperId;
    }

    public long getDropTimeMs() {
        return dropTimeMs;
    }

    /** Converts the time of the drop to a clock that is {@code offsetMs} ahead. */
    public void shiftDropTime(long offsetMs) {
        dropTimeMs += offsetMs;
    }

    public void addFormerRegion(int regionId) {
        if (!formerRegionIds.containsLong(regionId)) {
            formerRegionIds.addLong(regionId);
        }
    }

    public List<Long> listFormerRegionIds() {
        return List.copyOf(formerRegionIds);
    }

    @Override
    public long itemId() {
        return itemId;
    }

    @Override
    public byte[] customState() {
        return NO_STATE;
    }

    @Override
    void writeDetails(ByteWriter writer) {
        writer.writeVarint(itemId);
        LongLists.write(writer, formerRegionIds);
        writer.writeVarint(dropperId == 0 ? 0 : HAS_DROPPER_FLAG);
        if (dropperId != 0) {
            writer.writeVarint(dropperId);
            writer.writeSigned(dropTimeMs);
        }
    }

    @Override
    void readDetails(ByteReader reader) {
        itemId = reader.readVarint();
        LongLists.read(reader, formerRegionIds);
        if ((reader.readVarint() & HAS_DROPPER_FLAG) != 0) {
            dropperId = reader.readVarint();
            dropTimeMs = reader.readSigned();
        }
    }
}
