package dev.throng.protocol.node;

import dev.throng.protocol.game.EntityEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read-only view of an avatar or ground object, valid during the call that supplies it. */
public interface PublishedEntity {
    long id();

    /** Returns a small number that seldom changes and that few of the region's entities share, as the index of a cache. */
    default int getCacheIndex() {
        return 0;
    }

    /** Grows by 1 in each frame that lists the entity, which includes its arrival and its departure. */
    long version();

    long ownershipEpoch();

    /** Returns the {@code ownerNodeId} of the frame that listed this version. It is replicated state. */
    int ownerNodeId();

    int x();

    int y();

    int z();

    int heading();

    long lastInputSequence();

    long groupId();

    boolean performer();

    /** Returns the item of a ground object, or 0 for an avatar. */
    long itemId();

    byte[] customState();

    /** Returns the events of this version; usually empty. */
    List<EntityEvent> events();

    /** Returns the source of the handoff that this version completes (a home shard for a login), or null. */
    @Nullable
    FrameReference arrival();

    /**
     * Returns the target of the handoff that this version starts, or null. Its frame is a lower bound: the entity
     * arrives in a later one. The shard is a home shard for a logout, and 0 for an object that was picked up.
     */
    @Nullable
    FrameReference departure();
}
