package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.home.HashedTable;
import java.util.Objects;

/** The granted items of a home shard in formats 2 to 5. */
final class LegacyGrants {
    record Grant(long itemId, long avatarId, boolean pending, int refusalCount) {
        private static final int UNACCEPTED_MARKER = 0;

        static Grant createAccepted(long itemId, long avatarId) {
            return new Grant(itemId, avatarId, false, 0);
        }

        static Grant read(ByteReader reader) {
            long itemId = reader.readVarint();
            long avatarId = reader.readVarint();
            return avatarId != UNACCEPTED_MARKER
                    ? createAccepted(itemId, avatarId)
                    : new Grant(itemId, reader.readVarint(), reader.readUnsignedByte() != 0, reader.readSignedInt());
        }

        static void write(ByteWriter writer, Grant grant) {
            writer.writeVarint(grant.itemId);
            if (grant.pending || grant.isRefused()) {
                writer.writeVarint(UNACCEPTED_MARKER);
                writer.writeVarint(grant.avatarId);
                writer.writeByte(grant.pending ? 1 : 0);
                writer.writeSigned(grant.refusalCount);
            } else {
                writer.writeVarint(grant.avatarId);
            }
        }

        boolean isRefused() {
            return !pending && refusalCount != 0;
        }
    }

    private final LegacyOutbox outbox;
    private final HashedTable<Grant> table =
            new HashedTable<>(Grant.class, BlobStore.HEAP, Grant::itemId, Grant::write, Grant::read);

    LegacyGrants(LegacyOutbox outbox) {
        this.outbox = outbox;
    }

    HashedTable<?> getTable() {
        return table;
    }

    void grantWithoutLimit(LegacyCommand.GrantItem command) {
        if (table.get(command.itemId()) == null) {
            table.put(Grant.createAccepted(command.itemId(), command.avatarId()));
            outbox.sendToEntity(command.avatarId(), 0, new LegacyEntityMessage.ItemGrant(command.itemId()));
        }
    }

    void startGrant(LegacyCommand.StartGrant command) {
        Grant latest = table.get(command.itemId());
        if (latest == null || (latest.isRefused() && latest.refusalCount == command.refusalCount())) {
            table.put(new Grant(command.itemId(), command.avatarId(), true, command.refusalCount()));
            outbox.sendToEntity(command.avatarId(), 0, new LegacyEntityMessage.GrantOffer(command.itemId()));
        }
    }

    void applyOutcome(LegacyChannelMessage.GrantOutcome outcome) {
        Grant grant = Objects.requireNonNull(table.get(outcome.itemId()));
        table.put(new Grant(grant.itemId, grant.avatarId, false, outcome.accepted() ? 0 : grant.refusalCount + 1));
    }
}
