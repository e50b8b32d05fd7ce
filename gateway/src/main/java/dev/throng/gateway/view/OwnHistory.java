package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.LogoutTable;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ChatNotice;
import dev.throng.protocol.node.MembershipChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a resumed view learns from its own avatar's versions before the resume, since a cursor has no times. */
final class OwnHistory {
    /** Covers an absence of 5 s and the attachment, and leaves time to send what was found before its frames expire. */
    static final long LOOKBACK_MS = 8_000;

    private final ViewContext context;
    private final Interests interests;
    private final long cursorVersion;
    private final long openedMs;

    /** The notices that the region's leader applied as a follower, with its times for them. */
    private final Map<ChatNotice, Long> followerTimesMsByNotice = new HashMap<>(0);

    /** The same replica's time for the login, if it applied that as a follower at the tick rate. */
    private long followerLoginMs = Long.MAX_VALUE;

    /** The epoch of the session that started at {@link #loginMs}. */
    private int sessionEpoch;

    private long cursorMs = Mirror.NEVER_MS;
    private boolean loaded;
    private long loginMs = Mirror.NEVER_MS;
    private boolean loginUndated;
    private boolean cursorRecent;
    private boolean homeAsked;

    OwnHistory(ViewContext context, Interests interests, long cursorVersion, long openedMs) {
        this.context = context;
        this.cursorVersion = cursorVersion;
        this.openedMs = openedMs;
        this.interests = interests;
    }

    /** Returns a time since which the own avatar's roster has not changed, as far as the mirror's frames show without a fetch. */
    long findRosterUnchangedSinceMs() {
        HistoryReader history = context.history;
        history.searchMirroredFrames(context.ownSnapshot, HistoryReader.MAX_VERSION_COUNT, openedMs - LOOKBACK_MS);
        for (int age = 0; age < history.getFoundCount(); age++) {
            if (hasEvent(history, age, EntityEvent.GroupChanged.class)
                    || hasEvent(history, age, EntityEvent.SessionStarted.class)) {
                return history.getTimeMs(age);
            }
        }
        return history.getSearchedSinceMs();
    }

    /** Returns false while frames are being fetched. The getters are valid once it has returned true. It replaces the found versions. */
    boolean tryLoad() {
        if (loaded) {
            return true;
        }
        HistoryReader history = context.history;
        EntitySnapshot own = context.ownSnapshot;
        HistoryReader.Result result = own.status != EntityStatus.UNKNOWN
                ? history.findVersionsSince(own, HistoryReader.MAX_VERSION_COUNT, openedMs - LOOKBACK_MS)
                : HistoryReader.Result.PENDING;
        if (result == HistoryReader.Result.PENDING) {
            return false;
        }
        loaded = true;
        loginUndated = result == HistoryReader.Result.EXPIRED;
        cursorRecent = own.version - history.getFoundCount() < cursorVersion;
        for (int age = 0; age < history.getFoundCount(); age++) {
            VersionRecord record = history.findRecord(age);
            if (record != null && own.version - age <= cursorVersion) {
                record.chatNotices.forEach(interests.sentChats::addPassedNotice);
            }
            long timeMs = history.getTimeMs(age);
            if (own.version - age == cursorVersion) {
                cursorMs = history.getEarliestTimeMs(age);
            }
            if (record != null && !history.isTimeExact(age)) {
                record.chatNotices.forEach(notice -> followerTimesMsByNotice.put(notice, timeMs));
            }
            boolean changesRoster = hasEvent(history, age, EntityEvent.GroupChanged.class);
            if (changesRoster && history.isTimeExact(age)) {
                interests.membership.setChangeTime(own.version - age, timeMs);
            } else if (changesRoster) {
                interests.membership.markUnknownBefore(timeMs);
            }
            if (hasEvent(history, age, EntityEvent.SessionStarted.class)) {
                sessionEpoch = readSessionEpoch(history, age);
                loginMs = history.getEarliestTimeMs(age);
                loginUndated = loginMs == Mirror.NEVER_MS;
                followerLoginMs = loginUndated || history.isTimeExact(age) ? Long.MAX_VALUE : timeMs;
                break;
            }
        }
        interests.chatFilter.extendMembership(findRosterUnchangedSinceMs());
        if (!loginUndated && !interests.membership.hasChanges()) {
            long unchangedSinceMs = openedMs - (long) MembershipChange.RETAINED_VERSION_COUNT * Limits.TICK_MS;
            interests.chatFilter.extendMembership(Math.max(loginMs, unchangedSinceMs));
        }
        return true;
    }

    /**
     * Returns the time of the latest own version since {@code sinceMs} that starts the session or can have added {@code memberId} to the
     * roster, or {@link Mirror#NEVER_MS}. It is empty while frames are being fetched. It replaces the found versions.
     */
    OptionalLong findMembershipStartMs(long memberId, long sinceMs) {
        HistoryReader history = context.history;
        HistoryReader.Result result =
                history.findVersionsSince(context.ownSnapshot, HistoryReader.MAX_VERSION_COUNT, sinceMs);
        boolean changed = interests.membership.hasChangeOf(memberId);
        for (int age = 0; age < history.getFoundCount(); age++) {
            if (hasEvent(history, age, EntityEvent.SessionStarted.class)
                    || (changed && hasEvent(history, age, EntityEvent.GroupChanged.class))) {
                return OptionalLong.of(history.getTimeMs(age));
            }
        }
        return result == HistoryReader.Result.PENDING ? OptionalLong.empty() : OptionalLong.of(Mirror.NEVER_MS);
    }

    /** Returns when the session started, or the start of the lookback if that is later. */
    long getSessionStartMs() {
        return Math.max(loginMs, openedMs - LOOKBACK_MS);
    }

    /** Returns when the session started, or {@link Mirror#NEVER_MS} if that precedes the lookback or its frame was replayed. */
    long getLoginMs() {
        return loginMs;
    }

    /** Returns whether the session can have started at any time of the lookback, because the region's leader has replayed or restored its frames. */
    boolean isLoginUndated() {
        return loginUndated;
    }

    /**
     * Returns whether the notice's chat can follow the login although {@link #getLoginMs} is later than the chat. A follower's lag
     * delays its times for the login and the notice alike, so their difference is right.
     */
    boolean mayFollowLogin(ChatNotice notice) {
        return followerTimesMsByNotice.getOrDefault(notice, Mirror.NEVER_MS) - ChatNotice.Key.DELAY_MS
                >= followerLoginMs;
    }

    /**
     * Returns {@link #getLoginMs}, or the home shard's time of the login if that is earlier than a follower's. If this session has
     * replaced an online one, the home shard's time is that of an earlier session, and is ignored.
     */
    long findEarliestLoginMs() {
        LogoutTable.HomeAnswer answer = findHomeAnswer();
        return answer == null || answer.loginSessionEpoch() < sessionEpoch
                ? loginMs
                : Math.min(loginMs, answer.loginMs());
    }

    /** Returns whether {@link #findEarliestLoginMs} is final. Otherwise it asks the home shard. */
    boolean tryConfirmLoginTime() {
        boolean confirmed = followerLoginMs == Long.MAX_VALUE || findHomeAnswer() != null;
        if (!confirmed) {
            context.demand.addAbsentAvatar(interests.getAvatarId(), !homeAsked);
            homeAsked = true;
        }
        return confirmed;
    }

    /** Returns null unless a follower has dated the login, and the home shard has answered since the view was opened. */
    private LogoutTable.@Nullable HomeAnswer findHomeAnswer() {
        LogoutTable.HomeAnswer answer = context.mirror.logouts.findHomeAnswer(interests.getAvatarId());
        return followerLoginMs != Long.MAX_VALUE && answer != null && answer.receivedMs() >= openedMs ? answer : null;
    }

    /** Returns the earliest time of the cursor's own version, or {@link Mirror#NEVER_MS} if that precedes the lookback or was replayed. */
    long getCursorMs() {
        return cursorMs;
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Returns whether the cursor's own version is within the lookback, which proves that the client was away for less. */
    boolean isCursorRecent() {
        return cursorRecent;
    }

    /** Returns the epoch of the last session that starts in a found version, which must have one. */
    private static int readSessionEpoch(HistoryReader history, int age) {
        return Objects.requireNonNull(history.findRecord(age))
                .readEvents(EntityEvent.SessionStarted.class)
                .getLast()
                .sessionEpoch();
    }

    static boolean hasEvent(HistoryReader history, int age, Class<? extends EntityEvent> type) {
        VersionRecord record = history.findRecord(age);
        return record != null && !record.readEvents(type).isEmpty();
    }
}
