package dev.throng.world.entity;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Identity;

/** A message about an avatar for the home shard of a group, which owns the roster. */
public sealed interface GroupMessage {
    long groupId();

    long avatarId();

    /** Creates a group, or joins it by an invitation without a roster version. */
    @Tag(1)
    record Join(long groupId, long avatarId, long sequence, boolean create) implements GroupMessage {}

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

    /** Uses an invitation whose sender knew {@code rosterVersion}. */
    @Tag(6)
    record AcceptInvitation(Join join, long rosterVersion) implements GroupMessage {
        @Override
        public long groupId() {
            return join.groupId();
        }

        @Override
        public long avatarId() {
            return join.avatarId();
        }
    }

    /** The avatar has received a roster that includes it, but is not in the group. */
    @Tag(7)
    record NotJoined(long groupId, long avatarId) implements GroupMessage {}

    /** A withdrawal of an avatar that cannot tell whether it joined by a token of format 2 or by an invitation. */
    @Tag(8)
    record WithdrawIfListed(Withdraw withdraw) implements GroupMessage {
        @Override
        public long groupId() {
            return withdraw.groupId();
        }

        @Override
        public long avatarId() {
            return withdraw.avatarId();
        }
    }

    /**  {@code ownershipEpoch} orders those that come from different shards. */
    @Tag(9)
    record OrderedPresence(Presence presence, long ownershipEpoch) implements GroupMessage {
        @Override
        public long groupId() {
            return presence.groupId();
        }

        @Override
        public long avatarId() {
            return presence.avatarId();
        }
    }

    /** {@code sequence} 0 expects no reply. {@code ownershipEpoch} voids the avatar's earlier claims that are still in a channel. */
    @Tag(10)
    record OrderedLeave(long groupId, long avatarId, long sequence, long ownershipEpoch) implements GroupMessage {}

    /** A chat from the avatar's input with {@code sequence}, for the group's stream. */
    @Tag(100)
    record Chat(long groupId, long avatarId, long sequence, String text) implements GroupMessage {}
}
