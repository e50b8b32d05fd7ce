package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.VersionRecord;
import org.jspecify.annotations.Nullable;

/** Searches the retained frames of one avatar, through all its sessions, for the oldest group chat that a view has missed. */
final class MissedChatSearch {
    /** If a chat was found, the version before it. */
    @Nullable
    EntityState entryState;

    long chatTimeMs;

    /** Whether a frame or a logout is on its way. The other fields are then invalid. */
    boolean pending;

    /** The oldest unsent chat at whose time the avatar's own roster had that group. Only the loss of such a chat needs a reset. */
    long owedVersion = Long.MAX_VALUE;

    /** Whether it reached {@code checkedVersion} or {@code sinceMs}. */
    boolean complete;

    /** Whether it ended at a frame that is no longer retained. */
    boolean expired;

    /** The time of the oldest login that it reached, if the mirror lacks the logout of the session before it. */
    long loginMs = Long.MAX_VALUE;

    /** The last version of the session before that login, or 0. */
    long missingLogoutVersion;

    /** The newest replayed or restored chat that it has ignored although no notice will come for it, or 0. */
    long undatedVersion;

    /** Whether it has found a group chat whose roster lacks the client. Only the own versions tell whether that is owed. */
    boolean hasUnlistedChat;

    /** Whether the latest session has versions after {@code checkedVersion} that it has not read. */
    boolean sessionPartlyRead;

    private final NoticeFilter noticeFilter;
    private final long secondTierVersion;

    /**
     * Ignores a chat before {@code minVersion} whose frame was replayed or restored, and so can have any age. It also ignores one that
     * can precede {@code datedSinceMs}, if its speaker has sent the client a notice for it. It ignores no chat to {@code exemptGroupId},
     * and none that is dated at or after {@code exemptSinceMs}.
     */
    record NoticeFilter(long minVersion, long datedSinceMs, long exemptGroupId, long exemptSinceMs) {
        static final NoticeFilter NONE = new NoticeFilter(0, 0, 0, 0);

        boolean ignoresChat(HistoryReader history, int age, long version, long groupId, long avatarId) {
            if (groupId == exemptGroupId || history.getTimeMs(age) >= exemptSinceMs) {
                return false;
            }
            long earliestTimeMs = history.getEarliestTimeMs(age);
            if (version >= minVersion || earliestTimeMs == Mirror.NEVER_MS) {
                return version < minVersion;
            }
            return earliestTimeMs < datedSinceMs && !isUnlisted(history, age, avatarId);
        }
    }

    /**
     * @param checkedVersion the view has had each chat up to this version
     * @param secondTierVersion the client's version in its second tier, or 0. The view did not know the join when it sent that, so
     *     the speaker's roster decides who is owed a chat up to it
     * @param sinceMs earlier chats are ignored
     */
    MissedChatSearch(
            ViewContext context,
            Interests interests,
            EntitySnapshot latest,
            long checkedVersion,
            long secondTierVersion,
            long sinceMs,
            NoticeFilter noticeFilter) {
        this.noticeFilter = noticeFilter;
        this.secondTierVersion = secondTierVersion;
        HistoryReader history = context.history;
        long avatarId = latest.base.id;
        complete = latest.version <= checkedVersion;
        for (EntitySnapshot end = latest; end.version > checkedVersion; end = context.snapshot) {
            HistoryReader.Result result = history.findVersionsSince(end, end.version - checkedVersion + 1, sinceMs);
            long earlierVersion = end.version - history.getFoundCount();
            pending = result == HistoryReader.Result.PENDING;
            expired = result == HistoryReader.Result.EXPIRED;
            complete = result == HistoryReader.Result.COMPLETE || earlierVersion <= checkedVersion;
            sessionPartlyRead |=
                    end == latest && result != HistoryReader.Result.DISCONTINUED && earlierVersion > checkedVersion;
            if (!pending) {
                scanVersions(
                        history,
                        interests,
                        end,
                        Math.min(history.getFoundCount(), end.version - checkedVersion),
                        sinceMs);
            }
            if (result != HistoryReader.Result.DISCONTINUED || earlierVersion <= checkedVersion) {
                return;
            }
            boolean awaited = context.mirror.logouts.isAwaited(avatarId, earlierVersion);
            if (!context.mirror.logouts.tryReadLogout(avatarId, earlierVersion, context.snapshot)) {
                pending = awaited;
                loginMs = history.getTimeMs(history.getFoundCount() - 1);
                missingLogoutVersion = earlierVersion;
                return;
            }
        }
    }

    private void scanVersions(
            HistoryReader history, Interests interests, EntitySnapshot end, long versionCount, long sinceMs) {
        for (int age = 0; age < versionCount; age++) {
            long timeMs = history.getTimeMs(age);
            long groupId = timeMs >= sinceMs ? VersionWriter.findChatGroupId(interests.chatFilter, history, age) : 0;
            boolean unlisted = timeMs >= sinceMs && isUnlisted(history, age, interests.getAvatarId());
            hasUnlistedChat |= unlisted;
            if (groupId == 0
                    || (unlisted && end.version - age <= secondTierVersion)
                    || interests.sentChats.containsVersion(end.base.id, end.version - age)) {
                continue;
            }
            if (noticeFilter.ignoresChat(history, age, end.version - age, groupId, interests.getAvatarId())) {
                if (unlisted) {
                    undatedVersion = Math.max(undatedVersion, end.version - age);
                }
                continue;
            }
            EntityState previous = findPreviousState(history, age);
            if (previous != null) {
                entryState = previous;
                chatTimeMs = timeMs;
                if (interests.membership.mayHaveBeenMember(interests.getAvatarId(), groupId, timeMs)) {
                    owedVersion = end.version - age;
                }
            }
        }
    }

    /** Returns whether a found version has a group chat whose roster lacks the avatar, which then gets no notice. */
    private static boolean isUnlisted(HistoryReader history, int age, long avatarId) {
        VersionRecord record = history.findRecord(age);
        return record != null
                && record.groupChat != null
                && !record.groupChat.memberIds().contains(avatarId);
    }

    private static @Nullable EntityState findPreviousState(HistoryReader history, int age) {
        VersionRecord record = history.findRecord(age);
        if (record != null && record.groupChat != null && record.groupChat.previous() != null) {
            return record.groupChat.previous();
        }
        VersionRecord departure = age + 1 < history.getFoundCount() ? history.findRecord(age + 1) : null;
        return departure == null ? null : departure.state;
    }
}
