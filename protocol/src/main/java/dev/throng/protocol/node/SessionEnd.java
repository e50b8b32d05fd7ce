package dev.throng.protocol.node;

import dev.throng.protocol.game.Roster;
import java.util.List;

/**
 * What a view needs to send the last versions of a session that has logged out. Each component is as of the session's last version.
 *
 * @param regionId the region that retains the frames of the last versions, or 0
 */
public record SessionEnd(int regionId, Roster roster, List<MembershipChange> membershipChanges) {
    public static final SessionEnd UNKNOWN = new SessionEnd(0, Roster.NONE, List.of());
}
