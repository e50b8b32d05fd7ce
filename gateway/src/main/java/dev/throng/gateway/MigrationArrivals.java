package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.ARRIVAL_POLL_INTERVAL_NS;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.TokenBucket;
import java.util.LinkedHashMap;
import java.util.stream.Stream;

/** The sessions that wait to migrate to this gateway. Use it on the cluster thread. */
final class MigrationArrivals {
    private static final int ARRIVALS_PER_SECOND = 800;

    /** Two whole groups can arrive without delay. */
    private static final int BURST_ARRIVALS = 2 * Limits.MAX_GROUP_SIZE;

    private final TokenBucket arrivalBudget;
    private final LinkedHashMap<ClientChannel, MigrationPrefetch.Request> waitingArrivals = new LinkedHashMap<>();
    private final MigrationPrefetch prefetch;

    MigrationArrivals(Mirror mirror) {
        prefetch = new MigrationPrefetch(mirror);
        arrivalBudget = new TokenBucket(ARRIVALS_PER_SECOND, BURST_ARRIVALS, mirror.nanoTime());
    }

    /** Answers {@code Ready} in turn, if connected. The client stays on its old gateway meanwhile, so waiting delays no input. */
    void admitMigration(ClientChannel channel, long avatarId) {
        waitingArrivals.putIfAbsent(channel, new MigrationPrefetch.Request(avatarId));
    }

    void onOffline(long avatarId) {
        streamNextArrivals()
                .filter(request -> request.avatarId == avatarId)
                .forEach(MigrationPrefetch.Request::onOffline);
    }

    long poll(long nowNs, ClusterHealth health, LatenessMonitor lateness, MigrationPacer departures) {
        if (health.isDisconnected(nowNs)) {
            waitingArrivals.clear();
        } else if (!waitingArrivals.isEmpty() && !health.isConfirmed(nowNs)) {
            health.requestCheck();
            return nowNs + ARRIVAL_POLL_INTERVAL_NS;
        } else if (!waitingArrivals.isEmpty() && lateness.isDelayRising()) {
            // This gateway may be about to shed, and a resume would cross its delay twice.
            return nowNs + ARRIVAL_POLL_INTERVAL_NS;
        }
        if (!waitingArrivals.isEmpty()) {
            streamNextArrivals().forEach(request -> prefetch.advanceRequest(request, nowNs));
            prefetch.flush();
        }
        while (!waitingArrivals.isEmpty()) {
            // An arrival can depend on the prefetch of an earlier one, so none overtakes another.
            ClientChannel channel = waitingArrivals.firstEntry().getKey();
            if (!channel.isClosed()
                    && !(waitingArrivals.firstEntry().getValue().isComplete(nowNs)
                            && arrivalBudget.tryTake(1, nowNs))) {
                return nowNs + ARRIVAL_POLL_INTERVAL_NS;
            }
            waitingArrivals.pollFirstEntry();
            if (!departures.isDraining() && !departures.isShedding()) {
                channel.execute(channel::offerReady);
            }
        }
        return Long.MAX_VALUE;
    }

    private Stream<MigrationPrefetch.Request> streamNextArrivals() {
        return waitingArrivals.values().stream().limit(ARRIVALS_PER_SECOND);
    }
}
