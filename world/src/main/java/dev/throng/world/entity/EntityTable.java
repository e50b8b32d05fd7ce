package dev.throng.world.entity;

import static dev.throng.world.entity.EntityRow.CELL_COUNT;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.CacheLines;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The entities that one region owns, in an order that is the same on every replica, and the array of their {@link EntityRow}s.
 * The table caches facts about an entity's other fields, so change those only on the result of {@link #find} or
 * {@link EntityCursor#getEntity}, and within the same entry. Ground objects have no limit, so a tick loads only the rows of those
 * that it changes.
 */
public final class EntityTable {
    /** A tick uses too little of a table with more rows for each avatar to gain from loading all of it. */
    private static final int MAX_PREFETCHED_ROWS_PER_AVATAR = 4;

    private static final long NO_HASH = 0;

    private final List<Entity> entities = new ArrayList<>();
    private final RowIndex rowIndex = new RowIndex();
    private final IntArrayList changedOffsets = new IntArrayList();
    private final List<Entity> departedEntities = new ArrayList<>();
    private final BitSet avatarRows = new BitSet();
    private int[] cells = new int[0];

    /** By row, the hash of a ground object that has not been accessed since, or {@link #NO_HASH}. */
    private long[] objectHashes = new long[0];

    private int endOffset;
    private int avatarCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private int prefetchChecksum;

    /** Returns the live list of entities for reading. Only {@link #add} and {@link #endTick} change it. */
    public List<Entity> getAll() {
        return entities;
    }

    public List<Entity> listAvatars() {
        return avatarRows.stream().mapToObj(entities::get).toList();
    }

    public EntityCursor createCursor() {
        return new EntityCursor(this, cells);
    }

    public int getAvatarCount() {
        return avatarCount;
    }

    /** Returns the entity, unless it is absent or has departed in this tick. The caller may change it. */
    public @Nullable Entity find(long entityId) {
        Entity entity = findReadOnly(entityId);
        return entity == null ? null : accessEntity(entity.offset);
    }

    /** As {@link #find}, for a caller that changes no replicated state. */
    public @Nullable Entity findReadOnly(long entityId) {
        int offset = findOffset(entityId);
        return offset == RowIndex.NO_OFFSET || peekEntity(offset).hasDeparted() ? null : peekEntity(offset);
    }

    public @Nullable Avatar findAvatar(long avatarId) {
        return find(avatarId) instanceof Avatar avatar ? avatar : null;
    }

    public void add(Entity entity) {
        if (findOffset(entity.id) != RowIndex.NO_OFFSET) {
            throw new IllegalStateException(
                    "entityId=%d with ownershipEpoch=%d is already owned".formatted(entity.id, entity.ownershipEpoch));
        }
        if (endOffset == cells.length) {
            cells = Arrays.copyOf(cells, (entities.size() * 3 / 2 + 1) * CELL_COUNT);
            objectHashes = Arrays.copyOf(objectHashes, cells.length / CELL_COUNT);
            entities.forEach(other -> other.cells = cells);
            rowIndex.rebuildIndex(cells, endOffset);
        }
        putRow(entity, endOffset);
        entity.table = this;
        entities.add(entity);
        endOffset += CELL_COUNT;
        avatarCount += entity instanceof Avatar ? 1 : 0;
    }

    /** Loads the rows of {@code entityIds} in one short loop, whose cache misses overlap. */
    public void prefetchRows(LongArrayList entityIds) {
        int checksum = 0;
        for (int index = 0; endOffset > 0 && index < entityIds.size(); index++) {
            checksum += rowIndex.prefetchRow(cells, entityIds.getLong(index));
        }
        prefetchChecksum = checksum;
    }

    public void prefetchRows() {
        if (entities.size() <= avatarCount * MAX_PREFETCHED_ROWS_PER_AVATAR) {
            prefetchChecksum = CacheLines.prefetchInts(cells, endOffset) + rowIndex.prefetchBuckets();
        }
    }

    /**
     * Ends the changes of a tick that {@code ownerNodeId} proposed, and returns the departed entities in the order of their
     * first change.
     */
    public List<Entity> finishVersions(int ownerNodeId) {
        EntityCursor row = createCursor();
        for (int index = 0; index < changedOffsets.size(); index++) {
            row.offset = changedOffsets.getInt(index);
            row.setInt(EntityRow.OWNER_NODE_ID, ownerNodeId);
            if (row.hasDeparted()) {
                departedEntities.add(row.getEntity());
            }
        }
        return departedEntities;
    }

    /** Returns the entities that have a version in this tick, in the order of their first change. It reuses one cursor. */
    public Iterable<PublishedEntity> getChanged() {
        return ChangedIterator::new;
    }

    /** Removes the departed entities, and starts the next version of the others. Call it after {@link #finishVersions}. */
    public void endTick() {
        EntityCursor row = createCursor();
        for (int index = 0; index < changedOffsets.size(); index++) {
            row.offset = changedOffsets.getInt(index);
            if (row.hasFlag(EntityRow.ANNOTATED_FLAG)) {
                row.peekEntity().clearAnnotations();
            }
            row.setFlags(EntityRow.CHANGED_FLAG | EntityRow.ANNOTATED_FLAG | EntityRow.SESSION_ENDED_FLAG, false);
        }
        changedOffsets.clear();
        departedEntities.forEach(this::remove);
        departedEntities.clear();
    }

    /** Returns a hash of all that {@link #write} stores. It encodes the fields outside a row again only after an access. */
    public long computeHash(ToLongFunction<Consumer<ByteWriter>> hasher) {
        EntityCursor row = createCursor();
        Consumer<ByteWriter> detailsEncoder = writer -> row.peekEntity().writeWithoutTickFields(writer);
        Consumer<ByteWriter> rowEncoder = row::writeTickFields;
        long hash = 0;
        for (int index = 0; index < entities.size(); index++) {
            long rowHash = objectHashes[index];
            if (rowHash == NO_HASH) {
                row.moveToRow(index);
                if (!row.hasFlag(EntityRow.DETAILS_HASHED_FLAG)) {
                    row.setInt(EntityRow.DETAILS_HASH, Long.hashCode(hasher.applyAsLong(detailsEncoder)));
                    row.setFlags(EntityRow.DETAILS_HASHED_FLAG, true);
                }
                rowHash = hasher.applyAsLong(rowEncoder) + row.getInt(EntityRow.DETAILS_HASH);
                objectHashes[index] = row.isAvatar() ? NO_HASH : rowHash;
            }
            hash = hash * 31 + rowHash;
        }
        return hash;
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(entities.size());
        entities.forEach(entity -> entity.writeForSnapshot(writer));
    }

    public void read(ByteReader reader) {
        entities.clear();
        avatarRows.clear();
        cells = new int[0];
        rowIndex.rebuildIndex(cells, 0);
        endOffset = 0;
        avatarCount = 0;
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            add(Entity.read(reader));
        }
    }

    int getEndOffset() {
        return endOffset;
    }

    int findOffset(long entityId) {
        return rowIndex.findOffset(cells, entityId);
    }

    /** Returns the offset of the first avatar's row from {@code fromOffset} on, or the end offset. */
    int findAvatarOffset(int fromOffset) {
        if (avatarRows.get(fromOffset / CELL_COUNT)) {
            // A predicted branch lets the next row start before this test has finished.
            return fromOffset;
        }
        int index = avatarRows.nextSetBit(fromOffset / CELL_COUNT);
        return index < 0 ? endOffset : index * CELL_COUNT;
    }

    Entity peekEntity(int offset) {
        return entities.get(offset / CELL_COUNT);
    }

    Entity accessEntity(int offset) {
        Entity entity = peekEntity(offset);
        entity.setFlags(EntityRow.NO_TIMERS_FLAG | EntityRow.DETAILS_HASHED_FLAG, false);
        if (!(entity instanceof Avatar)) {
            objectHashes[offset / CELL_COUNT] = NO_HASH;
        }
        return entity;
    }

    void onChanged(int offset) {
        changedOffsets.addInt(offset);
    }

    /** The removed entity keeps its last version, in an array of its own. */
    private void remove(Entity entity) {
        int offset = entity.offset;
        rowIndex.removeRow(cells, offset);
        moveRow(entity, new int[CELL_COUNT], 0);
        entity.table = null;
        Entity last = entities.removeLast();
        endOffset -= CELL_COUNT;
        avatarRows.clear(entities.size());
        if (last.id != entity.id) {
            putRow(last, offset);
            entities.set(offset / CELL_COUNT, last);
        }
        avatarCount -= entity instanceof Avatar ? 1 : 0;
    }

    private void putRow(Entity entity, int offset) {
        moveRow(entity, cells, offset);
        rowIndex.putRow(cells, offset);
        avatarRows.set(offset / CELL_COUNT, entity instanceof Avatar);
        objectHashes[offset / CELL_COUNT] = NO_HASH;
    }

    private static void moveRow(Entity entity, int[] targetCells, int targetOffset) {
        System.arraycopy(entity.cells, entity.offset, targetCells, targetOffset, CELL_COUNT);
        entity.cells = targetCells;
        entity.offset = targetOffset;
    }

    private final class ChangedIterator implements Iterator<PublishedEntity> {
        private final EntityCursor row = createCursor();
        private int index;

        @Override
        public boolean hasNext() {
            return index < changedOffsets.size();
        }

        @Override
        public PublishedEntity next() {
            row.offset = changedOffsets.getInt(index++);
            return row;
        }
    }
}
