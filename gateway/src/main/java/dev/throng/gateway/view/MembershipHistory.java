package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.MembershipChange;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The roster of one view's avatar, and whom it listed at the times of the retained versions. */
final class MembershipHistory {
    /** Oldest first. */
    private final List<MembershipChange> changes;

    /** The commit times of the changes. One whose version has not been read counts as older than any frame. */
    private final TreeMap<Long, Long> timesMsByVersion = new TreeMap<>();

    private Roster roster;

    MembershipHistory(Roster roster, List<MembershipChange> earlierChanges) {
        this.roster = roster;
        changes = new ArrayList<>(earlierChanges);
    }

    Roster getRoster() {
        return roster;
    }

    void setRoster(Roster nextRoster, long version) {
        long minVersion = version - MembershipChange.RETAINED_VERSION_COUNT;
        changes.removeIf(change -> change.version() < minVersion);
        timesMsByVersion.headMap(minVersion).clear();
        changes.addAll(MembershipChange.listChanges(roster, nextRoster, version));
        roster = nextRoster;
    }

    void setChangeTime(long version, long committedMs) {
        timesMsByVersion.put(version, committedMs);
    }

    boolean hasChanges() {
        return !changes.isEmpty();
    }

    boolean hasChangeOf(long memberId) {
        return hasChanges() && changes.stream().anyMatch(change -> change.memberId() == memberId);
    }

    /** Returns whether the roster listed {@code memberId} at {@code timeMs}. */
    boolean wasMemberAt(long memberId, long timeMs) {
        return findGroupIdAt(memberId, timeMs) != 0;
    }

    /** Returns the group in which the roster listed {@code memberId} at {@code timeMs}, or 0. */
    long findGroupIdAt(long memberId, long timeMs) {
        for (MembershipChange change : changes) {
            if (change.memberId() == memberId
                    && timesMsByVersion.getOrDefault(change.version(), Mirror.NEVER_MS) > timeMs) {
                return change.previousGroupId();
            }
        }
        return roster.memberIds().contains(memberId) ? roster.groupId() : 0;
    }
}
