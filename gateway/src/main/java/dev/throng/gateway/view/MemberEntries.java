package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.LogoutTable;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ChatNotice;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Enters the members of one view's group into its first tier, which no selection does. A chat is an event of one version, so a member
 * enters at the version before the oldest group chat that the client has missed, even if it has logged out since, and otherwise at its
 * latest version.
 */
final class MemberEntries {
    private static final long SEARCH_INTERVAL_MS = 200;

    /** A view is owed the chat from this long before it learns of its login, which the group can have known first. */
    private static final long MAX_ANSWER_DELAY_MS = 250;

    /** A home shard has this long to report the logout before a member's login. */
    private static final long LOGOUT_REPORT_DELAY_MS = 150;

    /** A former member that is not in the world is searched for this long, since its next session must not enter before its chat. */
    private static final long FORMER_MEMBER_TIMEOUT_MS = 10_000;

    /** Only after so long a wait for a member's region can its frames from the time of the wait have expired. */
    private static final long MIN_EXPIRY_WAIT_MS = 5_000;

    /** The notice of an older chat has arrived, unless a fault has delayed it. A late one causes a reset. */
    private static final long NOTICE_TIMEOUT_MS = 2 * ChatNotice.Key.INTERVAL_MS + ChatNotice.Key.DELAY_MS;

    /** The time before a resume in which an online member without an entry must have logged in or joined. */
    private static final long MAX_UNREAD_SESSION_MS = (long) StreamRequest.RETAINED_FRAME_COUNT * Limits.TICK_MS;

    /** What a member's session has before the lookback of a resume. */
    private enum EarlierChat {
        NONE,
        PENDING,
        POSSIBLE
    }

    private final ViewContext context;
    private final ViewLists lists;
    private final Interests interests;
    private final OwnHistory ownHistory;
    private final OwedChats owedChats;
    private final UnreadSessions unreadSessions;
    private final long openedMs;
    private final boolean resumed;

    /** The avatars that may be missing from the first tier, and when each last was a member or its frames were awaited. */
    private final Map<Long, Long> memberTimesMsById = new LinkedHashMap<>(0);

    /** By avatar, when its search started. */
    private final Map<Long, Long> startTimesMsById = new HashMap<>(0);

    /** By avatar, the last version of an entry that has left. The client would drop the chats of earlier ones. */
    private final Long2LongHashMap shownVersionsById = new Long2LongHashMap(0);

    /** By avatar, a version up to which no search has found an unsent chat. */
    private final Long2LongHashMap checkedVersionsById = new Long2LongHashMap(0);

    /** By avatar, when its home shard was first asked for the logout before a login. */
    private final Long2LongHashMap requestTimesMsById = new Long2LongHashMap(Mirror.NEVER_MS);

    /** The avatars that the latest search has neither entered, nor read and found to be offline. */
    private final LongHashSet unreadIds = new LongHashSet();

    /** The client of a view without a cursor is not owed earlier chats. */
    private final long sinceMs;

    private long firstSearchMs = Long.MAX_VALUE;
    private long dueMs;
    private boolean waiting;
    private boolean resetRequired;

    MemberEntries(
            ViewContext context,
            ViewLists lists,
            Interests interests,
            OwnHistory ownHistory,
            OwedChats owedChats,
            boolean resumed,
            long startMs,
            long nowMs) {
        this.context = context;
        this.lists = lists;
        this.interests = interests;
        this.ownHistory = ownHistory;
        this.owedChats = owedChats;
        unreadSessions = new UnreadSessions(context.mirror.logouts, owedChats, ownHistory, resumed);
        this.resumed = resumed;
        openedMs = nowMs;
        sinceMs = Math.max(startMs, nowMs - MAX_ANSWER_DELAY_MS);
    }

    /** Returns whether a chat that the client may be owed has expired, or the client has passed its version. */
    boolean isResetRequired() {
        return resetRequired;
    }

    /** Returns whether a member waits for frames. */
    boolean isWaiting() {
        return waiting;
    }

    /** Returns a copy of {@link #unreadIds}. */
    LongHashSet listUnreadIds() {
        var ids = new LongHashSet();
        ids.addAll(unreadIds);
        return ids;
    }

    /** Asks the home shards about the avatars that have not entered. No selection asks about a former member. */
    void requestHomeAnswers() {
        memberTimesMsById.keySet().forEach(avatarId -> context.demand.addAbsentAvatar(avatarId, false));
    }

    boolean isDue(long nowMs) {
        return waiting || interests.hasEntryCandidate() || (nowMs >= dueMs && !memberTimesMsById.isEmpty());
    }

    /** Returns whether a member has entered at an earlier version than its latest. */
    boolean enterMembers(long nowMs) {
        dueMs = nowMs + SEARCH_INTERVAL_MS - ClientView.HALF_TICK_MS;
        firstSearchMs = Math.min(firstSearchMs, nowMs);
        waiting = false;
        lists.hasSearchedSecondTierEntry = false;
        unreadIds.clear();
        interests.drainEntryCandidates((avatarId, sentVersion) -> {
            memberTimesMsById.put(avatarId, nowMs);
            startTimesMsById.putIfAbsent(avatarId, nowMs);
            if (sentVersion != 0) {
                checkedVersionsById.put(avatarId, sentVersion);
                shownVersionsById.put(avatarId, sentVersion);
                owedChats.onEntryEnded(avatarId, sentVersion);
            }
        });
        int firstNewIndex = lists.first.size;
        memberTimesMsById.entrySet().removeIf(entry -> {
            long avatarId = entry.getKey();
            boolean member = interests.members.contains(avatarId);
            if (member) {
                entry.setValue(nowMs);
            }
            // Read before the search, since the mirror can advance.
            boolean offline = !lists.first.containsEntity(avatarId) && isKnownOffline(avatarId);
            boolean earlierMemberWaiting = waiting;
            waiting = false;
            boolean settled = lists.first.containsEntity(avatarId) || tryEnter(avatarId, member, nowMs);
            boolean ended = settled || nowMs - entry.getValue() > FORMER_MEMBER_TIMEOUT_MS;
            if (waiting || (!ended && !offline)) {
                unreadIds.add(avatarId);
            }
            waiting |= earlierMemberWaiting;
            if (ended) {
                interests.endSearch(avatarId);
                startTimesMsById.remove(avatarId);
                unreadSessions.removeMember(avatarId);
            } else {
                long startMs = startTimesMsById.getOrDefault(avatarId, nowMs);
                unreadSessions.checkHomeAnswer(avatarId, member, checkedVersionsById.get(avatarId), startMs, nowMs);
            }
            return ended;
        });
        for (Long2LongHashMap valuesById : List.of(checkedVersionsById, shownVersionsById, requestTimesMsById)) {
            valuesById
                    .keySet()
                    .removeIf(avatarId ->
                            !memberTimesMsById.containsKey(avatarId) && !interests.isFormerMember(avatarId));
        }
        for (int index = firstNewIndex; index < lists.first.size; index++) {
            if (lists.first.hasFlag(index, FirstTierList.BEHIND)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the home shard has told this view that the avatar is offline, and its last logout is not on its way. */
    private boolean isKnownOffline(long avatarId) {
        LogoutTable.HomeAnswer answer = context.mirror.logouts.findHomeAnswer(avatarId);
        return answer != null
                && answer.receivedMs() >= openedMs
                && answer.offline()
                && !context.mirror.logouts.isAwaited(avatarId, answer.lastVersion());
    }

    /** Returns whether the avatar needs no further search. */
    private boolean tryEnter(long avatarId, boolean member, long nowMs) {
        EntitySnapshot latest = context.memberSnapshot;
        int handle = context.table.readEntity(avatarId, EntityTable.NO_HANDLE, latest);
        if (latest.status == EntityStatus.UNKNOWN) {
            context.demand.addAbsentAvatar(avatarId, false);
            return false;
        }
        long secondTierVersion = lists.findSecondTierVersion(latest, handle);
        long shownVersion = Math.max(shownVersionsById.get(avatarId), secondTierVersion);
        boolean noticed = owedChats.hasOpenNotice(avatarId);
        long owedChatTimeMs = noticed ? owedChats.findChatTimeMs(avatarId) : Long.MAX_VALUE;
        long firstUnreadVersion = owedChats.findFirstUnreadVersion(avatarId);
        long checkedVersion = Math.max(
                noticed ? shownVersion : checkedVersionsById.get(avatarId),
                Math.min(firstUnreadVersion, owedChats.findFirstVersion(avatarId)) - 1);
        long searchSinceMs =
                firstUnreadVersion != 0 ? Mirror.NEVER_MS : resumed ? ownHistory.getSessionStartMs() : sinceMs;
        var search = new MissedChatSearch(
                context,
                interests,
                latest,
                checkedVersion,
                secondTierVersion,
                Math.min(owedChatTimeMs, searchSinceMs),
                createNoticeFilter(latest, member));
        boolean needsOwnHistory = resumed
                && !ownHistory.isLoaded()
                && (firstUnreadVersion != 0
                        || search.hasUnlistedChat
                        || (search.entryState != null && search.chatTimeMs < openedMs));
        boolean formerMember = interests.isFormerMember(avatarId);
        boolean lastChatAwaited = interests.isLastChatAwaited(latest);
        if (lastChatAwaited) {
            context.demand.addRegion(latest.getNextShardId());
        }
        if (lastChatAwaited || (formerMember && search.pending)) {
            memberTimesMsById.replace(avatarId, nowMs);
        }
        if (search.pending
                || (noticed && owedChatTimeMs == Long.MAX_VALUE)
                || (needsOwnHistory && !ownHistory.tryLoad())
                || isLogoutReportDue(search, avatarId, nowMs)
                || (search.undatedVersion != 0 && isLogoutTimeAwaited(latest))) {
            waiting = true;
            if (shownVersion != 0) {
                shownVersionsById.put(avatarId, shownVersion);
            }
            lists.hasSearchedSecondTierEntry |= secondTierVersion != 0;
            return false;
        }
        if (needsOwnHistory) {
            return tryEnter(avatarId, member, nowMs);
        }
        long unreadVersion = search.expired && !latest.isInWorld() ? latest.version : search.missingLogoutVersion;
        if (unreadSessions.tryOpenNotice(avatarId, checkedVersionsById.get(avatarId), unreadVersion)) {
            waiting = true;
            return false;
        }
        EarlierChat earlierChat = resumed
                        && member
                        && latest.isInWorld()
                        && search.sessionPartlyRead
                        && !noticed
                        && firstUnreadVersion == 0
                        && startTimesMsById.getOrDefault(avatarId, nowMs) == firstSearchMs
                ? findEarlierChat(latest, checkedVersion, searchSinceMs)
                : EarlierChat.NONE;
        if (earlierChat == EarlierChat.PENDING) {
            waiting = true;
            return false;
        }
        EntityState entryState = search.entryState;
        // An entry would make the cursor claim versions that no search has read.
        boolean skipsVersions = member
                && search.expired
                && latest.isInWorld()
                && (firstUnreadVersion != 0
                        || nowMs - startTimesMsById.getOrDefault(avatarId, nowMs) > MIN_EXPIRY_WAIT_MS);
        if (skipsVersions
                || earlierChat == EarlierChat.POSSIBLE
                || mayOweUndatedChat(search, latest, searchSinceMs)
                || search.owedVersion <= shownVersion
                || (noticed && entryState == null)) {
            resetRequired = true;
        } else if (entryState != null) {
            context.snapshot.setState(entryState, EntityStatus.LIVE, 0);
            return lists.tryEnterMember(context.snapshot, handle, FirstTierList.BEHIND);
        } else if (latest.isInWorld()
                && (member
                        || interests.isGroupMember(latest.base) && interests.isVisible(latest.base, latest.position))) {
            if (context.regions.isFresh(latest, nowMs) && lists.tryEnterMember(latest, handle, 0)) {
                return true;
            }
            waiting = true;
            checkedVersionsById.put(avatarId, latest.version);
            return false;
        }
        checkedVersionsById.put(avatarId, latest.version);
        return !member && !lastChatAwaited && latest.isInWorld();
    }

    /**
     * Checks the versions before {@code searchSinceMs} of an online member that the cursor lacks. No earlier view has read them, and their
     * notices can be late or missing. Their chat is not sent, since the start of the membership has no exact time.
     */
    private EarlierChat findEarlierChat(EntitySnapshot latest, long checkedVersion, long searchSinceMs) {
        long minTimeMs = openedMs - MAX_UNREAD_SESSION_MS;
        OptionalLong startMs = ownHistory.findMembershipStartMs(latest.base.id, minTimeMs);
        if (startMs.isEmpty()) {
            return EarlierChat.PENDING;
        } else if (startMs.getAsLong() >= searchSinceMs) {
            return EarlierChat.NONE;
        } else if (!ownHistory.tryLoad() || lists.first.hasFlag(0, FirstTierList.UNVERIFIED)) {
            // The own versions after the cursor can have the chat's notice.
            return EarlierChat.PENDING;
        }
        HistoryReader history = context.history;
        HistoryReader.Result result = history.findVersionsSince(
                latest, latest.version - checkedVersion, Math.max(minTimeMs, startMs.getAsLong()));
        if (result == HistoryReader.Result.PENDING) {
            return EarlierChat.PENDING;
        }
        for (int age = 0; age < history.getFoundCount(); age++) {
            long timeMs = history.getTimeMs(age);
            if (timeMs < searchSinceMs
                    && timeMs >= startMs.getAsLong()
                    && VersionWriter.findChatGroupId(interests.chatFilter, history, age) != 0
                    && !interests.sentChats.containsVersion(latest.base.id, latest.version - age)) {
                return EarlierChat.POSSIBLE;
            }
        }
        boolean complete = result == HistoryReader.Result.DISCONTINUED
                || latest.version - history.getFoundCount() <= checkedVersion
                || startMs.getAsLong() != Mirror.NEVER_MS;
        return complete ? EarlierChat.NONE : EarlierChat.POSSIBLE;
    }

    /** Only a notice that has reached this session shows that a chat can follow the login. */
    private MissedChatSearch.NoticeFilter createNoticeFilter(EntitySnapshot speaker, boolean member) {
        long minVersion = owedChats.findFirstVersion(speaker.base.id);
        long datedSinceMs = ownHistory.isLoginUndated() ? openedMs : Mirror.NEVER_MS;
        if (!speaker.isInWorld()) {
            return new MissedChatSearch.NoticeFilter(minVersion, datedSinceMs, 0, Long.MAX_VALUE);
        }
        // An entry at the latest version would pass a chat whose notice is on its way.
        boolean mayEnter = member || interests.isVisible(speaker.base, speaker.position);
        long exemptSinceMs = mayEnter ? openedMs - NOTICE_TIMEOUT_MS : Long.MAX_VALUE;
        return ownHistory.isLoginUndated()
                ? new MissedChatSearch.NoticeFilter(minVersion, datedSinceMs, interests.getGroupId(), exemptSinceMs)
                : MissedChatSearch.NoticeFilter.NONE;
    }

    /** Asks for the report of an offline speaker's logout, until the home shard's answer has that version. */
    private boolean isLogoutTimeAwaited(EntitySnapshot speaker) {
        LogoutTable.HomeAnswer answer = context.mirror.logouts.findHomeAnswer(speaker.base.id);
        if (speaker.isInWorld() || (answer != null && answer.lastVersion() >= speaker.version)) {
            return false;
        }
        context.demand.addAbsentAvatar(speaker.base.id, false);
        return true;
    }

    /**
     * Returns whether the home shard's time of the speaker's logout allows the search's undated chat to lie within the client's
     * membership. That time is only a bound, so the chat is not sent.
     */
    private boolean mayOweUndatedChat(MissedChatSearch search, EntitySnapshot speaker, long searchSinceMs) {
        long latestTimeMs = context.mirror.logouts.findLogoutTimeMs(speaker.base.id, speaker.version)
                - (speaker.version - search.undatedVersion) * Limits.TICK_MS;
        return search.undatedVersion != 0 && latestTimeMs >= Math.max(searchSinceMs, interests.chatFilter.getSinceMs());
    }

    /** The previous session can be in a region that only the home shard knows. */
    private boolean isLogoutReportDue(MissedChatSearch search, long avatarId, long nowMs) {
        if (search.loginMs == Long.MAX_VALUE) {
            return false;
        }
        if (requestTimesMsById.get(avatarId) < search.loginMs) {
            requestTimesMsById.put(avatarId, Math.max(nowMs, search.loginMs));
            context.demand.addAbsentAvatar(avatarId, true);
        }
        return nowMs - requestTimesMsById.get(avatarId) < LOGOUT_REPORT_DELAY_MS;
    }
}
