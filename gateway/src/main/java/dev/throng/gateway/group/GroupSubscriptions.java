package dev.throng.gateway.group;

import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A gateway's subscriptions to the streams of its sessions' groups, under one lease for each home shard. It stores no chat: it passes
 * every update to all readers of the group, and a reader that cannot use one reads again from its own position. Call every method on
 * the cluster thread.
 */
public final class GroupSubscriptions {
    /** As {@code afterSequence}, asks only for the head. */
    public static final long HEAD = Long.MAX_VALUE;

    /** A renewal's answer shows a lost batch that no later one has followed. */
    private static final long RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long MIN_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final class Subscription {
        final long groupId;
        final List<Consumer<GroupUpdate>> readers = new ArrayList<>(1);
        Lease lease;
        /** The head's sequence in the latest update. */
        long sequence = HEAD;

        Subscription(long groupId, Lease lease) {
            this.groupId = groupId;
            this.lease = lease;
        }
    }

    private static final class Lease {
        final int shardId;
        final Set<Subscription> subscriptions = new LinkedHashSet<>();
        /** By group, the least {@code afterSequence} of the reads that have no answer. */
        final Map<Long, Long> unansweredReads = new LinkedHashMap<>();

        final Set<Long> unsentReadGroupIds = new LinkedHashSet<>();
        final List<Long> unsubscribedGroupIds = new ArrayList<>();
        long leaseId;
        long batchCount;
        /** When the unanswered reads are repeated, or the lease is renewed. */
        long dueNs = Long.MAX_VALUE;

        long requestedNs;
        long retryIntervalNs = MIN_RETRY_INTERVAL_NS;

        Lease(int shardId) {
            this.shardId = shardId;
        }
    }

    private final NodeEnvironment environment;
    private final Directory directory;
    private final Map<Long, Subscription> subscriptionsByGroupId = new HashMap<>();
    private final Map<Integer, Lease> leasesByShardId = new TreeMap<>();
    /** No lease has anything to send before this time. */
    private long dueNs = Long.MAX_VALUE;

    public GroupSubscriptions(NodeEnvironment environment, Directory directory) {
        this.environment = environment;
        this.directory = directory;
    }

    /** Subscribes {@code reader}, unless it is already. It gets an update that starts at or before {@code afterSequence}, and each later one. */
    public void readStream(long groupId, long afterSequence, Consumer<GroupUpdate> reader) {
        Subscription subscription =
                subscriptionsByGroupId.computeIfAbsent(groupId, _ -> new Subscription(groupId, getLease(groupId)));
        subscription.lease.subscriptions.add(subscription);
        if (!subscription.readers.contains(reader)) {
            subscription.readers.add(reader);
        }
        addRead(subscription, afterSequence);
    }

    public void removeReader(long groupId, Consumer<GroupUpdate> reader) {
        Subscription subscription = subscriptionsByGroupId.get(groupId);
        if (subscription != null && subscription.readers.remove(reader) && subscription.readers.isEmpty()) {
            subscriptionsByGroupId.remove(groupId);
            detachSubscription(subscription);
            subscription.lease.unsubscribedGroupIds.add(groupId);
        }
    }

    /** Returns whether the batch is the next one of a current lease. */
    public boolean onUpdates(WorldNotice.GroupUpdates batch) {
        Lease lease = leasesByShardId.get(batch.shardId());
        if (lease == null || lease.leaseId != batch.leaseId()) {
            return false;
        }
        if (batch.batchNumber() != lease.batchCount++) {
            restartLease(lease);
            return false;
        }
        for (GroupUpdate update : batch.updates()) {
            long groupId = update.getGroupId();
            Subscription subscription = subscriptionsByGroupId.get(groupId);
            if (subscription == null) {
                lease.unsubscribedGroupIds.add(groupId);
                continue;
            }
            subscription.sequence = update.head().sequence();
            if (update.requested()) {
                lease.unansweredReads.computeIfPresent(
                        groupId, (_, afterSequence) -> update.afterSequence() <= afterSequence ? null : afterSequence);
            }
            subscription.readers.forEach(reader -> reader.accept(update));
        }
        if (lease.unansweredReads.isEmpty()) {
            lease.retryIntervalNs = MIN_RETRY_INTERVAL_NS;
            lease.dueNs = lease.requestedNs + RENEWAL_INTERVAL_NS;
        }
        return true;
    }

    /** Call it with the shards that have a new leader, or that a split has added. */
    public void onLeaderChange(Set<Integer> shardIds) {
        if (shardIds.stream().noneMatch(ShardIds::isHome)) {
            return;
        }
        for (Lease lease : List.copyOf(leasesByShardId.values())) {
            for (Subscription subscription : List.copyOf(lease.subscriptions)) {
                if (directory.getHomeMap().findShardId(subscription.groupId) != lease.shardId) {
                    moveSubscription(subscription);
                }
            }
        }
        for (Lease lease : leasesByShardId.values()) {
            if (shardIds.contains(lease.shardId)) {
                restartLease(lease);
            }
        }
    }

    /** Sends the requests that are due, and returns when to call again. */
    public long poll(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            for (Lease lease : leasesByShardId.values()) {
                if (nowNs >= lease.dueNs || !lease.unsentReadGroupIds.isEmpty()) {
                    sendRequest(lease, nowNs);
                }
                dueNs = Math.min(dueNs, lease.dueNs);
            }
            leasesByShardId.values().removeIf(lease -> lease.dueNs == Long.MAX_VALUE);
        }
        return dueNs;
    }

    private Lease getLease(long groupId) {
        return leasesByShardId.computeIfAbsent(directory.getHomeMap().findShardId(groupId), shardId -> {
            var lease = new Lease(shardId);
            lease.leaseId = environment.random().nextLong();
            return lease;
        });
    }

    private void addRead(Subscription subscription, long afterSequence) {
        // An answer also moves the position from which the other readers get the later events.
        long minSequence = Math.min(afterSequence, subscription.sequence);
        subscription.lease.unansweredReads.merge(subscription.groupId, minSequence, Math::min);
        subscription.lease.unsentReadGroupIds.add(subscription.groupId);
        dueNs = Long.MIN_VALUE;
    }

    private void moveSubscription(Subscription subscription) {
        long afterSequence = subscription.lease.unansweredReads.getOrDefault(subscription.groupId, HEAD);
        detachSubscription(subscription);
        subscription.lease.unsubscribedGroupIds.add(subscription.groupId);
        subscription.lease = getLease(subscription.groupId);
        subscription.lease.subscriptions.add(subscription);
        addRead(subscription, afterSequence);
    }

    private static void detachSubscription(Subscription subscription) {
        subscription.lease.subscriptions.remove(subscription);
        subscription.lease.unansweredReads.remove(subscription.groupId);
        subscription.lease.unsentReadGroupIds.remove(subscription.groupId);
    }

    private void restartLease(Lease lease) {
        lease.leaseId = environment.random().nextLong();
        lease.batchCount = 0;
        lease.retryIntervalNs = MIN_RETRY_INTERVAL_NS;
        lease.unsubscribedGroupIds.clear();
        lease.subscriptions.forEach(subscription -> addRead(subscription, HEAD));
    }

    private void sendRequest(Lease lease, long nowNs) {
        boolean due = nowNs >= lease.dueNs;
        lease.requestedNs = nowNs;
        List<GatewayRequest.GroupRead> reads = new ArrayList<>();
        lease.unansweredReads.forEach((groupId, afterSequence) -> {
            if (due || lease.unsentReadGroupIds.contains(groupId)) {
                reads.add(new GatewayRequest.GroupRead(groupId, afterSequence));
            }
        });
        new GatewayRequest.SubscribeGroups(lease.shardId, lease.leaseId, lease.unsubscribedGroupIds, reads)
                .sendToLeader(environment.transport(), directory);
        lease.unsubscribedGroupIds.clear();
        lease.unsentReadGroupIds.clear();
        if (lease.subscriptions.isEmpty()) {
            lease.dueNs = Long.MAX_VALUE;
        } else if (lease.unansweredReads.isEmpty()) {
            lease.dueNs = nowNs + RENEWAL_INTERVAL_NS;
        } else if (due) {
            lease.retryIntervalNs = Math.min(2 * lease.retryIntervalNs, RENEWAL_INTERVAL_NS);
            lease.dueNs = nowNs + lease.retryIntervalNs;
        } else {
            lease.dueNs = Math.min(lease.dueNs, nowNs + lease.retryIntervalNs);
        }
    }
}
