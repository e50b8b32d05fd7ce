package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.CacheLines;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Assigns a region's entities to slots, and holds the latest version of each. An entity takes the lowest free slot, so replicas that
 * start from the same layout agree on every slot, and a new leader continues its predecessor's stream.
 */
final class SlotTable {
    static final int NO_SLOT = -1;
    private static final int MAX_LAYOUT_CHUNK_BYTES = 1 << 20;

    // The fields of a slot's latest version.
    private static final int POSITION = 0;
    private static final int INPUT_SEQUENCE = 1;
    private static final int GROUP_ID = 2;
    private static final int OWNER_AND_ROLE = 3;
    private static final int ENTITY_ID = 4;
    private static final int HEADING = 5;
    private static final int VERSION = 6;
    private static final int ITEM_ID = 7;
    private static final int FIELD_COUNT = 8;

    /** Callers only read it. */
    final BitSet usedSlots = new BitSet();

    final long layoutId;

    private final Long2LongHashMap slotsById = new Long2LongHashMap(NO_SLOT);
    private long[] fields = new long[FIELD_COUNT];
    private byte[][] customStates = new byte[1][];

    /** The slot that was last found for each {@link PublishedEntity#getCacheIndex}, which saves a map lookup. */
    private int[] cachedSlots = new int[0];

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    SlotTable(long layoutId) {
        this.layoutId = layoutId;
    }

    /** Consumes the chunks of {@link #exportLayout}. */
    static SlotTable importLayout(Iterator<byte[]> chunks, Collection<? extends PublishedEntity> entities) {
        var reader = new ByteReader(chunks.next());
        var table = new SlotTable(reader.readVarint());
        for (PublishedEntity entity : entities) {
            if (!reader.hasRemaining()) {
                reader = new ByteReader(chunks.next());
            }
            table.assignSlot(entity, reader.readBounded(Integer.MAX_VALUE));
        }
        reader.requireEnd();
        return table;
    }

    /** Starts a layout for a snapshot that has none. Only replicas that do so at the same frame agree on it. */
    static SlotTable createLayout(long frameNumber, Collection<? extends PublishedEntity> entities) {
        var table = new SlotTable(frameNumber);
        entities.forEach(entity -> table.assignSlot(entity, table.usedSlots.length()));
        return table;
    }

    /** Returns the layout's identifier and the slot of each entity, in chunks that end between two slots. */
    List<byte[]> exportLayout(Collection<? extends PublishedEntity> entities) {
        List<byte[]> chunks = new ArrayList<>();
        var writer = new ByteWriter();
        writer.writeVarint(layoutId);
        for (PublishedEntity entity : entities) {
            if (writer.size() >= MAX_LAYOUT_CHUNK_BYTES) {
                chunks.add(writer.toByteArray());
                writer.clear();
            }
            writer.writeVarint(findSlot(entity.id()));
        }
        chunks.add(writer.toByteArray());
        return chunks;
    }

    /** Returns a number above every used slot. */
    int getCapacity() {
        return customStates.length;
    }

    void prefetchFields() {
        prefetchChecksum = CacheLines.prefetchLongs(fields, usedSlots.length() * FIELD_COUNT)
                + CacheLines.prefetchInts(cachedSlots, cachedSlots.length);
    }

    int findSlot(long entityId) {
        return (int) slotsById.get(entityId);
    }

    int findCachedSlot(PublishedEntity entity) {
        int index = entity.getCacheIndex();
        if (index >= cachedSlots.length) {
            cachedSlots = Arrays.copyOf(cachedSlots, index + index / 2 + 1);
        }
        int slot = cachedSlots[index];
        if (getEntityId(slot) != entity.id()) {
            slot = findSlot(entity.id());
            cachedSlots[index] = Math.max(0, slot);
        }
        return slot;
    }

    int addEntity(PublishedEntity entity) {
        int slot = usedSlots.nextClearBit(0);
        assignSlot(entity, slot);
        return slot;
    }

    void releaseSlot(int slot) {
        slotsById.remove(getEntityId(slot));
        usedSlots.clear(slot);
        fields[slot * FIELD_COUNT + ENTITY_ID] = 0;
    }

    long getEntityId(int slot) {
        return fields[slot * FIELD_COUNT + ENTITY_ID];
    }

    /** Returns a {@link PackedPosition}. */
    long getPosition(int slot) {
        return fields[slot * FIELD_COUNT + POSITION];
    }

    long getInputSequence(int slot) {
        return fields[slot * FIELD_COUNT + INPUT_SEQUENCE];
    }

    boolean isPerformer(int slot) {
        return (fields[slot * FIELD_COUNT + OWNER_AND_ROLE] & 1) != 0;
    }

    /** Returns whether {@code entity} has the slot's group, owner and role. */
    boolean hasSameAttributes(int slot, PublishedEntity entity) {
        return entity.groupId() == fields[slot * FIELD_COUNT + GROUP_ID]
                && packOwnerAndRole(entity) == fields[slot * FIELD_COUNT + OWNER_AND_ROLE];
    }

    /** Stores the fields that a {@link Step} changes. */
    void storeStep(int slot, PublishedEntity entity) {
        int offset = slot * FIELD_COUNT;
        fields[offset + POSITION] = PackedPosition.pack(entity.x(), entity.y(), entity.z());
        fields[offset + INPUT_SEQUENCE] = entity.lastInputSequence();
        fields[offset + HEADING] = entity.heading();
        fields[offset + VERSION] = entity.version();
    }

    void storeState(int slot, PublishedEntity entity) {
        int offset = slot * FIELD_COUNT;
        storeStep(slot, entity);
        fields[offset + ENTITY_ID] = entity.id();
        fields[offset + GROUP_ID] = entity.groupId();
        fields[offset + OWNER_AND_ROLE] = packOwnerAndRole(entity);
        fields[offset + ITEM_ID] = entity.itemId();
        customStates[slot] = entity.customState();
    }

    /** Returns the slot's latest version, without its region. */
    EntityState getState(int slot) {
        int offset = slot * FIELD_COUNT;
        long position = getPosition(slot);
        return new EntityState(
                0,
                layoutId,
                slot,
                getEntityId(slot),
                fields[offset + VERSION],
                (int) fields[offset + OWNER_AND_ROLE] >> 1,
                PackedPosition.getX(position),
                PackedPosition.getY(position),
                PackedPosition.getZ(position),
                (int) fields[offset + HEADING],
                getInputSequence(slot),
                fields[offset + GROUP_ID],
                isPerformer(slot),
                fields[offset + ITEM_ID],
                EntityState.NO_TARGET,
                customStates[slot]);
    }

    private void assignSlot(PublishedEntity entity, int slot) {
        slotsById.put(entity.id(), slot);
        usedSlots.set(slot);
        if (slot >= getCapacity()) {
            int capacity = slot + slot / 2 + 1;
            fields = Arrays.copyOf(fields, capacity * FIELD_COUNT);
            customStates = Arrays.copyOf(customStates, capacity);
        }
        storeState(slot, entity);
    }

    private static int packOwnerAndRole(PublishedEntity entity) {
        return entity.ownerNodeId() << 1 | (entity.performer() ? 1 : 0);
    }
}
