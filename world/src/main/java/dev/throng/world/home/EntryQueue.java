package dev.throng.world.home;

import dev.throng.protocol.node.Advertisement.QueueHead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The groups that wait for room at one home shard, first come, first served. It is soft state: a waiter keeps its position by repeating
 * its request, and a new leader restores the order from the requests' ages. A waiter leaves room for the earlier heads of
 * the other home shards' queues, which keeps the order across shards while room is scarce.
 */
final class EntryQueue {
    /** The position of a waiter whose turn it is. */
    static final int CALLED = 0;

    private static final long LEASE_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long NUMBERING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NEVER = Long.MAX_VALUE;

    private static final class Waiter {
        final long key;
        final int avatarCount;
        final long startNs;
        final long clusterStartMs;
        long renewalNs;
        long calledNs = NEVER;
        int index;

        Waiter(long key, int avatarCount, long startNs, long clusterStartMs) {
            this.clusterStartMs = clusterStartMs;
            this.key = key;
            this.avatarCount = avatarCount;
            this.startNs = startNs;
        }
    }

    private final Map<Long, Waiter> waitersByKey = new HashMap<>();
    private final TreeSet<Waiter> waiters = new TreeSet<>(
            Comparator.comparingLong((Waiter waiter) -> waiter.startNs).thenComparingLong(waiter -> waiter.key));
    private final long maxCallNs;
    private List<QueueHead> otherHeads = List.of();
    private long clusterTimeOffsetNs;
    private long restorationEndNs;
    private long numberingDueNs = Long.MIN_VALUE;
    private int avatarCount;
    private int maxAvatarCount;
    private int shardCount = 1;

    /** A waiter loses its position {@code maxCallNs} after it was called. */
    EntryQueue(long maxCallNs, long nowNs) {
        this.maxCallNs = maxCallNs;
        startRestoration(nowNs);
    }

    /** Trusts the ages of the next requests, which may have waited at another leader. Otherwise a client could claim any position. */
    void startRestoration(long nowNs) {
        restorationEndNs = nowNs + LEASE_NS;
    }

    /** {@code newShardCount} home shards share {@code maxQueuedAvatars}. Those who wait beyond a lowered limit stay, unless it is 0. */
    void setLimit(int maxQueuedAvatars, int newShardCount) {
        shardCount = newShardCount;
        maxAvatarCount = Math.ceilDiv(maxQueuedAvatars, shardCount);
        if (maxAvatarCount == 0) {
            waitersByKey.clear();
            waiters.clear();
            avatarCount = 0;
        }
    }

    /** {@code newClusterTimeOffsetNs} is the cluster's time, which dates the heads, less this node's. */
    void setOtherHeads(List<QueueHead> heads, long newClusterTimeOffsetNs) {
        otherHeads = heads;
        clusterTimeOffsetNs = newClusterTimeOffsetNs;
    }

    QueueHead describeHead() {
        return waiters.isEmpty()
                ? QueueHead.NONE
                : new QueueHead(waiters.first().avatarCount, waiters.first().clusterStartMs);
    }

    boolean hasWaitersAtAnyShard() {
        return avatarCount > 0 || !otherHeads.isEmpty();
    }

    int getAvatarCount() {
        return avatarCount;
    }

    /** Renews the waiter with {@code key}, and returns false if there is none. */
    boolean tryRenew(long key, long nowNs) {
        Waiter waiter = waitersByKey.get(key);
        if (waiter != null) {
            waiter.renewalNs = nowNs;
        }
        return waiter != null;
    }

    /** Renews or adds the waiter, and returns false if the queue is full or off. The last group may exceed the limit. */
    boolean tryJoin(long key, int entrantCount, long ageNs, long nowNs) {
        if (!waitersByKey.containsKey(key) && avatarCount < maxAvatarCount) {
            long startNs = nowNs - (nowNs < restorationEndNs ? ageNs : 0);
            var waiter = new Waiter(
                    key, entrantCount, startNs, TimeUnit.NANOSECONDS.toMillis(startNs + clusterTimeOffsetNs));
            waiter.index = waiters.size();
            waitersByKey.put(key, waiter);
            waiters.add(waiter);
            avatarCount += entrantCount;
        }
        return tryRenew(key, nowNs);
    }

    /** Returns {@link #CALLED}, also for an unknown key, or else one more than the groups that are ahead in all home shards, estimated from this one. */
    int findPosition(long key) {
        Waiter waiter = waitersByKey.get(key);
        return waiter == null || waiter.calledNs != NEVER
                ? CALLED
                : waiter.index * shardCount
                        + 1
                        + (int) streamEarlierHeads(waiter).count();
    }

    /** Makes a waiter that was called in vain wait for the next call. */
    void cancelCall(long key) {
        Waiter waiter = waitersByKey.get(key);
        if (waiter != null) {
            waiter.calledNs = NEVER;
        }
    }

    void removeWaiter(long key) {
        Waiter waiter = waitersByKey.remove(key);
        if (waiter != null) {
            waiters.remove(waiter);
            avatarCount -= waiter.avatarCount;
        }
    }

    /**
     * Calls the first waiters, as long as each fits into {@code freeCount} and all fit into {@code maxCalledCount}. The first needs only
     * the former, and none overtakes it, so a large group does not starve. Call it in every tick.
     *
     * @return the keys of those that had not been called yet
     */
    List<Long> callWaiters(long freeCount, long maxCalledCount, long nowNs) {
        if (nowNs >= numberingDueNs) {
            numberingDueNs = nowNs + NUMBERING_INTERVAL_NS;
            renumberWaiters(nowNs);
        }
        List<Long> calledKeys = new ArrayList<>();
        long calledCount = 0;
        for (Waiter waiter : waiters) {
            if (waiter.avatarCount
                                    + streamEarlierHeads(waiter)
                                            .mapToInt(QueueHead::avatarCount)
                                            .sum()
                            > freeCount
                    || (calledCount > 0 && calledCount + waiter.avatarCount > maxCalledCount)) {
                break;
            }
            calledCount += waiter.avatarCount;
            if (waiter.calledNs == NEVER) {
                waiter.calledNs = nowNs;
                calledKeys.add(waiter.key);
            }
        }
        return calledKeys;
    }

    private Stream<QueueHead> streamEarlierHeads(Waiter waiter) {
        return otherHeads.stream().filter(head -> head.startTimeMs() < waiter.clusterStartMs);
    }

    private void renumberWaiters(long nowNs) {
        waiters.stream()
                .filter(waiter -> nowNs - waiter.renewalNs >= LEASE_NS || waiter.calledNs <= nowNs - maxCallNs)
                .toList()
                .forEach(waiter -> removeWaiter(waiter.key));
        int index = 0;
        for (Waiter waiter : waiters) {
            waiter.index = index++;
        }
    }
}
