package dev.throng.client;

import dev.throng.protocol.client.CrowdSummary;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.UpdateBatch;
import dev.throng.protocol.client.ViewListener;
import dev.throng.protocol.game.EntityEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes a view on to the application, after it has shown the own avatar's versions to the session. */
final class ViewTap implements ViewListener {
    /** Follows the own avatar. */
    interface Owner {
        /** Comes before the application learns the version, and may {@link #mute} the tap. */
        void onOwnVersion(EntityView avatar, List<EntityEvent> events);

        void onAcknowledged(long lastInputSequence);

        void onActionResult(EntityEvent.ActionResult result);
    }

    private static final ViewListener MUTED = new ViewListener() {};

    private final long ownAvatarId;
    private final Owner owner;
    private ViewListener listener;
    private @Nullable UpdateBatch latestBatch;
    private List<EntityEvent> ownEvents = List.of();

    ViewTap(long ownAvatarId, Owner owner, ViewListener listener) {
        this.ownAvatarId = ownAvatarId;
        this.owner = owner;
        this.listener = listener;
    }

    /** Withholds the rest of the view, since a session can end in the middle of a frame. */
    void mute() {
        listener = MUTED;
        if (latestBatch != null) {
            latestBatch.discardUpdates();
        }
    }

    @Override
    public void onEnter(EntityView entity) {
        if (entity.id() == ownAvatarId) {
            owner.onOwnVersion(entity, List.of());
        }
        listener.onEnter(entity);
    }

    @Override
    public void onUpdate(EntityView entity, List<EntityEvent> events) {
        if (entity.id() == ownAvatarId) {
            ownEvents = events.isEmpty() ? List.of() : List.copyOf(events);
            owner.onOwnVersion(entity, events);
        }
        listener.onUpdate(entity, events);
    }

    @Override
    public void onUpdates(UpdateBatch updates) {
        latestBatch = updates;
        listener.onUpdates(updates);
    }

    @Override
    public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
        owner.onAcknowledged(lastInputSequence);
        listener.onAcknowledged(ownAvatar, lastInputSequence);
        List<EntityEvent> events = ownEvents;
        ownEvents = List.of();
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index) instanceof EntityEvent.ActionResult result) {
                owner.onActionResult(result);
            }
        }
    }

    @Override
    public void onTierChange(EntityView entity) {
        listener.onTierChange(entity);
    }

    @Override
    public void onStaleChange(EntityView entity) {
        listener.onStaleChange(entity);
    }

    @Override
    public void onLeave(EntityView entity) {
        listener.onLeave(entity);
    }

    @Override
    public void onCrowdSummary(CrowdSummary summary) {
        listener.onCrowdSummary(summary);
    }

    @Override
    public int[] allocateCrowdCounts(int length) {
        return listener.allocateCrowdCounts(length);
    }

    @Override
    public boolean observesOtherEntities() {
        return listener.observesOtherEntities();
    }

    @Override
    public void onViewReset() {
        listener.onViewReset();
    }

    @Override
    public void onFrameEnd() {
        listener.onFrameEnd();
    }
}
