package dev.throng.world.entity;

import dev.throng.protocol.codec.Tag;

/** A message about an avatar for the home shard of a group, which owns the roster. */
public sealed interface GroupMessage {
    long groupId();

    long avatarId();

    @Tag(1)
    record Join(long groupId, long avatarId, long sequence, boolean create) implements GroupMessage {}

    /** {@code sequence} 0 expects no reply. */
    @Tag(2)
    record Leave(long groupId, long avatarId, long sequence) implements GroupMessage {}

    /** A member's login or logout, with the roster version that the member knows. */
    @Tag(3)
    record Presence(long groupId, long avatarId, boolean online, long rosterVersion) implements GroupMessage {}
}
