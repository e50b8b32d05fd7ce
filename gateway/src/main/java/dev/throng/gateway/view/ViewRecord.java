package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityTable;
import dev.throng.protocol.game.Limits;

/** The part of a view that every frame uses. A punctual frame touches no other object of the view, apart from its arrays of entries. */
final class ViewRecord {
    /** The view's index in the arrays of its thread. */
    final int index;

    final ViewOwner owner;
    final long sessionStartMs;
    ViewState state = ViewState.OPENING;

    /** When the view last sent a frame or found its client unwritable. Any time since then is the gateway's own delay. */
    long servedMs;

    /** The client has the second-tier lists of the rounds up to this one. */
    long secondTierRound;

    // The own avatar's latest version that was reported to the owner.
    int ownHandle = EntityTable.NO_HANDLE;
    int ownRegionId;
    long ownVersion;
    long ownPosition;
    long lastInputSequence;

    /** The regions from which the first tier's next versions come. */
    RegionSet regionSet = RegionSet.EMPTY;

    // While the view is punctual: until when, the first tier's entries, and a time as of which all of them were
    // current.
    long punctualUntilMs;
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

    boolean isPunctual(long nowMs) {
        return state == ViewState.PUNCTUAL && nowMs < punctualUntilMs;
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
