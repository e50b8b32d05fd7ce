package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Plans one gateway's redirects: by its lateness while it is late, and otherwise by session counts. */
final class SessionBalancer {
    /** A gateway whose sessions have grown by this fraction within 3 s has taken a burst of failovers or logins. */
    private static final double MIN_BURST_FRACTION = 0.2;

    private final int[] recentSessionCounts = new int[3 * GatewayTiming.SAMPLES_PER_SECOND];
    private final BalancePlanner planner;
    private final RandomGenerator random;
    private final SheddingBudget budget = new SheddingBudget();
    private final ReliefCheck relief = new ReliefCheck();
    private CapacityState capacity;
    private long sampleCount;
    private long countIndex;

    SessionBalancer(int ownId, int sessionCapacity, RandomGenerator random) {
        this.random = random;
        planner = new BalancePlanner(ownId, random);
        capacity = CapacityState.createInitial(sessionCapacity);
    }

    int getUsableCapacity() {
        return capacity.usableCapacity();
    }

    /** Returns whether the {@link SheddingBudget} has no permit left, or the {@link ReliefCheck} has failed. */
    boolean isSuspended() {
        return budget.isSuspended() || relief.isStopped();
    }

    /**
     * Returns the plan that replaces the current one, if any. Call it after each sample of the {@link LatenessMonitor}.
     *
     * @param own has this gateway's current session count and lateness
     * @param available the advertisements of the available gateways of all pools
     * @param failing as {@link LatenessMonitor#isFailing}
     */
    Optional<RedirectPlan> planRedirects(
            Advertisement.Gateway own, List<Advertisement.Gateway> available, boolean failing) {
        List<Advertisement.Gateway> gateways = available.stream()
                .filter(gateway -> gateway.pool().equals(own.pool()))
                .toList();
        List<Advertisement.Gateway> peers = listPeers(own, gateways);
        boolean poolFailing =
                failing && peers.stream().allMatch(peer -> peer.lateness().delayMs() >= GatewayTiming.FAILURE_DELAY_MS);
        PeerComparison comparison =
                PeerComparison.compareWithPeers(own, poolFailing ? listPeers(own, available) : peers);
        // Opening their views is work that ends by itself, and that shedding would repeat.
        recentSessionCounts[(int) (countIndex++ % recentSessionCounts.length)] = own.sessionCount();
        boolean absorbing =
                own.sessionCount() > Arrays.stream(recentSessionCounts).min().orElseThrow() * (1 + MIN_BURST_FRACTION);
        budget.applySample(
                comparison.lateVerdictById(),
                gateways.stream()
                        .collect(Collectors.toMap(
                                Advertisement.Gateway::getGatewayId, Advertisement.Gateway::sessionCount)));
        relief.applySample(comparison.verdict());
        boolean overloaded = comparison.verdict() == PeerComparison.Verdict.OVERLOADED;
        if (overloaded && capacity.isReductionDue()) {
            relief.judgePreviousSteps(own);
        }
        if ((overloaded && relief.isStopped())
                || (overloaded && absorbing)
                || (comparison.verdict().isLate() && !budget.allowsShedding(comparison.verdict()))) {
            comparison =
                    new PeerComparison(PeerComparison.Verdict.MARGINAL, 0, List.of(), comparison.lateVerdictById());
        }
        capacity = capacity.applySample(comparison, own.sessionCount(), own.sessionCapacity());
        if (capacity.isConfirmedLate()) {
            sampleCount = 0;
            int redirectCount = Math.clamp(own.sessionCount() - capacity.usableCapacity(), 0, comparison.excessCount());
            return Optional.of(RedirectPlan.planShedding(comparison.targets(), redirectCount, random));
        }
        return sampleCount++ % GatewayTiming.SAMPLES_PER_SECOND == 0
                ? Optional.of(RedirectPlan.planBalancing(
                        planner.planRedirects(gateways, own.sessionCount()), listLoginTargets(own, peers)))
                : Optional.empty();
    }

    private static List<Advertisement.Gateway> listPeers(
            Advertisement.Gateway own, List<Advertisement.Gateway> gateways) {
        return gateways.stream()
                .filter(gateway -> gateway.getGatewayId() != own.getGatewayId())
                .toList();
    }

    /** Admission sums the gateways' capacities, so one that is out of CPU time passes its logins on. */
    private static List<Endpoint> listLoginTargets(Advertisement.Gateway own, List<Advertisement.Gateway> peers) {
        boolean full = own.measuredCapacity() < own.sessionCapacity() && own.sessionCount() >= own.measuredCapacity();
        return peers.stream()
                .filter(peer -> full && peer.sessionCount() < peer.getSessionLimit())
                .map(peer -> Endpoint.of(peer.descriptor()))
                .toList();
    }
}
