package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Decides once a second which redirects one gateway contributes to balancing. Each gateway's share of all sessions is proportional
 * to its capacity, up to its usable capacity. Sessions move only from above a share to below one, and only from or to a gateway that is imbalanced.
 */
final class BalancePlanner {
    private static final double TOLERATED_SHARE_FRACTION = 0.2;

    /** Logins at random gateways deviate from a share by about its square root. */
    private static final double TOLERATED_STANDARD_DEVIATIONS = 6;

    /** A surplus below this fraction of the capacity harms nobody. */
    private static final double TOLERATED_CAPACITY_FRACTION = 0.04;

    /** A gateway is imbalanced after this many plans beyond its tolerance, until it is within half of it. */
    private static final int LASTING_PLAN_COUNT = 5;

    /** The fraction of an imbalance that one plan corrects. Advertisements lag, so a larger one could overshoot. */
    private static final double GAIN = 0.25;

    private static final double MAX_ARRIVALS_PER_PLAN = 200;

    private record Load(Advertisement.Gateway gateway, double surplus, boolean imbalanced) {}

    private final int ownId;
    private final RandomGenerator random;
    private Map<Integer, Integer> deviatingPlanCounts = new HashMap<>();

    BalancePlanner(int ownId, RandomGenerator random) {
        this.ownId = ownId;
        this.random = random;
    }

    /** Returns one target for each session to redirect. {@code gateways} are the available ones, this one included. */
    List<Endpoint> planRedirects(List<Advertisement.Gateway> gateways, int ownSessionCount) {
        List<Load> loads = updateLoads(gateways, ownSessionCount);
        Load own = loads.stream()
                .filter(load -> load.gateway.getGatewayId() == ownId)
                .findFirst()
                .orElse(null);
        if (own == null || own.surplus <= 0) {
            return List.of();
        }
        double totalDeficit =
                loads.stream().mapToDouble(load -> Math.max(0, -load.surplus)).sum();
        List<Endpoint> targets = new ArrayList<>();
        for (Load load : loads) {
            if (load.surplus < 0 && (own.imbalanced || load.imbalanced)) {
                double expectedCount = Math.clamp(
                                Math.min(
                                                -load.surplus,
                                                PeerComparison.computeHeadroom(
                                                        load.gateway, load.gateway.getSessionLimit()))
                                        * GAIN,
                                0,
                                MAX_ARRIVALS_PER_PLAN)
                        * own.surplus
                        / totalDeficit;
                targets.addAll(Collections.nCopies(
                        (int) (expectedCount + random.nextDouble()), Endpoint.of(load.gateway.descriptor())));
            }
        }
        Collections.shuffle(targets, random);
        return targets;
    }

    private List<Load> updateLoads(List<Advertisement.Gateway> gateways, int ownSessionCount) {
        double utilization = computeUtilization(gateways, ownSessionCount);
        Map<Integer, Integer> previousPlanCounts = deviatingPlanCounts;
        deviatingPlanCounts = new HashMap<>();
        List<Load> loads = new ArrayList<>();
        for (Advertisement.Gateway gateway : gateways) {
            int capacity = gateway.sessionCapacity();
            int sessionCount = countSessions(gateway, ownSessionCount);
            double share = isLimited(gateway, utilization) ? gateway.usableCapacity() : utilization * capacity;
            double surplus = sessionCount - share;
            double tolerance = Math.max(
                    Math.max(share * TOLERATED_SHARE_FRACTION, Math.sqrt(share) * TOLERATED_STANDARD_DEVIATIONS),
                    surplus > 0 ? capacity * TOLERATED_CAPACITY_FRACTION : 0);
            int planCount = previousPlanCounts.getOrDefault(gateway.getGatewayId(), 0);
            boolean deviating = Math.abs(surplus) > (planCount == LASTING_PLAN_COUNT ? tolerance / 2 : tolerance);
            planCount = deviating ? Math.min(planCount + 1, LASTING_PLAN_COUNT) : 0;
            deviatingPlanCounts.put(gateway.getGatewayId(), planCount);
            boolean overflowing = sessionCount > gateway.usableCapacity() && utilization < 1;
            // A rising usable capacity is filled without tolerance, so that the lateness shows its effect.
            boolean refilling = isLimited(gateway, utilization);
            loads.add(new Load(gateway, surplus, planCount == LASTING_PLAN_COUNT || overflowing || refilling));
        }
        return loads;
    }

    /** Returns the fraction of their capacity at which the gateways without a lower limit hold all remaining sessions. */
    private double computeUtilization(List<Advertisement.Gateway> gateways, int ownSessionCount) {
        double sessionCount = gateways.stream()
                .mapToDouble(gateway -> countSessions(gateway, ownSessionCount))
                .sum();
        double capacity = gateways.stream()
                .mapToDouble(Advertisement.Gateway::sessionCapacity)
                .sum();
        double utilization = sessionCount / capacity;
        List<Advertisement.Gateway> sorted = new ArrayList<>(gateways);
        sorted.sort(
                Comparator.comparingDouble(gateway -> (double) gateway.usableCapacity() / gateway.sessionCapacity()));
        for (Advertisement.Gateway gateway : sorted) {
            if (isLimited(gateway, utilization)) {
                sessionCount -= gateway.usableCapacity();
                capacity -= gateway.sessionCapacity();
                utilization = capacity > 0 ? sessionCount / capacity : 1;
            }
        }
        return utilization;
    }

    private static boolean isLimited(Advertisement.Gateway gateway, double utilization) {
        return gateway.usableCapacity() < Math.min(1, utilization) * gateway.sessionCapacity();
    }

    private int countSessions(Advertisement.Gateway gateway, int ownSessionCount) {
        return gateway.getGatewayId() == ownId ? ownSessionCount : gateway.sessionCount();
    }
}
