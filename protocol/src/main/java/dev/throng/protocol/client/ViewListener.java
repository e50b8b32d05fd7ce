package dev.throng.protocol.client;

import dev.throng.protocol.game.EntityEvent;
import java.util.List;

/** Receives a client's view, on the client's thread. */
public interface ViewListener {
    default void onEnter(EntityView entity) {}

    /** Reports a newer version: in the first tier, exactly the next one. The own avatar is reported too.
     *
     * @param entity valid only during the call, since one object stands for each entity of a frame in turn. It has the attachment of the object that {@link #onEnter} passed, and equals it.
     */
    default void onUpdate(EntityView entity, List<EntityEvent> events) {}

    /**
     * Reports several updates that have no events and exclude the own avatar. By default it passes each to {@link
     * #onUpdate}; override it to save that call per entity. {@code updates} is valid only during the call.
     */
    default void onUpdates(UpdateBatch updates) {
        while (updates.moveToNext()) {
            onUpdate(updates, List.of());
        }
    }

    /**
     * With false, the view may omit the updates and stale changes of all entities but the own avatar, which saves their calls. It still
     * applies them. It asks once, before the first frame.
     */
    default boolean observesOtherEntities() {
        return true;
    }

    /** Reports, directly after the own avatar's entry or update, the last input that this version includes. As in {@link #onUpdate}, {@code ownAvatar} is valid only during the call. */
    default void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {}

    /** Reports a new tier. A promotion may skip versions; the first tier's order starts at the entity's version. */
    default void onTierChange(EntityView entity) {}

    default void onStaleChange(EntityView entity) {}

    default void onLeave(EntityView entity) {}

    default void onCrowdSummary(CrowdSummary summary) {}

    /** Returns {@code length} zeros for the next crowd summary. A listener that keeps only the latest summary may reuse its array. */
    default int[] allocateCrowdCounts(int length) {
        return new int[length];
    }

    /** Reports that versions were lost: every entity is gone, without {@link #onLeave}, and the view starts again. */
    default void onViewReset() {}

    /** Reports the end of one frame from the gateway. */
    default void onFrameEnd() {}
}
