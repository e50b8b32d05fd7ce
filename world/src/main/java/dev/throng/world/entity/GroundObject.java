package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** A dropped item. */
public final class GroundObject extends Entity {
    private static final byte[] NO_STATE = new byte[0];

    /** The regions that hold a forwarding hint for this object. */
    private final LongArrayList formerRegionIds = new LongArrayList(0, -1);

    private long itemId;

    public GroundObject(long id, long itemId) {
        super(id);
        this.itemId = itemId;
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
    }

    @Override
    void readDetails(ByteReader reader) {
        itemId = reader.readVarint();
        LongLists.read(reader, formerRegionIds);
    }
}
