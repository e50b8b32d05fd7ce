package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.TOLERATED_DELAY_MS;
import static dev.throng.gateway.GatewayTiming.TOLERATED_WORK_MS;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Advertisement.Lateness;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * How late a gateway is against the median of its peers. It is a pure function of their advertisements.
 *
 * @param excessCount the sessions that the gateway should and may shed now
 * @param targets the peers that can take sessions of a late gateway
 * @param lateVerdictById the late gateways that have not been emptied, which can include this one
 */
record PeerComparison(Verdict verdict, int excessCount, List<Target> targets, Map<Integer, Verdict> lateVerdictById) {
    enum Verdict {
        PUNCTUAL,
        /** Within the hysteresis, or late but not allowed to shed: the gateway neither sheds nor is refilled. */
        MARGINAL,
        /** Late because of its sessions. */
        OVERLOADED,
        /** Late with any number of sessions. */
        SLOW;

        boolean isLate() {
            return this == OVERLOADED || this == SLOW;
        }
    }

    /** {@code headroom} is the number of sessions that this gateway may send to {@code endpoint}. */
    record Target(Endpoint endpoint, int headroom) {}

    /** The tolerance is at least this fraction of the median, since the spread between gateways grows with it. */
    private static final double TOLERATED_MEDIAN_FRACTION = 0.5;

    private static final double PUNCTUAL_TOLERANCE_FRACTION = 0.3;

    /** Only this many gateways shed at once, so that a brief cause moves few sessions and the effect shows before more follow. */
    static final int MAX_SHEDDING_COUNT = 2;

    /** So many late gateways are more than two failures and their targets, so they probably share a cause. */
    private static final int WIDESPREAD_OVERLOAD_GATEWAY_COUNT = 2 * MAX_SHEDDING_COUNT + 1;

    /** Their peers then have little room, and a large step would saturate those beyond the end of the cause. */
    private static final double WIDESPREAD_OVERLOAD_STEP_FRACTION = 0.08;

    /** A gateway counts as emptied at this fraction of its peers' mean session count, since some clients cannot migrate. */
    private static final double EMPTIED_FRACTION = 0.05;

    /** {@code peers} are the available gateways other than {@code own}. */
    static PeerComparison compareWithPeers(Advertisement.Gateway own, List<Advertisement.Gateway> peers) {
        Lateness median = peers.isEmpty()
                ? own.lateness()
                : Lateness.computeMedian(
                        peers.stream().map(Advertisement.Gateway::lateness).toList());
        Verdict verdict = classifyLateness(own.lateness(), median);
        Map<Integer, Verdict> lateVerdictById = findLateGateways(own, peers, median);
        if (!verdict.isLate()) {
            return new PeerComparison(verdict, 0, List.of(), lateVerdictById);
        }
        // The order does not depend on the noisy lateness, so that all gateways agree on it.
        List<Integer> sheddingOrder = lateVerdictById.keySet().stream()
                .sorted(Comparator.comparing(gatewayId -> lateVerdictById.get(gatewayId) != Verdict.SLOW))
                .toList();
        if (sheddingOrder.indexOf(own.getGatewayId()) >= MAX_SHEDDING_COUNT) {
            return new PeerComparison(Verdict.MARGINAL, 0, List.of(), lateVerdictById);
        }
        List<Advertisement.Gateway> receivers = peers.stream()
                .filter(peer -> !classifyLateness(peer.lateness(), median).isLate())
                .toList();
        int senderCount = Math.clamp(lateVerdictById.size(), 1, MAX_SHEDDING_COUNT);
        List<Target> targets = listTargets(receivers, senderCount, Advertisement.Gateway::usableCapacity);
        if (verdict == Verdict.SLOW && sumHeadroom(targets) <= own.sessionCount()) {
            // A peer that was late until recently is better than a gateway that is slow now.
            targets = listTargets(receivers, senderCount, Advertisement.Gateway::sessionCapacity);
        }
        int excessCount = verdict == Verdict.SLOW ? own.sessionCount() : estimateExcess(own, median);
        if (lateVerdictById.size() >= WIDESPREAD_OVERLOAD_GATEWAY_COUNT
                && own.lateness().workMs() >= GatewayTiming.SATURATED_WORK_MS) {
            excessCount = Math.min(excessCount, (int) (own.sessionCount() * WIDESPREAD_OVERLOAD_STEP_FRACTION));
        }
        return new PeerComparison(verdict, (int) Math.min(excessCount, sumHeadroom(targets)), targets, lateVerdictById);
    }

    /** Returns how many more sessions {@code gateway} can take before it reaches {@code capacity} or saturates. */
    static int computeHeadroom(Advertisement.Gateway gateway, int capacity) {
        return Math.min(capacity, estimateSaturationCount(gateway)) - gateway.sessionCount();
    }

    static long sumHeadroom(List<Target> targets) {
        return targets.stream().mapToLong(Target::headroom).sum();
    }

    private static Map<Integer, Verdict> findLateGateways(
            Advertisement.Gateway own, List<Advertisement.Gateway> peers, Lateness median) {
        double meanSessionCount = peers.stream()
                .mapToInt(Advertisement.Gateway::sessionCount)
                .average()
                .orElse(0);
        Map<Integer, Verdict> verdictById = new TreeMap<>();
        Stream.concat(peers.stream(), Stream.of(own))
                .filter(gateway -> gateway.sessionCount() > meanSessionCount * EMPTIED_FRACTION)
                .forEach(gateway ->
                        verdictById.put(gateway.getGatewayId(), classifyLateness(gateway.lateness(), median)));
        verdictById.values().removeIf(verdict -> !verdict.isLate());
        return verdictById;
    }

    private static Verdict classifyLateness(Lateness lateness, Lateness median) {
        double delayRatio = divideByTolerance(lateness.delayMs(), median.delayMs(), TOLERATED_DELAY_MS);
        double workRatio = divideByTolerance(lateness.workMs(), median.workMs(), TOLERATED_WORK_MS);
        if (delayRatio > 1) {
            return Verdict.SLOW;
        }
        if (lateness.workMs() >= GatewayTiming.SATURATED_WORK_MS && median.workMs() < GatewayTiming.TARGET_WORK_MS) {
            return Verdict.OVERLOADED;
        }
        return Math.max(delayRatio, workRatio) > PUNCTUAL_TOLERANCE_FRACTION ? Verdict.MARGINAL : Verdict.PUNCTUAL;
    }

    private static double divideByTolerance(int valueMs, int medianMs, int minToleranceMs) {
        return (valueMs - medianMs) / Math.max(minToleranceMs, medianMs * TOLERATED_MEDIAN_FRACTION);
    }

    /** The work of a late thread is an estimate, so one step sheds at most half of them. */
    private static int estimateExcess(Advertisement.Gateway own, Lateness median) {
        return (int) (own.sessionCount()
                * Math.min(0.5, 1 - (double) median.workMs() / own.lateness().workMs()));
    }

    private static List<Target> listTargets(
            List<Advertisement.Gateway> receivers, int senderCount, ToIntFunction<Advertisement.Gateway> getCapacity) {
        return receivers.stream()
                .map(peer -> new Target(
                        Endpoint.of(peer.descriptor()),
                        computeHeadroom(peer, getCapacity.applyAsInt(peer)) / senderCount))
                .filter(target -> target.headroom > 0)
                .toList();
    }

    /** Returns the session count at which the frames of one tick would take {@link GatewayTiming#TARGET_WORK_MS}. */
    private static int estimateSaturationCount(Advertisement.Gateway gateway) {
        int workMs = gateway.lateness().workMs();
        return workMs < Lateness.RESOLUTION_MS
                ? Integer.MAX_VALUE
                : (int) ((double) gateway.sessionCount() * GatewayTiming.TARGET_WORK_MS / workMs);
    }
}
