package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Outbox;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The grants of a home shard's items. At most one per item is on its way to an avatar, whose owner accepts or refuses it. */
final class Grants {
    /**
     * The latest grant of an item.
     *
     * @param refusalCount how often the item has been refused, or 0 once it is accepted
     */
    record Grant(long itemId, long avatarId, boolean pending, int refusalCount) {
        /** Precedes the fields of a pending or refused grant. An accepted one has its avatar there, as in formats 2 to 4. */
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

    private final Outbox outbox;
    private final HashedTable<Grant> table =
            new HashedTable<>(BlobStore.HEAP, Grant::itemId, Grant::write, Grant::read);

    Grants(Outbox outbox) {
        this.outbox = outbox;
    }

    HashedTable<?> getTable() {
        return table;
    }

    @Nullable
    Grant findGrant(long itemId) {
        return table.get(itemId);
    }

    void grantWithoutLimit(Command.GrantItem command) {
        if (table.get(command.itemId()) == null) {
            table.put(Grant.createAccepted(command.itemId(), command.avatarId()));
            outbox.sendToEntity(command.avatarId(), 0, new EntityMessage.ItemGrant(command.itemId()));
        }
    }

    void startGrant(Command.StartGrant command) {
        Grant latest = table.get(command.itemId());
        if (latest == null || (latest.isRefused() && latest.refusalCount == command.refusalCount())) {
            table.put(new Grant(command.itemId(), command.avatarId(), true, command.refusalCount()));
            outbox.sendToEntity(command.avatarId(), 0, new EntityMessage.GrantOffer(command.itemId()));
        }
    }

    void applyOutcome(ChannelMessage.GrantOutcome outcome) {
        Grant grant = Objects.requireNonNull(table.get(outcome.itemId()));
        table.put(new Grant(grant.itemId, grant.avatarId, false, outcome.accepted() ? 0 : grant.refusalCount + 1));
    }
}
