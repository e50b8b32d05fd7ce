package dev.throng.gateway.view;

import java.util.ArrayList;
import java.util.BitSet;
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
    private final BitSet indexedSlots = new BitSet();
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
        indexedSlots.clear();
        SlotTable table = mirror.table;
        for (int slot = 0; slot < mirror.getSlotCount(); slot++) {
            if (table.sources[slot].active || isUntrackedCandidate(slot)) {
                indexedSlots.set(slot);
                (table.isAvatar(slot) ? avatars : objects).addPoint(slot, table.getX(slot), table.getY(slot));
                if (table.isPerformer(slot)) {
                    performers.add(mirror.getEntity(slot));
                }
            }
        }
        avatars.sortPoints();
        objects.sortPoints();
    }

    boolean containsSlot(int slot) {
        return indexedSlots.get(slot);
    }

    private boolean isUntrackedCandidate(int slot) {
        MirrorEntity entity = mirror.findEntityInSlot(slot);
        return entity != null
                && entity.isVisible()
                && (mirror.isReferenced(entity) || mirror.getUntrackedDurationMs(entity) < UNTRACKED_TIMEOUT_MS);
    }
}
