package dev.throng.world.migration;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A region's entities in the order that formats 2 to 5 gave them, which decides the order of their messages. */
final class LegacyEntityTable {
    private final List<LegacyEntity> entities = new ArrayList<>();
    private final Map<Long, Integer> indexById = new HashMap<>();
    private final Set<LegacyEntity> changedEntities = new LinkedHashSet<>();

    List<LegacyEntity> getAll() {
        return entities;
    }

    /** Returns the entity, unless it is absent or has departed in this entry. */
    @Nullable
    LegacyEntity find(long entityId) {
        Integer index = indexById.get(entityId);
        return index == null || entities.get(index).hasDeparted() ? null : entities.get(index);
    }

    @Nullable
    LegacyAvatar findAvatar(long avatarId) {
        return find(avatarId) instanceof LegacyAvatar avatar ? avatar : null;
    }

    void forEachAvatar(Consumer<LegacyAvatar> action) {
        for (LegacyEntity entity : entities) {
            if (entity instanceof LegacyAvatar avatar) {
                action.accept(avatar);
            }
        }
    }

    void add(LegacyEntity entity) {
        if (indexById.putIfAbsent(entity.id, entities.size()) != null) {
            throw new IllegalStateException("entityId=%d is already owned".formatted(entity.id));
        }
        entities.add(entity);
        entity.table = this;
    }

    /** Returns whether this is the entity's first change in the current entry. */
    boolean addChanged(LegacyEntity entity) {
        return changedEntities.add(entity);
    }

    /** Ends an entry of {@code ownerNodeId}. Removes the departed entities, and returns them in the order of their first change. */
    List<LegacyEntity> finishEntry(int ownerNodeId) {
        changedEntities.forEach(entity -> entity.ownerNodeId = ownerNodeId);
        List<LegacyEntity> departed =
                changedEntities.stream().filter(LegacyEntity::hasDeparted).toList();
        changedEntities.clear();
        for (LegacyEntity entity : departed) {
            int index = Objects.requireNonNull(indexById.remove(entity.id));
            LegacyEntity last = entities.removeLast();
            if (last.id != entity.id) {
                entities.set(index, last);
                indexById.put(last.id, index);
            }
        }
        return departed;
    }
}
