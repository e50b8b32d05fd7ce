package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ChatNotice;
import dev.throng.protocol.node.ChatNotice.Status;
import dev.throng.protocol.node.TrackedChatNotices;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ChatNotice}s in one view's own versions whose chats it has not sent. A cursor always leads the next view to them: it has
 * the speaker's entry before the chat, or the own entry before the notice, or else the own avatar stores the notice as deferred.
 * A chat that cannot be sent causes a reset.
 */
final class OwedChats {
    private static final long RETENTION_MS = (long) StreamRequest.RETAINED_FRAME_COUNT * Limits.TICK_MS;

    /** Covers a new subscription and a fetch. */
    private static final long DEFERRAL_DELAY_MS = 100;

    /** Covers the waits of {@link MemberEntries} once a chat has been found. */
    private static final long ENTRY_TIMEOUT_MS = 300;

    private static final long NO_VERSION = Long.MAX_VALUE;

    private static final class OpenNotice {
        /** It has the status {@code NEW}. */
        final ChatNotice notice;

        final long readMs;

        /** The own version that must wait for the chat, or {@link #NO_VERSION}. */
        long ownVersion;

        boolean deferred;

        /** Whether an unbounded notice is to be closed. */
        boolean obsolete;

        /** Earlier chats are not owed. */
        long sinceMs = Mirror.NEVER_MS;

        /** The time of its oldest unsent chat, once a search has found that. */
        long chatTimeMs = Long.MAX_VALUE;

        /** If the speaker's entry must end before the chat, its last version, and otherwise 0. */
        long entryEndVersion;

        /** Whether only the speaker's roster had the client as a member. No later search may then take the chat for a missed one. */
        boolean outsideMembership;

        /** Whether its first version is only a bound, so that a search may end at a login. */
        boolean startUnknown;

        OpenNotice(ChatNotice notice, long ownVersion, long readMs) {
            this.notice = notice;
            this.ownVersion = ownVersion;
            this.readMs = readMs;
        }
    }

    private final ViewContext context;
    private final FirstTierList firstTier;
    private final Interests interests;
    private final OwnHistory ownHistory;
    private final boolean resumed;
    private final long openedMs;

    private final ChatNoticeRequests requests;
    private final long attachedVersion;

    private final List<OpenNotice> openNotices = new ArrayList<>(0);

    private final long cursorOwnVersion;

    /** Whether the previous view may have passed an open notice that this one has yet to read. */
    private boolean passedNoticesUnread;

    private long readOwnVersion;
    private boolean resetRequired;

    OwedChats(
            ViewContext context,
            FirstTierList firstTier,
            Interests interests,
            OwnHistory ownHistory,
            WorldNotice.Attached attached,
            List<ViewCursor.Entry> cursor,
            long nowMs) {
        this.context = context;
        this.firstTier = firstTier;
        this.interests = interests;
        this.ownHistory = ownHistory;
        resumed = !cursor.isEmpty();
        cursorOwnVersion = resumed ? cursor.getFirst().version() : 0;
        passedNoticesUnread = cursor.stream()
                .skip(1)
                .filter(ViewCursor.Entry::stale)
                .map(ViewCursor.Entry::entityId)
                .anyMatch(entityId -> interests.members.contains(entityId) || interests.isFormerMember(entityId));
        openedMs = nowMs;
        requests = new ChatNoticeRequests(context, attached.sessionEpoch());
        attachedVersion = attached.state().version();
        if (resumed) {
            interests.sentChats.addTrackedNotices(attached.chatNotices(), cursorOwnVersion);
        }
        for (TrackedChatNotices.Entry entry : attached.chatNotices().entries()) {
            ChatNotice notice = entry.notice().withStatus(Status.NEW);
            if (entry.notice().status() == Status.DEFERRED && resumed) {
                openDeferredNotice(notice);
            } else if (entry.notice().status() == Status.DEFERRED) {
                requests.requestStatus(notice, Status.CLOSED);
            }
        }
    }

    /** Opens a notice for versions of a member's sessions that no search has read. */
    void openUnreadVersions(long speakerId, long firstVersion, long lastVersion) {
        // A search through this many versions ends as expired, like any longer one.
        long minVersion =
                lastVersion == ChatNotice.UNBOUNDED_VERSION ? 0 : lastVersion - StreamRequest.RETAINED_FRAME_COUNT;
        var notice = new ChatNotice(speakerId, Math.max(firstVersion, minVersion), lastVersion, ChatNotice.NO_FRAME);
        if (findOpenNotice(notice) == null) {
            var open = new OpenNotice(notice, NO_VERSION, context.mirror.getNowMs());
            open.sinceMs = findFirstUnreadVersion(speakerId) == 0 ? ownHistory.getSessionStartMs() : Mirror.NEVER_MS;
            openNotices.add(open);
        }
    }

    /** Opens a notice for the chats since {@code sinceMs} of an ended session whose first version is unknown. */
    void openUnreadSession(long speakerId, long lastVersion, long sinceMs) {
        long firstVersion = Math.max(1, lastVersion - StreamRequest.RETAINED_FRAME_COUNT);
        var notice = new ChatNotice(speakerId, firstVersion, lastVersion, ChatNotice.NO_FRAME);
        var open = new OpenNotice(notice, NO_VERSION, context.mirror.getNowMs());
        open.sinceMs = sinceMs;
        open.startUnknown = true;
        openNotices.add(open);
    }

    /** Returns the first version of the speaker's unbounded notices, or 0. */
    long findFirstUnreadVersion(long speakerId) {
        return openNotices.isEmpty()
                ? 0
                : streamUnboundedNotices(speakerId)
                        .mapToLong(open -> open.notice.firstVersion())
                        .min()
                        .orElse(0);
    }

    void closeUnboundedNotices(long speakerId) {
        if (!openNotices.isEmpty()) {
            streamUnboundedNotices(speakerId).forEach(open -> open.obsolete = true);
        }
    }

    private Stream<OpenNotice> streamUnboundedNotices(long speakerId) {
        return openNotices.stream()
                .filter(open -> open.notice.speakerId() == speakerId && open.notice.isUnbounded() && !open.obsolete);
    }

    private Stream<OpenNotice> streamBoundedNotices(long speakerId) {
        return openNotices.stream().filter(open -> open.notice.speakerId() == speakerId && !open.notice.isUnbounded());
    }

    /** A cursor no longer shows that the client has had the speaker's chats, so the own avatar stores that until their notices are passed. */
    void onEntryEnded(long speakerId, long endVersion) {
        ChatNotice notice = interests.sentChats.createNoticeOfSentChats(speakerId, endVersion);
        if (notice != null && !hasOpenNotice(speakerId)) {
            requests.requestStatus(notice, Status.SENT);
        }
    }

    void sendDueRequest(long nowMs) {
        requests.sendDueRequest(nowMs);
    }

    /** Call it once members have entered. A frame must not be sent if its cursor would not lead to an unsent chat. */
    boolean isResetRequired() {
        return resetRequired
                || (!openNotices.isEmpty()
                        && openNotices.stream()
                                .anyMatch(
                                        open -> isPassed(open) && !firstTier.containsEntity(open.notice.speakerId())));
    }

    boolean hasUnreadPassedNotices() {
        return passedNoticesUnread;
    }

    /** Opens the notices up to the cursor's own version whose speaker the cursor has before the chat. It replaces the found versions. */
    void readPassedNotices(long nowMs) {
        EntitySnapshot own = context.ownSnapshot;
        if (!passedNoticesUnread
                || context.history.findVersionsSince(own, HistoryReader.MAX_VERSION_COUNT, openedMs - RETENTION_MS)
                        == HistoryReader.Result.PENDING) {
            return;
        }
        passedNoticesUnread = false;
        for (int age = 0; age < context.history.getFoundCount(); age++) {
            for (ChatNotice notice : listNotices(age)) {
                if (own.version - age <= cursorOwnVersion
                        && notice.status() == Status.NEW
                        && interests.sentChats.isCursorBehind(notice)
                        && findOpenNotice(notice) == null) {
                    openNotices.addFirst(new OpenNotice(notice, own.version - age, nowMs));
                }
            }
        }
    }

    private List<ChatNotice> listNotices(int age) {
        VersionRecord record = context.history.findRecord(age);
        return record == null ? List.of() : record.chatNotices;
    }

    /** Reads the {@code gap} found versions of the own avatar, which end with {@code latestVersion}, and returns how many may be sent. */
    int countSendableVersions(long latestVersion, int gap) {
        for (int age = (int) Math.min(gap, latestVersion - readOwnVersion) - 1; age >= 0; age--) {
            readOwnVersion = latestVersion - age;
            listNotices(age).forEach(notice -> readNotice(notice.withStatus(Status.NEW), notice.status()));
        }
        long heldVersion = findHeldVersion();
        return heldVersion > latestVersion ? gap : Math.clamp(gap - (latestVersion - heldVersion + 1), 0, gap);
    }

    /**
     * Reads a notice of {@link #readOwnVersion}. Another view can have closed it for a frame that the client never got, so such a closing
     * counts like a new notice. The attachment already has the effect of the changes up to {@link #attachedVersion}.
     */
    private void readNotice(ChatNotice notice, Status status) {
        OpenNotice open = findOpenNotice(notice);
        boolean followsAttachment = readOwnVersion > attachedVersion;
        boolean requested = followsAttachment && requests.confirmStatus(notice, status);
        if (status == Status.DEFERRED) {
            if (followsAttachment) {
                onDeferred(notice, open);
            }
        } else if (open != null) {
            if (status != Status.NEW && (followsAttachment || !open.deferred)) {
                open.deferred = false;
                open.ownVersion = Math.min(open.ownVersion, readOwnVersion);
            }
        } else if (!requested && !isSent(notice)) {
            openNotices.add(new OpenNotice(notice, readOwnVersion, context.mirror.getNowMs()));
        } else if (status == Status.NEW) {
            forgetSentVersions(notice);
        }
    }

    /** An earlier view's request can be late. This view has then read the notice itself, unless that view created it. */
    private void onDeferred(ChatNotice notice, @Nullable OpenNotice open) {
        if (open != null) {
            open.deferred = true;
            open.ownVersion = NO_VERSION;
        } else if (notice.hasFrame() || requests.isPending(notice)) {
            requests.requestStatus(notice, Status.CLOSED);
        } else {
            openDeferredNotice(notice);
        }
    }

    private void openDeferredNotice(ChatNotice notice) {
        openNotices.add(new OpenNotice(notice, NO_VERSION, context.mirror.getNowMs()));
        openNotices.getLast().deferred = true;
    }

    private @Nullable OpenNotice findOpenNotice(ChatNotice notice) {
        return openNotices.stream()
                .filter(open -> open.notice.equals(notice))
                .findFirst()
                .orElse(null);
    }

    /** Only a region's notices do not overlap, so the versions stay while a view's notice of that speaker is open. */
    private void forgetSentVersions(ChatNotice notice) {
        if (!notice.hasFrame()) {
            return;
        }
        if (openNotices.stream()
                .anyMatch(open -> !open.notice.hasFrame() && open.notice.speakerId() == notice.speakerId())) {
            interests.sentChats.addVersions(notice);
        } else {
            interests.sentChats.removeVersions(notice);
        }
    }

    /** Returns the oldest own version that must wait for a chat, or {@link #NO_VERSION}. */
    private long findHeldVersion() {
        long heldVersion = NO_VERSION;
        for (OpenNotice open : openNotices) {
            if (needsDeferral(open)) {
                heldVersion = Math.min(heldVersion, open.ownVersion);
            }
        }
        return heldVersion;
    }

    private boolean needsDeferral(OpenNotice open) {
        return !open.deferred && !isPassed(open) && !isMemberStaleBeforeChat(open.notice);
    }

    /** A deferred notice stays open for a cursor until its closing is committed, so a view first tries to send the chat at once. */
    private boolean isDeferralDue(OpenNotice open, long nowMs) {
        if (open.ownVersion != NO_VERSION && open.chatTimeMs != Long.MAX_VALUE) {
            return nowMs - open.readMs >= ENTRY_TIMEOUT_MS;
        }
        long awaitedSinceMs = open.readMs;
        if (open.notice.hasFrame()) {
            long freshMs = context.regions.getRegion(open.notice.lastFrame().shardId()).freshMs;
            awaitedSinceMs = Math.min(open.readMs, Math.max(freshMs, openedMs));
        }
        return open.ownVersion == NO_VERSION || nowMs - awaitedSinceMs >= DEFERRAL_DELAY_MS;
    }

    /** Returns whether only the speaker's entry leads a cursor to the chat. */
    private boolean isPassed(OpenNotice open) {
        return open.ownVersion != NO_VERSION && firstTier.getSentVersion(0) - (int) open.ownVersion >= 0;
    }

    /** Returns whether the speaker's entry waits for a silent region. Its mark makes the next view read the passed notices. */
    private boolean isMemberStaleBeforeChat(ChatNotice notice) {
        int index = firstTier.findEntityIndex(notice.speakerId());
        return isEntryBehind(notice)
                && firstTier.hasFlag(index, FirstTierList.MARKED)
                && (interests.members.contains(notice.speakerId()) || interests.isFormerMember(notice.speakerId()))
                && context.mirror.getNowMs()
                                - Math.max(openedMs, context.regions.getRegion(firstTier.getRegionId(index)).freshMs)
                        >= ObservedRegion.STALENESS_TIMEOUT_MS;
    }

    /**
     * Returns whether the speaker's entry must not end at {@code endVersion} yet. It alone leads a cursor to the chat of a passed
     * notice, so it stays until that chat has been found and the speaker can enter again in the same frame.
     */
    boolean tryDeferEntryEnd(long speakerId, long endVersion) {
        for (OpenNotice open : openNotices) {
            if (open.notice.speakerId() == speakerId && open.notice.lastVersion() > endVersion && isPassed(open)) {
                boolean found = open.entryEndVersion == endVersion && open.chatTimeMs != Long.MAX_VALUE;
                open.entryEndVersion = found ? 0 : endVersion;
                return !found;
            }
        }
        return false;
    }

    /** Returns whether the speaker's entry alone leads a cursor to a chat. It may be removed once the requested deferrals are committed. */
    boolean tryDeferPassedNotices(long speakerId) {
        List<OpenNotice> passedNotices =
                streamBoundedNotices(speakerId).filter(this::isPassed).toList();
        passedNotices.forEach(open -> requests.requestStatus(open.notice, Status.DEFERRED));
        return !passedNotices.isEmpty();
    }

    /** Adds the handles of the former members whose entries must stay until {@link #tryDeferPassedNotices} has taken effect. */
    void retainFormerMembers(IntArrayList requiredHandles) {
        for (OpenNotice open : openNotices) {
            long speakerId = open.notice.speakerId();
            int index = interests.members.contains(speakerId) ? -1 : firstTier.findEntityIndex(speakerId);
            if (index >= 0 && firstTier.getHandle(index) != EntityTable.NO_HANDLE && tryDeferPassedNotices(speakerId)) {
                requiredHandles.addInt(firstTier.getHandle(index));
            }
        }
    }

    /** Returns whether a notice of any speaker may name an unsent chat, even if no own version waits for it. */
    boolean hasOpenNotice() {
        return passedNoticesUnread || openNotices.stream().anyMatch(open -> !open.notice.isUnbounded());
    }

    boolean hasOpenNotice(long speakerId) {
        return !openNotices.isEmpty()
                && streamBoundedNotices(speakerId).findAny().isPresent();
    }

    /** Returns the time of the chat for which the speaker's oldest open notice waits, or {@link Long#MAX_VALUE} if none has been found. */
    long findChatTimeMs(long speakerId) {
        return streamBoundedNotices(speakerId)
                .min(Comparator.comparingLong(open -> open.notice.firstVersion()))
                .map(open -> open.chatTimeMs)
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the first version of the speaker's open notices, or {@link Long#MAX_VALUE}. */
    long findFirstVersion(long speakerId) {
        return streamBoundedNotices(speakerId)
                .mapToLong(open -> open.notice.firstVersion())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Closes the notices that need nothing more, and returns whether that lets the own entry continue. */
    boolean checkNotices(long nowMs) {
        if (openNotices.isEmpty()) {
            return false;
        }
        long heldVersion = findHeldVersion();
        List<OpenNotice> closedNotices = new ArrayList<>();
        for (OpenNotice open : openNotices) {
            boolean closed = open.notice.isUnbounded()
                    ? open.obsolete || firstTier.containsEntity(open.notice.speakerId())
                    : isSent(open.notice)
                            || ((open.entryEndVersion != 0 || !isEntryBehind(open.notice))
                                    && isNothingOwed(open, nowMs));
            if (open.outsideMembership) {
                interests.sentChats.addVersions(open.notice);
            } else if (closed) {
                forgetSentVersions(open.notice);
            } else {
                interests.addEntryCandidate(open.notice.speakerId());
            }
            resetRequired |= !closed && !open.notice.isUnbounded() && nowMs - open.readMs > RETENTION_MS;
            if (closed) {
                closedNotices.add(open);
            }
            if (closed && (open.deferred || requests.isPending(open.notice))) {
                requests.requestStatus(open.notice, Status.CLOSED);
            } else if (!closed && needsDeferral(open) && isDeferralDue(open, nowMs)) {
                requests.requestStatus(open.notice, Status.DEFERRED);
            }
        }
        openNotices.removeAll(closedNotices);
        return findHeldVersion() > heldVersion;
    }

    private boolean isSent(ChatNotice notice) {
        if (!notice.hasFrame() && !notice.isUnbounded() && isLastVersionShown(notice)) {
            // It can follow the regions' notices of the same chats, after which their versions are forgotten.
            return true;
        }
        return interests.sentChats.containsVersion(notice.speakerId(), notice.firstVersion())
                && interests.sentChats.containsVersion(notice.speakerId(), notice.lastVersion());
    }

    private boolean isLastVersionShown(ChatNotice notice) {
        return interests.sentChats.findEndVersion(notice.speakerId()) >= notice.lastVersion()
                || (firstTier.containsEntity(notice.speakerId()) && !isEntryBehind(notice));
    }

    private boolean isEntryBehind(ChatNotice notice) {
        int index = firstTier.findEntityIndex(notice.speakerId());
        return index >= 0 && firstTier.getSentVersion(index) - (int) notice.lastVersion() < 0;
    }

    /**
     * Returns whether the unsent chats precede the client's login or lie outside its membership. Otherwise it asks for the missing
     * frames, notes the chat for {@link MemberEntries}, or requires a reset.
     */
    private boolean isNothingOwed(OpenNotice open, long nowMs) {
        ChatNotice notice = open.notice;
        if (notice.hasFrame()) {
            context.demand.addRegion(notice.lastFrame().shardId());
        }
        if (resumed && !ownHistory.tryLoad()) {
            return false;
        }
        long loginMs = resumed ? ownHistory.getLoginMs() : openedMs;
        boolean loginTimeUnreliable = ownHistory.mayFollowLogin(notice);
        // A follower that lags dates the login too late, so only the home shard's time shows that a chat precedes it.
        boolean sinceConfirmed = loginTimeUnreliable || ownHistory.tryConfirmLoginTime();
        long sinceMs = loginTimeUnreliable
                ? open.sinceMs
                : resumed ? Math.max(open.sinceMs, ownHistory.findEarliestLoginMs()) : loginMs;
        long latestChatTimeMs = context.history.findLatestTimeMs(notice.lastFrame());
        if (latestChatTimeMs < sinceMs) {
            return sinceConfirmed;
        }
        EntitySnapshot speaker = context.memberSnapshot;
        context.table.readEntity(notice.speakerId(), EntityTable.NO_HANDLE, speaker);
        if (speaker.status != EntityStatus.UNKNOWN && speaker.version >= notice.lastVersion()) {
            long checkedVersion = open.entryEndVersion != 0 ? open.entryEndVersion : notice.firstVersion() - 1;
            var search = new MissedChatSearch(
                    context, interests, speaker, checkedVersion, 0, sinceMs, MissedChatSearch.NoticeFilter.NONE);
            boolean complete = search.complete || (open.startUnknown && search.missingLogoutVersion != 0);
            if (search.pending) {
                return false;
            } else if (complete && search.owedVersion > notice.lastVersion()) {
                open.outsideMembership = sinceConfirmed
                        && search.entryState != null
                        && search.entryState.version() < notice.lastVersion();
                return sinceConfirmed;
            } else if (complete) {
                open.chatTimeMs = search.chatTimeMs;
                resetRequired |= search.chatTimeMs < loginMs;
                resetRequired |= open.entryEndVersion == 0 && firstTier.containsEntity(notice.speakerId());
                interests.addFormerMember(notice.speakerId());
                return false;
            }
            resetRequired |= search.expired;
        } else if (speaker.base.id == notice.speakerId() && speaker.status == EntityStatus.UNKNOWN) {
            context.demand.addRegion(speaker.getNextShardId());
        }
        context.demand.addAbsentAvatar(notice.speakerId(), false);
        resetRequired |= nowMs - latestChatTimeMs > RETENTION_MS;
        return false;
    }
}
