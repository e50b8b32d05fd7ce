package dev.throng.protocol.node;

import dev.throng.protocol.game.Roster;
import java.util.List;

/**
 * A part of a group's stream, which numbers the group's chats, joins, leaves, logins and logouts. Only chats are listed; the other
 * events are summed up in {@code head}.
 *
 * @param chats the retained chats after {@code afterSequence}, up to {@code lastSequence}
 * @param lastSequence the head's sequence, unless further chats need another request
 * @param requested whether it answers a request, and was not caused by a change
 */
public record GroupUpdate(Head head, long afterSequence, long lastSequence, List<GroupChat> chats, boolean requested) {
    /**
     * The group after the event with {@code sequence}. A group that does not exist has 0 in every number but its identifier.
     *
     * @param roster the members that have joined
     * @param expiredSequence the latest chat that is no longer retained, or 0
     * @param expiredRosterVersion the version of that chat's audience
     */
    public record Head(
            long sequence,
            Roster roster,
            List<Long> onlineMemberIds,
            long expiredSequence,
            long expiredRosterVersion) {}

    public long getGroupId() {
        return head.roster.groupId();
    }
}
