package dev.throng.protocol.client;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Entities' fields as rows of flat arrays, in the order of one view list. An update of the list then reads memory in
 * sequence, where an object per entity would cost a cache miss each. {@link DecodedEntity} is the handle of a row.
 */
final class EntityRows {
    // The offsets of a row's fields.
    static final int ID = 0;
    static final int VERSION = 1;

    /** From the lowest bit: x and y in 24 bits each, and z in 16. */
    static final int POSITION = 2;

    /** From the lowest bit: the heading, 8 flags, the owner node in 16 bits, and the region in 32. */
    static final int STATUS = 3;

    static final int GROUP_ID = 4;
    static final int FIELD_COUNT = 5;

    private static final int CROWD_CAPACITY = 128;
    private static final long[] NO_MOTIONS = {};

    long[] fields;

    /** Each row's latest step, with the change of the heading, as a {@link Pose}. Only the first tier allocates it. */
    private long[] motions = NO_MOTIONS;

    @Nullable
    Object[] attachments;

    private @Nullable DecodedEntity[] entities;
    private int size;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    EntityRows(int capacity) {
        fields = new long[capacity * FIELD_COUNT];
        attachments = new Object[capacity];
        entities = new DecodedEntity[capacity];
    }

    /** Packs a position, or a displacement to add to one: no coordinate leaves its range, so no sum carries. */
    static long packPosition(long x, long y, long z) {
        return x + (y << 24) + (z << 48);
    }

    static long getPose(long[] fields, int offset) {
        long position = fields[offset + POSITION];
        return Pose.pack((int) position, (int) (position >> 24), (int) (position >> 48), (int) fields[offset + STATUS]);
    }

    static void applyChange(long[] fields, int offset, long versionCount, long displacement, int heading) {
        fields[offset + VERSION] += versionCount;
        fields[offset + POSITION] += displacement;
        fields[offset + STATUS] = fields[offset + STATUS] & ~0xFFL | heading;
    }

    long[] getMotions() {
        if (motions.length < size) {
            motions = Arrays.copyOf(motions, entities.length);
        }
        return motions;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean isFull() {
        return size == entities.length;
    }

    DecodedEntity getEntity(int index) {
        return Objects.requireNonNull(entities[index]);
    }

    List<DecodedEntity> listEntities() {
        return IntStream.range(0, size).mapToObj(this::getEntity).toList();
    }

    List<DecodedEntity> listEntitiesWith(int flag) {
        return IntStream.range(0, size)
                .filter(index -> (fields[index * FIELD_COUNT + STATUS] & flag) != 0)
                .mapToObj(this::getEntity)
                .toList();
    }

    /** Visits the entities that the application knows, of the rows that have all of {@code requiredFlags}. */
    void forEachVisibleRow(int requiredFlags, Consumer<EntityView> visitor) {
        var cursor = new EntityRow(this, 0);
        for (; cursor.index < size; cursor.index++) {
            if ((fields[cursor.index * FIELD_COUNT + STATUS] & (requiredFlags | EntityRow.HIDDEN)) == requiredFlags) {
                visitor.accept(
                        cursor.hasAnyFlag(EntityRow.SHADOW) ? cursor.getEntity().getVisible() : cursor);
            }
        }
        cursor.index = EntityRow.NO_INDEX;
    }

    void setFlagOfAll(int flag) {
        for (int index = 0; index < size; index++) {
            fields[index * FIELD_COUNT + STATUS] |= flag;
        }
    }

    long prefetchHeaders() {
        return fields.length + motions.length + attachments.length;
    }

    /** Reads each cache line of the rows in a short loop, so that the misses overlap. */
    void prefetchRows(boolean withAttachments) {
        long checksum = 0;
        for (int index = 0; withAttachments && index < size; index += Long.BYTES) {
            checksum += attachments[index] == null ? 0 : 1;
        }
        for (int index = 0, endIndex = Math.min(size, motions.length); index < endIndex; index += Long.BYTES) {
            checksum += motions[index];
        }
        for (int offset = 0, endOffset = size * FIELD_COUNT; offset < endOffset; offset += Long.BYTES) {
            checksum += fields[offset];
        }
        prefetchChecksum = checksum;
    }

    /** As {@link #prefetchRows}, and also reads the handles. */
    void prefetchEntities() {
        prefetchRows(true);
        for (int index = 0; index < size; index++) {
            prefetchChecksum += getEntity(index).index;
        }
    }

    /** Appends a row for a new entity. */
    DecodedEntity createEntity(long entityId) {
        var entity = new DecodedEntity(this, addRow());
        entities[entity.index] = entity;
        fields[entity.index * FIELD_COUNT + ID] = entityId;
        fields[entity.index * FIELD_COUNT + STATUS] = 0;
        return entity;
    }

    /** Appends a copy of the entity's row, which becomes its row. */
    void appendEntity(DecodedEntity entity) {
        setEntity(addRow(), entity);
    }

    /** Overwrites a row with a copy of the entity's, which becomes its row. */
    void setEntity(int index, DecodedEntity entity) {
        System.arraycopy(entity.rows.fields, entity.index * FIELD_COUNT, fields, index * FIELD_COUNT, FIELD_COUNT);
        attachments[index] = entity.rows.attachments[entity.index];
        entities[index] = entity;
        entity.rows = this;
        entity.index = index;
    }

    /** Removes a row whose entity has moved elsewhere. The last row takes its index. */
    void removeRow(int index) {
        if (index != --size) {
            setEntity(index, getEntity(size));
        }
        if (size < motions.length) {
            motions[index] = motions[size];
        }
        entities[size] = null;
        attachments[size] = null;
    }

    private int addRow() {
        if (isFull()) {
            int capacity = Math.max(CROWD_CAPACITY, size + size / 4);
            fields = Arrays.copyOf(fields, capacity * FIELD_COUNT);
            attachments = Arrays.copyOf(attachments, capacity);
            entities = Arrays.copyOf(entities, capacity);
        }
        return size++;
    }
}
