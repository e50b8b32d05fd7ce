package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.EntityEvent;

/** What a resumed view learns from its own avatar's versions before the resume, since a cursor has no times. */
final class OwnHistory {
    /** Covers an absence of 5 s and the attachment, and leaves time to send what was found before its frames expire. */
    private static final long LOOKBACK_MS = 8_000;

    private final ViewContext context;
    private final MembershipHistory membership;
    private final long cursorVersion;
    private final long openedMs;
    private boolean loaded;
    private boolean cursorRecent;

    OwnHistory(ViewContext context, MembershipHistory membership, long cursorVersion, long openedMs) {
        this.context = context;
        this.membership = membership;
        this.cursorVersion = cursorVersion;
        this.openedMs = openedMs;
    }

    /** Dates the membership changes, or returns false while frames are being fetched. It replaces the found versions. */
    boolean tryLoad() {
        HistoryReader history = context.history;
        EntitySnapshot own = context.ownSnapshot;
        if (loaded
                || own.status == EntityStatus.UNKNOWN
                || history.findVersionsSince(own, HistoryReader.MAX_VERSION_COUNT, openedMs - LOOKBACK_MS)
                        == HistoryReader.Result.PENDING) {
            return loaded;
        }
        loaded = true;
        cursorRecent = own.version - history.getFoundCount() < cursorVersion;
        for (int age = 0; age < history.getFoundCount(); age++) {
            VersionRecord record = history.findRecord(age);
            if (record != null
                    && history.isTimeExact(age)
                    && !record.readEvents(EntityEvent.GroupChanged.class).isEmpty()) {
                membership.setChangeTime(own.version - age, history.getTimeMs(age));
            }
        }
        return true;
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Returns whether the cursor's own version is within the lookback, which proves that the client was away for less. */
    boolean isCursorRecent() {
        return cursorRecent;
    }
}
