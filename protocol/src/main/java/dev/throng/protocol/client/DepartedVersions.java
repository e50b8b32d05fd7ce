package dev.throng.protocol.client;

import org.agrona.collections.Long2LongHashMap;

/**
 * The last versions of the entities that left a view most recently. A gateway whose copy of such an entity is behind can
 * enter it again, and the application must not see it go back.
 */
final class DepartedVersions {
    /** More than a full view, which a teleport replaces at once. Between one and two generations are retained. */
    static final int GENERATION_SIZE = 1_300;

    private Long2LongHashMap current = new Long2LongHashMap(0);
    private Long2LongHashMap previous = new Long2LongHashMap(0);

    void putVersion(long entityId, long version) {
        if (current.size() == GENERATION_SIZE) {
            previous = current;
            current = new Long2LongHashMap(0);
        }
        current.put(entityId, version);
    }

    /** Returns the version at which the entity last left, or 0. */
    long getVersion(long entityId) {
        long version = current.get(entityId);
        return version != 0 ? version : previous.get(entityId);
    }
}
