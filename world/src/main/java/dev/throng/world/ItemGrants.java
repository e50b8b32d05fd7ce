package dev.throng.world;

import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The item grants that this node's admin API has accepted, repeated until the item's home shard answers.
 *
 * <p>A request takes effect only if it has the item's current {@code refusalCount}, so no delayed copy can undo a refusal. The first
 * request assumes 0. If that is refused, it may have been outdated, so only the refusal of a second request is final.
 * With a {@code requestKey}, the item remembers the refusal, and only that is final.
 */
final class ItemGrants {
    private static final int REPEAT_INTERVAL_TICKS = 5;

    private record Grant(
            long avatarId, long itemId, int refusalCount, long requestKey, CompletableFuture<GrantResult> result) {}

    private final NodeContext context;
    private final Map<Long, Grant> grantsByRequestId = new LinkedHashMap<>();
    private long tickCount;

    ItemGrants(NodeContext context) {
        this.context = context;
    }

    void add(long avatarId, long itemId, long requestKey, CompletableFuture<GrantResult> result) {
        startRequest(new Grant(avatarId, itemId, 0, requestKey, result));
    }

    void onReply(WorldMessage.GrantReply reply) {
        Grant grant = grantsByRequestId.remove(reply.requestId());
        if (grant == null) {
            return;
        }
        boolean sameAvatar = reply.avatarId() == grant.avatarId;
        if (reply.requestRefused()) {
            grant.result.complete(GrantResult.INVENTORY_FULL);
        } else if (reply.refusalCount() == 0) {
            grant.result.complete(sameAvatar ? GrantResult.GRANTED : GrantResult.GRANTED_TO_ANOTHER_AVATAR);
        } else if (sameAvatar && grant.refusalCount != 0 && grant.requestKey == 0) {
            grant.result.complete(GrantResult.INVENTORY_FULL);
        } else {
            startRequest(new Grant(grant.avatarId, grant.itemId, reply.refusalCount(), grant.requestKey, grant.result));
        }
    }

    void onTick() {
        if (++tickCount % REPEAT_INTERVAL_TICKS == 0) {
            grantsByRequestId.values().removeIf(grant -> grant.result.isDone());
            grantsByRequestId.forEach(this::send);
        }
    }

    /** A caller that has timed out gets no new request, which could take effect after the refusal of its next call. */
    private void startRequest(Grant grant) {
        if (!grant.result.isDone()) {
            long requestId = context.getRandom().nextLong();
            grantsByRequestId.put(requestId, grant);
            send(requestId, grant);
        }
    }

    private void send(long requestId, Grant grant) {
        context.sendToShard(new WorldMessage.GrantRequest(
                context.getDirectory().getHomeMap().findShardId(grant.itemId),
                requestId,
                new Command.StartGrant(grant.avatarId, grant.itemId, grant.refusalCount, grant.requestKey)));
    }
}
