package dev.throng.gateway.view;

import dev.throng.protocol.game.Limits;
import org.jspecify.annotations.Nullable;

/** The part of a view that every frame uses. A punctual frame touches no other object of the view, apart from its arrays of entries. */
final class ViewRecord {
    /** The view's index in the arrays of its thread. */
    final int index;

    final ViewOwner owner;
    private final long sessionStartMs;
    ViewState state = ViewState.OPENING;

    /** When the view last sent a frame or found its client unwritable. Any time since then is the gateway's own delay. */
    long servedMs;

    /** The client has the second-tier lists of the rounds up to this one. */
    long secondTierRound;

    /** While the thread's lateness slows the lists, the round in which it began or last sent one; otherwise 0. */
    long slowedRound;

    // The own avatar's latest version that was reported to the owner.
    long ownVersion;
    long ownPosition;
    long lastInputSequence;

    /** The regions from which the first tier's next versions come. */
    RegionSet regionSet = RegionSet.EMPTY;

    /** The commands that start the next frame. The view's lists already have their effect. */
    FrameBuffer.@Nullable Prefix prefix;

    // While the view is punctual: when a selection, summary or renewal is due, the first tier's entries, and a time as
    // of which all of
    // them were current.
    long maintenanceDueMs;
    long[] firstTierEntries = {};
    int firstTierSize;
    long freshMs;

    ViewRecord(int index, ViewOwner owner, long sessionStartMs, long nowMs) {
        this.index = index;
        this.owner = owner;
        this.sessionStartMs = sessionStartMs;
        servedMs = nowMs;
    }

    void transitionTo(ViewState next) {
        if (!state.canBecome(next)) {
            throw new IllegalStateException("state=%s of viewIndex=%d cannot become %s".formatted(state, index, next));
        }
        state = next;
    }

    /** A view whose thread has found no idle time for its maintenance within a tick is no longer punctual. */
    boolean isPunctual(long nowMs) {
        return state == ViewState.PUNCTUAL && !isMaintenanceDue(nowMs - Limits.TICK_MS);
    }

    boolean isMaintenanceDue(long nowMs) {
        return nowMs + SendScheduler.HALF_TICK_MS >= maintenanceDueMs;
    }

    void beginFrame(FrameBuffer frame, long nowMs) {
        frame.beginFrame(nowMs - sessionStartMs, prefix);
        prefix = null;
    }

    /** Notes that the view is served, and returns how many ticks have passed without a frame through the gateway's own delay. */
    long takeLateTickCount(long nowMs) {
        long lateTickCount = Math.max(0, (nowMs - servedMs) / Limits.TICK_MS - 1);
        servedMs = nowMs;
        return lateTickCount;
    }

    void reportOwnVersion(long version, long inputSequence, int regionId) {
        ownVersion = version;
        lastInputSequence = inputSequence;
        owner.onOwnVersion(inputSequence, regionId);
    }
}
