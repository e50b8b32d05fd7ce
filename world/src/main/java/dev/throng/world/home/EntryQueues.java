package dev.throng.world.home;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A home shard's queues. A login waits inside its {@link EntrySearch}. A teleport has ended with its refusal, so its client asks for its
 * position, and repeats the teleport when it is called.
 */
final class EntryQueues {
    /** Queued logins leave this part of the hotspot's limit free, since they would otherwise take the room of every called teleport. */
    private static final double TELEPORT_MARGIN_FRACTION = 0.01;

    /** A teleport takes none of the cluster's capacity, so this only paces the calls. */
    private static final int MAX_CALLED_TRAVELLER_COUNT = 3_000;

    private static final long TELEPORT_CALL_NS = TimeUnit.SECONDS.toNanos(3);

    /** A called login that finds no node for this long starts again at the end. */
    private static final long LOGIN_CALL_NS = TimeUnit.SECONDS.toNanos(60);

    /** An avatar in a handoff is missing from the advertised counts for up to this long, and its room must not be given away. */
    private static final long COUNT_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(600);

    final EntryQueue logins;
    private final PeakWindow avatarCounts = new PeakWindow(Limits.TICK_NS);
    private final EntryQueue teleports;
    private final NodeContext context;
    private final HomeState state;
    private final SessionQuota quota;

    EntryQueues(NodeContext context, HomeState state, SessionQuota quota) {
        this.context = context;
        this.state = state;
        this.quota = quota;
        logins = new EntryQueue(LOGIN_CALL_NS, context.nanoTime());
        teleports = new EntryQueue(TELEPORT_CALL_NS, context.nanoTime());
        updateLimits();
    }

    int countAvatars() {
        return logins.getAvatarCount() + teleports.getAvatarCount();
    }

    void onRangeChanged() {
        logins.startRestoration(context.nanoTime());
    }

    void onTeleportRequest(int gatewayNodeId, GatewayRequest.WaitForTeleport request) {
        if (state.ownsId(request.avatarId())) {
            var _ = teleports.tryJoin(request.avatarId(), request.travellerCount(), 0, context.nanoTime());
            context.sendToGateway(
                    gatewayNodeId,
                    new WorldNotice.QueuePosition(
                            request.avatarId(), request.sessionId(), teleports.findPosition(request.avatarId())));
        }
    }

    /** Returns the keys of the logins whose turn has come. */
    List<Long> callWaiters() {
        updateLimits();
        if (countAvatars() == 0) {
            return List.of();
        }
        long nowNs = context.nanoTime();
        AdmissionStatus status = quota.getStatus(nowNs);
        avatarCounts.record(nowNs, status.avatarCount());
        long missingCount = avatarCounts.getPeak(nowNs, COUNT_WINDOW_NS) - status.avatarCount();
        long freeCount = status.countFreeLogins((long) (status.hotspotLimit() * (1 - TELEPORT_MARGIN_FRACTION)))
                - quota.getReservedCount()
                - missingCount;
        var _ = teleports.callWaiters(
                status.hotspotLimit() - status.avatarCount(), MAX_CALLED_TRAVELLER_COUNT / countShards(), nowNs);
        return logins.callWaiters(freeCount, freeCount / countShards(), nowNs);
    }

    private void updateLimits() {
        int maxQueuedAvatars =
                context.getDirectory().getSettings().values().admission().maxQueuedAvatars();
        logins.setLimit(maxQueuedAvatars, countShards());
        teleports.setLimit(maxQueuedAvatars, countShards());
        logins.setOtherHeads(
                maxQueuedAvatars == 0 ? List.of() : listOtherHeads(),
                context.getLogicalClock().getTimeNs() - context.nanoTime());
    }

    private List<Advertisement.QueueHead> listOtherHeads() {
        return context.getDirectory().getShards().stream()
                .filter(shard -> shard.shardId() != state.getShardId()
                        && shard.replication().committing())
                .map(Advertisement.Shard::queueHead)
                .filter(head -> head.avatarCount() > 0)
                .toList();
    }

    private int countShards() {
        return Math.max(1, state.getRange().modulus());
    }
}
