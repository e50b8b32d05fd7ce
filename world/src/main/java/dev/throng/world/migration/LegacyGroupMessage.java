package dev.throng.world.migration;

import dev.throng.protocol.codec.Tag;

/** A message for the home shard of a group, as formats 2 to 5 encode it. */
sealed interface LegacyGroupMessage {
    long groupId();

    long avatarId();

    @Tag(1)
    record Join(long groupId, long avatarId, long sequence, boolean create) implements LegacyGroupMessage {}

    @Tag(2)
    record Leave(long groupId, long avatarId, long sequence) implements LegacyGroupMessage {}

    @Tag(3)
    record Presence(long groupId, long avatarId, boolean online, long rosterVersion) implements LegacyGroupMessage {}

    @Tag(4)
    record Claim(LegacyIdentity identity, long ownershipEpoch, long rosterVersion) implements LegacyGroupMessage {
        @Override
        public long groupId() {
            return identity.party().groupId();
        }

        @Override
        public long avatarId() {
            return identity.avatarId();
        }
    }

    @Tag(5)
    record Withdraw(long groupId, long avatarId, long ownershipEpoch) implements LegacyGroupMessage {}

    @Tag(6)
    record AcceptInvitation(Join join, long rosterVersion) implements LegacyGroupMessage {
        @Override
        public long groupId() {
            return join.groupId();
        }

        @Override
        public long avatarId() {
            return join.avatarId();
        }
    }

    @Tag(7)
    record NotJoined(long groupId, long avatarId) implements LegacyGroupMessage {}

    @Tag(8)
    record WithdrawIfListed(Withdraw withdraw) implements LegacyGroupMessage {
        @Override
        public long groupId() {
            return withdraw.groupId();
        }

        @Override
        public long avatarId() {
            return withdraw.avatarId();
        }
    }

    @Tag(9)
    record OrderedPresence(Presence presence, long ownershipEpoch) implements LegacyGroupMessage {
        @Override
        public long groupId() {
            return presence.groupId();
        }

        @Override
        public long avatarId() {
            return presence.avatarId();
        }
    }

    @Tag(10)
    record OrderedLeave(long groupId, long avatarId, long sequence, long ownershipEpoch)
            implements LegacyGroupMessage {}
}
