package dev.throng.protocol.game;

import java.util.List;

/** A friend group's members, online or not. {@code version} grows with each change. */
public record Roster(long groupId, long version, List<Long> memberIds) {
    public static final Roster NONE = new Roster(0, 0, List.of());

    public Roster {
        Limits.requireRange("memberCount", memberIds.size(), 0, Limits.MAX_GROUP_SIZE);
        memberIds = List.copyOf(memberIds);
    }
}
