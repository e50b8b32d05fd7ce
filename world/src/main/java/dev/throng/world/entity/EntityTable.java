package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The entities that one region owns, in an order that is the same on every replica. */
public final class EntityTable {
    private final List<Entity> entities = new ArrayList<>();
    private final Long2ObjectHashMap<Entity> entitiesById = new Long2ObjectHashMap<>();
    private final List<Entity> changedEntities = new ArrayList<>();
    private int avatarCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    /** Returns the live list of entities, which only {@link #add} and {@link #endTick} change. */
    public List<Entity> getAll() {
        return entities;
    }

    public List<Entity> getChanged() {
        return changedEntities;
    }

    public int getAvatarCount() {
        return avatarCount;
    }

    /** Returns the entity, unless it is absent or has departed in this tick. */
    public @Nullable Entity find(long entityId) {
        Entity entity = entitiesById.get(entityId);
        return entity == null || entity.departure() != null ? null : entity;
    }

    public @Nullable Avatar findAvatar(long avatarId) {
        return find(avatarId) instanceof Avatar avatar ? avatar : null;
    }

    public void add(Entity entity) {
        if (entitiesById.put(entity.id, entity) != null) {
            throw new IllegalStateException(
                    "entityId=%d with ownershipEpoch=%d is already owned".formatted(entity.id, entity.ownershipEpoch));
        }
        entity.table = this;
        entity.tableIndex = entities.size();
        entities.add(entity);
        avatarCount += entity instanceof Avatar ? 1 : 0;
    }

    /** Reads what a tick touches of each entity. That memory is cold, and in this short loop the cache misses overlap. */
    public void prefetchEntities() {
        long checksum = 0;
        for (int index = 0; index < entities.size(); index++) {
            if (entities.get(index) instanceof Avatar avatar) {
                checksum += avatar.version
                        + avatar.lastInputSequence()
                        + avatar.getTrades().size();
            }
        }
        prefetchChecksum = checksum;
    }

    /** Removes the departed entities, and starts the next version of the others. */
    public void endTick() {
        for (Entity entity : changedEntities) {
            entity.endTick();
            if (entity.departure() != null) {
                remove(entity);
            }
        }
        changedEntities.clear();
    }

    /** Returns the partial hash that entries of format 2 carry. */
    public long computeFormat2Hash() {
        long hash = 0;
        for (Entity entity : entities) {
            hash = hash * 31 + entity.id;
            hash = hash * 31 + entity.version;
            hash = hash * 31 + (((long) entity.x << 32) | entity.y);
            hash = hash * 31 + Arrays.hashCode(entity.customState());
        }
        return hash;
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(entities.size());
        entities.forEach(entity -> entity.write(writer));
    }

    public void read(ByteReader reader) {
        entities.clear();
        entitiesById.clear();
        avatarCount = 0;
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            add(Entity.read(reader));
        }
    }

    void onChanged(Entity entity) {
        changedEntities.add(entity);
    }

    private void remove(Entity entity) {
        entitiesById.remove(entity.id);
        Entity last = entities.removeLast();
        if (last.id != entity.id) {
            last.tableIndex = entity.tableIndex;
            entities.set(last.tableIndex, last);
        }
        avatarCount -= entity instanceof Avatar ? 1 : 0;
    }
}
