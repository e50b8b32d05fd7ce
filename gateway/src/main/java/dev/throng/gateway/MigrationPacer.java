package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Limits how fast sessions leave this gateway, to drain or to balance it, and how fast they arrive from others. */
final class MigrationPacer {
    private static final int REDIRECTS_PER_SECOND = 500;

    /** A drain is faster than that if it would otherwise take longer than this. */
    private static final int DRAIN_SECONDS = 3;

    private static final int BURST_REDIRECTS = 50;
    private static final int ARRIVALS_PER_SECOND = 800;
    private static final long ARRIVAL_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Two whole groups can arrive without delay. */
    private static final int BURST_ARRIVALS = 2 * Limits.MAX_GROUP_SIZE;

    /** A client that has not migrated by then is disconnected, and fails over. */
    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

    private final Clock clock;
    private TokenBucket redirectBudget;
    private volatile Queue<Endpoint> plannedTargets = new ConcurrentLinkedQueue<>();
    private final TokenBucket arrivalBudget;
    private final LinkedHashSet<ClientChannel> waitingArrivals = new LinkedHashSet<>();
    private volatile boolean draining;
    private volatile long drainStartNs;

    MigrationPacer(Clock clock) {
        this.clock = clock;
        redirectBudget = new TokenBucket(REDIRECTS_PER_SECOND, BURST_REDIRECTS, clock.nanoTime());
        arrivalBudget = new TokenBucket(ARRIVALS_PER_SECOND, BURST_ARRIVALS, clock.nanoTime());
    }

    synchronized void setDraining(boolean draining, int sessionCount) {
        int rate = Math.max(REDIRECTS_PER_SECOND, draining ? sessionCount / DRAIN_SECONDS : 0);
        if (draining != this.draining) {
            redirectBudget = new TokenBucket(rate, BURST_REDIRECTS, clock.nanoTime());
            drainStartNs = clock.nanoTime();
        }
        this.draining = draining;
    }

    /** Any thread may call it. */
    boolean isDraining() {
        return draining;
    }

    /** Any thread may call it. */
    boolean isDrainOverdue() {
        return draining && clock.nanoTime() - drainStartNs >= DRAIN_TIMEOUT_NS;
    }

    /** Any thread may call it. */
    synchronized boolean tryTakeRedirect() {
        return redirectBudget.tryTake(1, clock.nanoTime());
    }

    /** Replaces the previous plan of the {@link BalancePlanner}. */
    void setPlannedTargets(List<Endpoint> targets) {
        plannedTargets = new ConcurrentLinkedQueue<>(targets);
    }

    /** Returns the target of a planned redirect, if one is due. Any thread may call it. */
    @Nullable
    Endpoint takePlannedTarget() {
        return !plannedTargets.isEmpty() && tryTakeRedirect() ? plannedTargets.poll() : null;
    }

    /** Answers {@code Ready} in turn, if connected. The client stays on its old gateway meanwhile, so waiting delays no input. */
    void admitMigration(ClientChannel channel) {
        waitingArrivals.add(channel);
    }

    long poll(long nowNs, ClusterHealth health) {
        if (health.isDisconnected(nowNs)) {
            waitingArrivals.clear();
        } else if (!waitingArrivals.isEmpty() && !health.isConfirmed(nowNs)) {
            health.requestCheck();
            return nowNs + ARRIVAL_POLL_INTERVAL_NS;
        }
        while (!waitingArrivals.isEmpty()) {
            if (!waitingArrivals.getFirst().isClosed() && !arrivalBudget.tryTake(1, nowNs)) {
                return nowNs + ARRIVAL_POLL_INTERVAL_NS;
            }
            ClientChannel channel = waitingArrivals.removeFirst();
            if (!draining) {
                channel.execute(channel::offerReady);
            }
        }
        return Long.MAX_VALUE;
    }
}
