package dev.throng.gateway.view;

import dev.throng.protocol.game.Ids;
import java.util.ArrayList;
import java.util.List;

/** A recent copy of the mirror's positions, which all views share for selection. It is rebuilt on demand. */
final class SpatialIndex {
    private static final long MAX_AGE_MS = 100;
    private static final long EXPEDITED_MAX_AGE_MS = 20;
    /** An entity in handoff, or whose subscription restarts, stays a candidate for this long. */
    private static final long UNTRACKED_TIMEOUT_MS = 500;

    final PointRows avatars = new PointRows();
    final PointRows objects = new PointRows();
    final List<MirrorEntity> performers = new ArrayList<>();

    private final Mirror mirror;
    private long builtMs = Source.NEVER_MS;
    private long maxAgeMs = MAX_AGE_MS;
    private long keyframeTimeMs = Source.NEVER_MS;

    SpatialIndex(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Requires a rebuild before the next use, because an indexed slot may be reused. */
    void invalidate() {
        builtMs = Source.NEVER_MS;
    }

    /** Brings the next rebuild forward, because keyframes arrived. */
    void expedite(long nowMs) {
        maxAgeMs = EXPEDITED_MAX_AGE_MS;
        keyframeTimeMs = nowMs;
    }

    /** Returns whether keyframes arrived that an index built at {@code indexTimeMs} may lack. */
    boolean hasKeyframesSince(long indexTimeMs) {
        return keyframeTimeMs >= indexTimeMs;
    }

    long getBuiltMs() {
        return builtMs;
    }

    void refresh(long nowMs) {
        if (nowMs - builtMs < maxAgeMs) {
            return;
        }
        builtMs = nowMs;
        maxAgeMs = MAX_AGE_MS;
        avatars.clear();
        objects.clear();
        performers.clear();
        mirror.forEachEntity(entity -> {
            entity.indexed = entity.isVisible()
                    && (entity.isTracked()
                            || entity.referenceCount > 0
                            || nowMs - entity.untrackedSinceMs < UNTRACKED_TIMEOUT_MS);
            if (entity.indexed) {
                (Ids.isAvatar(entity.getId()) ? avatars : objects).addPoint(entity.slot, entity.head.x, entity.head.y);
                if (entity.head.performer) {
                    performers.add(entity);
                }
            }
        });
        avatars.sortPoints();
        objects.sortPoints();
    }
}
