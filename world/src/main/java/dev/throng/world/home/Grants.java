package dev.throng.world.home;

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

        boolean isRefused() {
            return !pending && refusalCount != 0;
        }
    }

    private final Outbox outbox;
    private final HashedTable<Grant> table = HashedTable.of(Grant.class, Grant::itemId);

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
