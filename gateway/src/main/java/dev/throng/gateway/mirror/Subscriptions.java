package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The regions that a gateway follows: those that a viewer can see into, and those that a view has asked for lately. */
final class Subscriptions {
    /** Views repeat their demand about once a second. */
    static final long DEMAND_LEASE_NS = TimeUnit.SECONDS.toNanos(3);

    private final NodeEnvironment environment;
    private final Directory directory;
    private final Mirror mirror;
    private final Map<Integer, Subscription> byRegionId = new LinkedHashMap<>();
    private long dueNs = Long.MAX_VALUE;

    Subscriptions(NodeEnvironment environment, Directory directory, Mirror mirror) {
        this.environment = environment;
        this.directory = directory;
        this.mirror = mirror;
    }

    @Nullable
    Subscription find(int regionId) {
        return byRegionId.get(regionId);
    }

    boolean isInArea(int regionId) {
        Subscription subscription = byRegionId.get(regionId);
        return subscription != null && subscription.inArea;
    }

    boolean areAreasOpen() {
        return byRegionId.values().stream().allMatch(subscription -> subscription.isOpen() || !subscription.inArea);
    }

    void setInArea(int regionId, boolean inArea) {
        Subscription subscription = inArea ? subscribe(regionId) : byRegionId.get(regionId);
        if (subscription != null) {
            subscription.inArea = inArea;
        }
    }

    /** {@code regionId} may be any number, since it can come from a client's cursor. */
    void demandRegion(int regionId, long runningNs) {
        Subscription subscription = subscribe(regionId);
        if (subscription != null) {
            subscription.demandedNs = runningNs;
        }
    }

    void onReply(int senderNodeId, StreamReply reply) {
        Subscription subscription = byRegionId.get(reply.regionId());
        // A leader that was paused and deposed still answers the requests that waited for it.
        if (subscription != null && directory.findLeaderNodeId(reply.regionId()) == senderNodeId) {
            subscription.onReply(reply);
        }
    }

    void sendRequest(StreamRequest request) {
        int leaderNodeId = directory.findLeaderNodeId(request.regionId());
        if (leaderNodeId != 0) {
            environment.transport().send(leaderNodeId, Service.STREAM, StreamRequest.CODEC.encode(request));
        }
    }

    void requestPoll(long timeNs) {
        dueNs = Math.min(dueNs, timeNs);
    }

    /** Sends the requests that are due, and returns when to call again. */
    long poll(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            byRegionId.values().forEach(subscription -> requestPoll(subscription.poll(nowNs)));
        }
        return dueNs;
    }

    void closeUnused(long runningNs) {
        for (Subscription subscription : List.copyOf(byRegionId.values())) {
            if (!subscription.inArea && runningNs - subscription.demandedNs > DEMAND_LEASE_NS) {
                byRegionId.remove(subscription.region.regionId);
                mirror.removeRegion(subscription.region);
                sendRequest(new StreamRequest.Unsubscribe(subscription.region.regionId));
            }
        }
    }

    private @Nullable Subscription subscribe(int regionId) {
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
