package dev.throng.gateway.view;

import dev.throng.gateway.stream.GroupChat;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.RosterVersions;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one view's avatar was in a group when a chat to it was committed. The avatar's own versions decide for the time since
 * its latest change of group. For other times, the speaker's roster in the chat's version does, which no cursor can change.
 * A speaker's roster that follows a later removal than the view's, and lacks the avatar, shows a leave before the own versions do.
 * An earlier chat to another group must also be from a time when this session can have shared that group with the speaker.
 */
final class GroupChatFilter {
    private final long avatarId;
    private final MembershipHistory membership;
    private long groupId;
    private long rosterVersion;

    /** The avatar has been in {@link #groupId} at least since this time. */
    private long sinceMs;

    /** The group in the mirror's latest version, which a view that is catching up has not reached. */
    private long mirroredGroupId;

    private boolean ownEntryCurrent;

    /** The commit time of the latest frame of the avatar's region. */
    private long ownFreshMs;

    GroupChatFilter(long avatarId, MembershipHistory membership, long nowMs) {
        this.avatarId = avatarId;
        this.membership = membership;
        Roster roster = membership.getRoster();
        rosterVersion = roster.version();
        setGroup(roster.groupId(), nowMs);
    }

    long getGroupId() {
        return groupId;
    }

    long getSinceMs() {
        return sinceMs;
    }

    void setGroup(long newGroupId, long newSinceMs) {
        groupId = newGroupId;
        sinceMs = newSinceMs;
    }

    void setRosterVersion(long newRosterVersion) {
        rosterVersion = newRosterVersion;
    }

    /** Notes that the avatar was in its group at {@code timeMs} already. */
    void extendMembership(long timeMs) {
        sinceMs = Math.min(sinceMs, timeMs);
    }

    /** Call it in each frame, after the own entry. {@code current} says that the view has every mirrored own version, and is not stale. */
    void onOwnEntryWritten(long newMirroredGroupId, boolean current, long newOwnFreshMs) {
        mirroredGroupId = newMirroredGroupId;
        ownEntryCurrent = current;
        ownFreshMs = newOwnFreshMs;
    }

    /**
     * Returns whether the chat's version must wait, since an own frame in transit can have a join that precedes it. The wait ends
     * with an own frame from {@code committedMs} or later, or when the own region is stale.
     */
    boolean isUndecided(long chatGroupId, GroupChat chat, long committedMs) {
        return ownEntryCurrent
                && committedMs > ownFreshMs
                && chatGroupId != groupId
                && chat.memberIds().contains(avatarId);
    }

    boolean isAddressee(long speakerId, long chatGroupId, @Nullable GroupChat chat, long committedMs) {
        if (committedMs >= sinceMs && chatGroupId == groupId && chatGroupId == mirroredGroupId) {
            return chat == null
                    || !RosterVersions.mayHaveRemovedMember(groupId, rosterVersion, chat.rosterVersion())
                    || chat.memberIds().contains(avatarId);
        }
        if (chat == null || !chat.memberIds().contains(avatarId)) {
            return false;
        }
        return committedMs < sinceMs
                ? chatGroupId == groupId || membership.mayHaveSharedGroup(speakerId, chatGroupId, chat.rosterVersion())
                : !ownEntryCurrent;
    }
}
