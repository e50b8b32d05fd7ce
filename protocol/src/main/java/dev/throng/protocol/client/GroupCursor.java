package dev.throng.protocol.client;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;

/**
 * A client's position in a group's stream. It is owed the chats after {@code sequence}.
 *
 * @param joinRosterVersion the roster with which the session joined the group, which excludes earlier chats; or 0
 */
public record GroupCursor(long groupId, long sequence, long joinRosterVersion) {
    public GroupCursor {
        Limits.requireRange("groupId", groupId, 1, Ids.MAX_ID);
        Limits.requireRange("sequence", sequence, 0, Ids.MAX_ID);
        Limits.requireRange("joinRosterVersion", joinRosterVersion, 0, Ids.MAX_ID);
    }

    public GroupCursor withSequence(long newSequence) {
        return new GroupCursor(groupId, newSequence, joinRosterVersion);
    }
}
