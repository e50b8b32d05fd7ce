package dev.throng.world.region;

import dev.throng.world.entity.Entity;
import dev.throng.world.entity.GroundObject;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** An index of a region's ground objects by age. It is derived from the entities, and is not stored. */
final class ObjectExpiries {
    /** Bounds the work of one entry, as after a change to a shorter lifetime. */
    static final int MAX_EXPIRIES_PER_ENTRY = 400;

    private final TreeSet<GroundObject> objects =
            new TreeSet<>(Comparator.comparingLong(GroundObject::getDropTimeMs).thenComparingLong(GroundObject::id));

    void rebuildIndex(List<Entity> entities) {
        objects.clear();
        for (Entity entity : entities) {
            if (entity instanceof GroundObject object && object.getDropperId() != 0) {
                objects.add(object);
            }
        }
    }

    /** Adds an object that was dropped or has arrived at the region's time {@code nowMs}. It keeps its age. */
    void addObject(GroundObject object, long nowMs) {
        if (object.getDropperId() != 0) {
            object.shiftDropTime(nowMs);
            objects.add(object);
        }
    }

    /** Call it before the departed object is encoded. */
    void removeObject(GroundObject object, long nowMs) {
        if (objects.remove(object)) {
            object.shiftDropTime(-nowMs);
        }
    }

    /** Returns the oldest objects that were dropped at or before {@code maxDropTimeMs}, and have not departed in this entry. */
    List<GroundObject> listExpiredObjects(long maxDropTimeMs) {
        if (objects.isEmpty() || objects.first().getDropTimeMs() > maxDropTimeMs) {
            return List.of();
        }
        return objects.stream()
                .takeWhile(object -> object.getDropTimeMs() <= maxDropTimeMs)
                .filter(object -> !object.hasDeparted())
                .limit(MAX_EXPIRIES_PER_ENTRY)
                .toList();
    }
}
