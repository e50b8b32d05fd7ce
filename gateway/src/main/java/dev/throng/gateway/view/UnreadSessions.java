package dev.throng.gateway.view;

import dev.throng.gateway.mirror.LogoutTable;
import dev.throng.protocol.node.ChatNotice;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Opens a notice for the sessions of a member that one view has not read. Their own notices can be late, and a speaker whose roster
 * lacks the client sends none. The evidence is a change in the home shard's answers: the member is online, or its last version has grown.
 * The notice of an online member is unbounded and has no timeout. It makes a later view search from the same version. For a session that ended
 * before a resumed view's first answer, the evidence is the home shard's time of the logout.
 */
final class UnreadSessions {
    /** A view normally reads a session, and the session's own notices arrive, within this time after its start or end. */
    private static final long READ_TIMEOUT_MS = 1_000;

    /** The previous view has stored a notice for any unread session that ended this long before its cursor. */
    private static final long NOTICE_STORAGE_DELAY_MS = 2 * READ_TIMEOUT_MS;

    /**
     * Replaces {@link #READ_TIMEOUT_MS} for a logout that a replay can have dated far too late. A region that answers sooner still has
     * the frames of an absence of 5 s.
     */
    private static final long INHERITED_READ_TIMEOUT_MS = 3_000;

    private static final long NO_TIME_MS = Long.MAX_VALUE;

    private static final class Member {
        /** The versions up to this one precede the view's first question, have been read, or have a notice. */
        long knownVersion;

        /** False if the member was online at the first answer, which then names no version. */
        boolean versionKnown;

        long unreadSinceMs = NO_TIME_MS;

        /** The logout in a resumed view's first answer, until it has been checked, and otherwise 0. */
        long firstLogoutVersion;

        long firstAnswerMs;
    }

    private final LogoutTable logouts;
    private final OwedChats owedChats;
    private final OwnHistory ownHistory;
    private final boolean resumed;
    private final Map<Long, Member> membersById = new HashMap<>(0);

    UnreadSessions(LogoutTable logouts, OwedChats owedChats, OwnHistory ownHistory, boolean resumed) {
        this.ownHistory = ownHistory;
        this.resumed = resumed;
        this.logouts = logouts;
        this.owedChats = owedChats;
    }

    /**
     * Compares the home shard's latest answer with what the view has read of an avatar that has no entry.
     *
     * @param startMs earlier answers are ignored
     */
    void checkHomeAnswer(long avatarId, boolean inRoster, long checkedVersion, long startMs, long nowMs) {
        Member member = findMember(avatarId);
        boolean hasUnboundedNotice = owedChats.findFirstUnreadVersion(avatarId) != 0;
        if (!inRoster && !hasUnboundedNotice && (member == null || member.unreadSinceMs == NO_TIME_MS)) {
            membersById.remove(avatarId);
            return;
        }
        LogoutTable.HomeAnswer answer = logouts.findHomeAnswer(avatarId);
        if (answer == null || answer.receivedMs() < startMs) {
            return;
        }
        if (member == null) {
            member = new Member();
            member.knownVersion = answer.lastVersion();
            member.firstLogoutVersion = resumed ? answer.lastVersion() : 0;
            member.firstAnswerMs = nowMs;
            membersById.put(avatarId, member);
        }
        if (member.firstLogoutVersion > checkedVersion
                && nowMs - member.firstAnswerMs >= findReadTimeoutMs(avatarId, member)) {
            checkFirstLogout(avatarId, member);
        }
        long readVersion = Math.max(member.knownVersion, checkedVersion);
        if (answer.offline() && answer.lastVersion() <= readVersion) {
            setKnownVersion(avatarId, member, Math.max(member.knownVersion, answer.lastVersion()));
        } else if (!answer.offline() && (!member.versionKnown || hasUnboundedNotice)) {
            member.unreadSinceMs = NO_TIME_MS;
        } else if (member.unreadSinceMs == NO_TIME_MS) {
            member.unreadSinceMs = nowMs;
        } else if (nowMs - member.unreadSinceMs >= READ_TIMEOUT_MS && answer.offline()) {
            openNotice(avatarId, member, checkedVersion, answer.lastVersion());
        } else if (nowMs - member.unreadSinceMs >= READ_TIMEOUT_MS) {
            owedChats.openUnreadVersions(avatarId, readVersion + 1, ChatNotice.UNBOUNDED_VERSION);
        }
    }

    /** Returns whether it has opened a notice for the ended session with {@code lastVersion}, which a search could not read. */
    boolean tryOpenNotice(long avatarId, long checkedVersion, long lastVersion) {
        Member member = findMember(avatarId);
        if (member == null || !member.versionKnown || lastVersion <= Math.max(member.knownVersion, checkedVersion)) {
            return false;
        }
        openNotice(avatarId, member, checkedVersion, lastVersion);
        return true;
    }

    void removeMember(long avatarId) {
        membersById.remove(avatarId);
        owedChats.closeUnboundedNotices(avatarId);
    }

    private long findReadTimeoutMs(long avatarId, Member member) {
        return logouts.isLogoutTimeInherited(avatarId, member.firstLogoutVersion)
                ? INHERITED_READ_TIMEOUT_MS
                : READ_TIMEOUT_MS;
    }

    /** Opens a notice if the session of the first answer can have ended in the client's absence, and its region is silent. */
    private void checkFirstLogout(long avatarId, Member member) {
        long version = member.firstLogoutVersion;
        if (logouts.isAwaited(avatarId, version) && !owedChats.hasOpenNotice(avatarId)) {
            if (!ownHistory.tryLoad()) {
                return;
            }
            long sinceMs = Math.max(ownHistory.getSessionStartMs(), ownHistory.getCursorMs() - NOTICE_STORAGE_DELAY_MS);
            if (!ownHistory.isLoginUndated() && logouts.findLogoutTimeMs(avatarId, version) >= sinceMs) {
                owedChats.openUnreadSession(avatarId, version, sinceMs);
            }
        }
        member.firstLogoutVersion = 0;
    }

    /** An earlier view's notice replaces the first answer. */
    private @Nullable Member findMember(long avatarId) {
        long firstUnreadVersion = owedChats.findFirstUnreadVersion(avatarId);
        if (firstUnreadVersion != 0) {
            Member member = membersById.computeIfAbsent(avatarId, _ -> new Member());
            member.knownVersion = firstUnreadVersion - 1;
            member.versionKnown = true;
        }
        return membersById.get(avatarId);
    }

    private void openNotice(long avatarId, Member member, long checkedVersion, long lastVersion) {
        owedChats.openUnreadVersions(avatarId, Math.max(member.knownVersion, checkedVersion) + 1, lastVersion);
        setKnownVersion(avatarId, member, lastVersion);
    }

    private void setKnownVersion(long avatarId, Member member, long version) {
        owedChats.closeUnboundedNotices(avatarId);
        member.knownVersion = version;
        member.versionKnown = true;
        member.unreadSinceMs = NO_TIME_MS;
    }
}
