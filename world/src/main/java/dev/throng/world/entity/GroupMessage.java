package dev.throng.world.entity;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Identity;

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

    /** A login whose token names a party, with the version of that party's roster that the avatar knows. */
    @Tag(4)
    record Claim(Identity identity, long ownershipEpoch, long rosterVersion) implements GroupMessage {
        @Override
        public long groupId() {
            return identity.party().groupId();
        }

        @Override
        public long avatarId() {
            return identity.avatarId();
        }
    }

    /** A login token has taken the avatar out of the group. */
    @Tag(5)
    record Withdraw(long groupId, long avatarId, long ownershipEpoch) implements GroupMessage {}
}
