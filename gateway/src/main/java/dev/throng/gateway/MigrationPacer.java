package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Chooses where sessions go, and limits how fast they leave for one gateway and arrive from all. */
final class MigrationPacer {
    private static final int REDIRECTS_PER_SECOND = 500;
    private static final int BURST_REDIRECTS = 25;
    private static final int ARRIVALS_PER_SECOND = 800;

    /** Two whole groups can arrive without delay. */
    private static final int BURST_ARRIVALS = 2 * Limits.MAX_GROUP_SIZE;

    /** The world drains at the same time: sessions that wait for their region's new leader move only once. */
    private static final long DRAIN_REDIRECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A client that has not migrated by then is disconnected, and fails over. */
    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private static final byte[] READY = GatewayMessage.CODEC.encode(new GatewayMessage.Ready());

    private final NodeEnvironment environment;
    private final Directory directory;
    private final NearbyNodes nearbyNodes;
    private final Int2ObjectHashMap<TokenBucket> redirectBudgets = new Int2ObjectHashMap<>();
    private final TokenBucket arrivalBudget;
    private final LinkedHashSet<ClientChannel> waitingArrivals = new LinkedHashSet<>();
    private boolean draining;
    private long drainStartNs;

    MigrationPacer(NodeEnvironment environment, Directory directory, NearbyNodes nearbyNodes) {
        this.environment = environment;
        this.directory = directory;
        this.nearbyNodes = nearbyNodes;
        arrivalBudget = new TokenBucket(ARRIVALS_PER_SECOND, BURST_ARRIVALS, nanoTime());
    }

    void setDraining(boolean draining) {
        if (draining && !this.draining) {
            drainStartNs = nanoTime();
        }
        this.draining = draining;
    }

    boolean isDraining() {
        return draining;
    }

    boolean isDrainRedirectDue() {
        return draining && nanoTime() - drainStartNs >= DRAIN_REDIRECT_DELAY_NS;
    }

    boolean isDrainOverdue() {
        return draining && nanoTime() - drainStartNs >= DRAIN_TIMEOUT_NS;
    }

    /** Returns whether a session whose avatar is in the region belongs on another gateway. */
    boolean isMisplaced(int regionId) {
        return draining || directory.findLeaderNodeId(regionId) != environment.nodeId();
    }

    /** Returns the gateway for a session whose avatar is in the region, or null if it should stay. */
    @Nullable
    Endpoint findTarget(int regionId) {
        int leaderNodeId = directory.findLeaderNodeId(regionId);
        Advertisement.Node leader = directory.findNode(leaderNodeId);
        if (leaderNodeId != environment.nodeId()
                && leader != null
                && !leader.draining()
                && directory.isLive(leaderNodeId)) {
            return Endpoint.of(leader.descriptor());
        }
        List<Endpoint> candidates = nearbyNodes.getEndpoints();
        return draining && !candidates.isEmpty()
                ? candidates.get(environment.random().nextInt(candidates.size()))
                : null;
    }

    boolean tryTakeRedirect(int targetNodeId) {
        long nowNs = nanoTime();
        return redirectBudgets
                .computeIfAbsent(targetNodeId, _ -> new TokenBucket(REDIRECTS_PER_SECOND, BURST_REDIRECTS, nowNs))
                .tryTake(1, nowNs);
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
                channel.offerMessage(READY);
            }
        }
        return Long.MAX_VALUE;
    }

    private long nanoTime() {
        return environment.clock().nanoTime();
    }
}
