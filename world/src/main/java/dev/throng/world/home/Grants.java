package dev.throng.world.home;

import dev.throng.world.entity.EntityMessage;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Outbox;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The grants of a home shard's items. At most one per item is on its way to an avatar, whose owner accepts or refuses it. */
final class Grants {
    /**
     * The latest grant of an item.
     *
     * @param refusalCount how often the item has been refused, or 0 once it is accepted
     * @param requestKey a hash of the latest request's identifier, or 0 if it had none
     * @param refusedKeys those of the latest refused requests, newest first
     */
    record Grant(
            long itemId, long avatarId, boolean pending, int refusalCount, long requestKey, List<Long> refusedKeys) {
        boolean hasRefused(long otherKey) {
            return otherKey != 0 && refusedKeys.contains(otherKey);
        }

        boolean isRefused() {
            return !pending && refusalCount != 0;
        }
    }

    private static final int MAX_REFUSED_KEY_COUNT = 64;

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
        if (latest == null
                || (latest.isRefused()
                        && latest.refusalCount == command.refusalCount()
                        && !latest.hasRefused(command.requestKey()))) {
            table.put(new Grant(
                    command.itemId(),
                    command.avatarId(),
                    true,
                    command.refusalCount(),
                    command.requestKey(),
                    latest == null ? List.of() : latest.refusedKeys));
            outbox.sendToEntity(command.avatarId(), 0, new EntityMessage.GrantOffer(command.itemId()));
        }
    }

    void applyOutcome(ChannelMessage.GrantOutcome outcome) {
        Grant grant = Objects.requireNonNull(table.get(outcome.itemId()));
        List<Long> refusedKeys = outcome.accepted() || grant.requestKey == 0
                ? grant.refusedKeys
                : Stream.concat(Stream.of(grant.requestKey), grant.refusedKeys.stream())
                        .limit(MAX_REFUSED_KEY_COUNT)
                        .toList();
        table.put(new Grant(
                grant.itemId, grant.avatarId, false, outcome.accepted() ? 0 : grant.refusalCount + 1, 0, refusedKeys));
    }
}
