package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.DRAIN_SECONDS;
import static dev.throng.gateway.GatewayTiming.DRAIN_TIMEOUT_NS;
import static dev.throng.gateway.GatewayTiming.SHEDDING_SECONDS;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.TokenBucket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Limits how fast sessions leave this gateway, to drain, shed or balance. */
final class MigrationPacer {
    private static final int REDIRECTS_PER_SECOND = 500;

    /** A gateway that runs only this often still reaches its rate. */
    private static final int BURSTS_PER_SECOND = 10;

    private final Clock clock;
    private TokenBucket redirectBudget;
    private volatile RedirectPlan plan = RedirectPlan.EMPTY;
    private volatile Queue<GatewayMessage.Redirect> plannedRedirects = new ConcurrentLinkedQueue<>();
    private volatile boolean draining;
    private volatile long drainStartNs;

    MigrationPacer(Clock clock) {
        this.clock = clock;
        redirectBudget = createRedirectBudget(0, clock.nanoTime());
    }

    synchronized void setDraining(boolean draining, int sessionCount) {
        if (draining != this.draining) {
            redirectBudget = createRedirectBudget(draining ? sessionCount / DRAIN_SECONDS : 0, clock.nanoTime());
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

    /** Replaces the previous plan of the {@link SessionBalancer}. */
    synchronized void setPlan(RedirectPlan newPlan, int sessionCount) {
        if (!draining && newPlan.isShedding() != plan.isShedding()) {
            redirectBudget =
                    createRedirectBudget(newPlan.isShedding() ? sessionCount / SHEDDING_SECONDS : 0, clock.nanoTime());
        }
        plan = newPlan;
        plannedRedirects = new ConcurrentLinkedQueue<>(newPlan.redirects());
    }

    /** Any thread may call it. */
    boolean isShedding() {
        return plan.isShedding();
    }

    /** Any thread may call it. */
    List<Endpoint> getLoginTargets() {
        return plan.loginTargets();
    }

    /** Any thread may call it. */
    boolean hasPlannedRedirects() {
        return !plannedRedirects.isEmpty();
    }

    /** Returns a planned redirect, if one is due. Any thread may call it. */
    GatewayMessage.@Nullable Redirect takePlannedRedirect() {
        return hasPlannedRedirects() && tryTakeRedirect() ? plannedRedirects.poll() : null;
    }

    private static TokenBucket createRedirectBudget(int requiredRate, long nowNs) {
        int rate = Math.max(REDIRECTS_PER_SECOND, requiredRate);
        return new TokenBucket(rate, rate / BURSTS_PER_SECOND, nowNs);
    }
}
