package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.world.entity.LongLists;
import org.agrona.collections.LongArrayList;

/** A dropped item in formats 2 to 5, which name no dropper. */
final class LegacyGroundObject extends LegacyEntity {
    final LongArrayList formerRegionIds = new LongArrayList(0, -1);
    private long itemId;

    LegacyGroundObject(long id, long itemId) {
        super(id);
        this.itemId = itemId;
    }

    @Override
    long itemId() {
        return itemId;
    }

    @Override
    byte[] customState() {
        return new byte[0];
    }

    @Override
    void writeDetails(ByteWriter writer, int formatVersion) {
        writer.writeVarint(itemId);
        LongLists.write(writer, formerRegionIds);
        if (formatVersion > LegacyShard.LAST_FORMAT_VERSION) {
            writer.writeVarint(0); // The flags of the optional fields.
        }
    }

    @Override
    void readDetails(ByteReader reader) {
        itemId = reader.readVarint();
        LongLists.read(reader, formerRegionIds);
    }
}
