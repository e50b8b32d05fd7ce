package dev.throng.world;

import dev.throng.protocol.game.Ids;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The item grants that this node's admin API has accepted, repeated until the item's home shard answers. */
final class ItemGrants {
    private static final int REPEAT_INTERVAL_TICKS = 5;
    private static final int TIMEOUT_TICKS = 600;

    private record Grant(long avatarId, long itemId, Consumer<Boolean> done, long startTick) {}

    private final NodeContext context;
    private final List<Grant> grants = new ArrayList<>();
    private long tickCount;

    ItemGrants(NodeContext context) {
        this.context = context;
    }

    void add(long avatarId, long itemId, Consumer<Boolean> done) {
        if (!Ids.isAvatar(avatarId) || itemId < Ids.MIN_GRANTED_ITEM_ID || itemId >= Ids.MIN_ALLOCATED_ID) {
            done.accept(false);
            return;
        }
        grants.add(new Grant(avatarId, itemId, done, tickCount));
        send(grants.getLast());
    }

    void onReply(WorldMessage.GrantReply reply) {
        List<Grant> answered =
                grants.stream().filter(grant -> grant.itemId == reply.itemId()).toList();
        grants.removeAll(answered);
        answered.forEach(grant -> grant.done.accept(grant.avatarId == reply.avatarId()));
    }

    void onTick() {
        if (++tickCount % REPEAT_INTERVAL_TICKS == 0) {
            grants.removeIf(grant -> tickCount - grant.startTick > TIMEOUT_TICKS);
            grants.forEach(this::send);
        }
    }

    private void send(Grant grant) {
        context.sendToShard(new WorldMessage.GrantRequest(
                context.getDirectory().getHomeMap().findShardId(grant.itemId), grant.avatarId, grant.itemId));
    }
}
