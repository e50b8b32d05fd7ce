package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;

/** A dropped item. */
public final class GroundObject extends Entity {
    private static final byte[] NO_STATE = new byte[0];

    private long itemId;

    public GroundObject(long id, long itemId) {
        super(id);
        this.itemId = itemId;
    }

    @Override
    public long itemId() {
        return itemId;
    }

    @Override
    public int heading() {
        return 0;
    }

    @Override
    public long lastInputSequence() {
        return 0;
    }

    @Override
    public long groupId() {
        return 0;
    }

    @Override
    public boolean performer() {
        return false;
    }

    @Override
    public byte[] customState() {
        return NO_STATE;
    }

    @Override
    void writeDetails(ByteWriter writer) {
        writer.writeVarint(itemId);
    }

    @Override
    void readDetails(ByteReader reader) {
        itemId = reader.readVarint();
    }
}
