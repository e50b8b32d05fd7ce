package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;

/** Limits how fast sessions leave a draining gateway, and how fast they arrive from others. */
final class MigrationPacer {
    private static final int REDIRECTS_PER_SECOND = 1_500;
    private static final int BURST_REDIRECTS = 50;
    private static final int ARRIVALS_PER_SECOND = 800;

    /** Two whole groups can arrive without delay. */
    private static final int BURST_ARRIVALS = 2 * Limits.MAX_GROUP_SIZE;

    /** A client that has not migrated by then is disconnected, and fails over. */
    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private static final byte[] READY = GatewayMessage.CODEC.encode(new GatewayMessage.Ready());

    private final Clock clock;
    private final TokenBucket redirectBudget;
    private final TokenBucket arrivalBudget;
    private final LinkedHashSet<ClientChannel> waitingArrivals = new LinkedHashSet<>();
    private volatile boolean draining;
    private volatile long drainStartNs;

    MigrationPacer(Clock clock) {
        this.clock = clock;
        redirectBudget = new TokenBucket(REDIRECTS_PER_SECOND, BURST_REDIRECTS, clock.nanoTime());
        arrivalBudget = new TokenBucket(ARRIVALS_PER_SECOND, BURST_ARRIVALS, clock.nanoTime());
    }

    void setDraining(boolean draining) {
        if (draining && !this.draining) {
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

    /** Answers {@code Ready} in turn. The client stays on its old gateway meanwhile, so waiting delays no input. */
    void admitMigration(ClientChannel channel) {
        waitingArrivals.add(channel);
    }

    long poll(long nowNs) {
        while (!waitingArrivals.isEmpty()) {
            if (!waitingArrivals.getFirst().isClosed() && !arrivalBudget.tryTake(1, nowNs)) {
                return nowNs + TimeUnit.MILLISECONDS.toNanos(5);
            }
            ClientChannel channel = waitingArrivals.removeFirst();
            if (!draining) {
                channel.execute(() -> channel.offerMessage(READY));
            }
        }
        return Long.MAX_VALUE;
    }
}
