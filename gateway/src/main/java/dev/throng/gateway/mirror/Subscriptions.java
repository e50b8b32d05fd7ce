package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The regions that a gateway follows: those that a viewer can see into, and those that a view has asked for lately. */
final class Subscriptions {
    /** Views repeat their demand about once a second. */
    static final long DEMAND_LEASE_NS = TimeUnit.SECONDS.toNanos(3);

    private record ScheduledRequest(long dueNs, Subscription subscription) {}

    final ReplyQueue replies = new ReplyQueue(this::handleReply);
    private final NodeEnvironment environment;
    private final Directory directory;
    private final Mirror mirror;
    private final Int2ObjectHashMap<Subscription> byRegionId = new Int2ObjectHashMap<>();

    /** An element is obsolete once its subscription has another due time. */
    private final PriorityQueue<ScheduledRequest> schedule =
            new PriorityQueue<>(Comparator.comparingLong(ScheduledRequest::dueNs));

    Subscriptions(NodeEnvironment environment, Directory directory, Mirror mirror) {
        this.environment = environment;
        this.directory = directory;
        this.mirror = mirror;
    }

    @Nullable
    Subscription find(int regionId) {
        return byRegionId.get(regionId);
    }

    Collection<Subscription> getAll() {
        return byRegionId.values();
    }

    /** {@code regionId} may be any number, since it can come from a client's cursor. */
    @Nullable
    Subscription demandRegion(int regionId, long runningNs) {
        Subscription subscription = subscribe(regionId);
        if (subscription != null) {
            subscription.demandedNs = Math.max(subscription.demandedNs, runningNs);
        }
        return subscription;
    }

    void demandEntity(long entityId, int regionId, long runningNs) {
        Subscription subscription = demandRegion(regionId, runningNs);
        if (subscription != null) {
            subscription.demandEntity(entityId, runningNs);
        }
    }

    private void handleReply(ReplyQueue.Received received) {
        StreamReply reply = received.reply();
        Subscription subscription = byRegionId.get(reply.regionId());
        // A leader that was paused and deposed still answers the requests that waited for it.
        if (subscription != null && directory.findLeaderNodeId(reply.regionId()) == received.senderNodeId()) {
            subscription.onReply(reply);
            mirror.writer.forwardedDemands.forEach(
                    demand -> demandEntity(demand.entityId(), demand.regionId(), demand.runningNs()));
            mirror.writer.forwardedDemands.clear();
        }
    }

    void sendRequest(StreamRequest request) {
        int leaderNodeId = directory.findLeaderNodeId(request.regionId());
        if (leaderNodeId != 0) {
            environment.transport().send(leaderNodeId, Service.STREAM, StreamRequest.CODEC.encode(request));
        }
    }

    void scheduleRequest(Subscription subscription, long dueNs) {
        schedule.add(new ScheduledRequest(dueNs, subscription));
    }

    /** Sends the requests that are due, and returns when to call again. */
    long poll(long nowNs) {
        while (!schedule.isEmpty() && schedule.element().dueNs <= nowNs) {
            schedule.remove().subscription.poll(nowNs);
        }
        return schedule.isEmpty() ? Long.MAX_VALUE : schedule.element().dueNs;
    }

    void expireDemands(long runningNs) {
        for (Subscription subscription : List.copyOf(byRegionId.values())) {
            subscription.expireEntities(runningNs - DEMAND_LEASE_NS);
            if (!subscription.inArea && runningNs - subscription.demandedNs > DEMAND_LEASE_NS) {
                byRegionId.remove(subscription.region.regionId);
                mirror.removeRegion(subscription.region);
                subscription.close();
            }
        }
    }

    /** Returns null if the directory has no such region. */
    @Nullable
    Subscription subscribe(int regionId) {
        Subscription subscription = byRegionId.get(regionId);
        Advertisement.Shard shard = subscription == null ? directory.findShard(regionId) : null;
        if (shard != null && !ShardIds.isHome(regionId)) {
            subscription = new Subscription(
                    this,
                    mirror,
                    mirror.addRegion(regionId),
                    shard.term(),
                    environment.random().nextInt());
            subscription.demandedNs = mirror.runningClock.nanoTime();
            byRegionId.put(regionId, subscription);
        }
        return subscription;
    }
}
