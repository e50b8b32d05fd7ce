package dev.throng.gateway.area;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the {@linkplain AreaKeys area keys} among the gateways of a pool, in ranges whose sessions are proportional to the gateways'
 * capacities. Every gateway derives the same map from the advertisements, so there is no coordinator. Any thread may use it.
 */
final class AreaMap {
    /** A gateway is balanced within this fraction of its share, and two whole groups. */
    private static final double TOLERATED_SHARE_FRACTION = 0.2;

    private static final int TOLERATED_SESSION_COUNT = 2 * Limits.MAX_GROUP_SIZE;

    /** The ranges of a growing population shift by about this fraction of all sessions, and adjacent keys cost a mirror little. */
    private static final double TOLERATED_DISTANCE = 0.015;

    private enum Load {
        LOW,
        BALANCED,
        HIGH,
        UNAVAILABLE
    }

    private record Sample(int key, double sessionCount) {}

    private final List<Advertisement.Gateway> gateways;
    private final List<Load> loads;
    private final int ownIndex;
    private final int[] sampleKeys;

    /** The fraction of all sessions before each sample, and 1 after the last. */
    private final double[] sampleFractions;

    /** The fraction of all capacity before each gateway, and 1 after the last. */
    private final double[] rangeStarts;

    /** The redirects that this gateway may still send to each. All gateways together then stay within a target's free capacity. */
    private final AtomicIntegerArray redirectBudgets;

    /**
     * @param members the pool's gateways, with this one. A failed or draining one keeps its range, so that a restart shifts no other
     * @param available the members that serve sessions. At least one has advertised a key
     */
    AreaMap(int ownId, List<Advertisement.Gateway> members, List<Advertisement.Gateway> available) {
        // Consecutive identifiers often share a rack or zone, and neighbours stand in for each other.
        gateways = members.stream()
                .sorted(Comparator.comparingLong(gateway -> new SplittableRandom(gateway.getGatewayId()).nextLong()))
                .toList();
        ownIndex = gateways.stream()
                .map(Advertisement.Gateway::getGatewayId)
                .toList()
                .indexOf(ownId);
        List<Sample> samples = available.stream()
                .flatMap(gateway -> gateway.areaKeys().stream()
                        .map(key -> new Sample(
                                key,
                                (double) gateway.sessionCount()
                                        / gateway.areaKeys().size())))
                .sorted(Comparator.comparingInt(Sample::key))
                .toList();
        sampleKeys = samples.stream().mapToInt(Sample::key).toArray();
        sampleFractions = accumulateFractions(
                samples.stream().mapToDouble(Sample::sessionCount).toArray());
        rangeStarts = accumulateFractions(gateways.stream()
                .mapToDouble(Advertisement.Gateway::sessionCapacity)
                .toArray());
        loads = classifyLoads(gateways, available);
        redirectBudgets = new AtomicIntegerArray(gateways.size());
        for (int index = 0; index < gateways.size(); index++) {
            Advertisement.Gateway gateway = gateways.get(index);
            if (loads.get(index) == Load.LOW || loads.get(index) == Load.BALANCED) {
                redirectBudgets.set(
                        index, Math.ceilDiv(gateway.getSessionLimit() - gateway.sessionCount(), available.size()));
            }
        }
    }

    /** Returns where a login belongs: the gateway of its range, or else the nearest with room. It is null if the login stays here. */
    @Nullable
    Endpoint takeLoginTarget(int key) {
        int ownerIndex = findOwnerIndex(findFraction(key));
        for (int attempt = 0; attempt < 2 * gateways.size(); attempt++) {
            int index = ownerIndex + (attempt % 2 == 0 ? -attempt / 2 : (attempt + 1) / 2);
            if (index == ownIndex && redirectBudgets.get(index) > 0) {
                return null;
            }
            if (index >= 0 && index < gateways.size() && redirectBudgets.getAndDecrement(index) > 0) {
                return Endpoint.of(gateways.get(index).descriptor());
            }
        }
        return null;
    }

    /** Returns whether an established session with {@code key} should move: it is far from this gateway's range, or its move levels the loads. */
    boolean isMisplaced(int key) {
        double fraction = findFraction(key);
        int ownerIndex = findOwnerIndex(fraction);
        return ownerIndex != ownIndex
                && (fraction < rangeStarts[ownIndex] - TOLERATED_DISTANCE
                        || fraction > rangeStarts[ownIndex + 1] + TOLERATED_DISTANCE
                        || loads.get(ownerIndex) == Load.LOW
                        || loads.get(ownIndex) == Load.HIGH);
    }

    /** Returns the gateway of {@code key} if it has room, for which it reserves {@code sessionCount}. */
    @Nullable
    Endpoint takeMoveTarget(int key, int sessionCount) {
        int ownerIndex = findOwnerIndex(findFraction(key));
        // A move costs both gateways more than it saves them for many seconds.
        return !isLate(ownIndex) && !isLate(ownerIndex) && redirectBudgets.getAndAdd(ownerIndex, -sessionCount) > 0
                ? Endpoint.of(gateways.get(ownerIndex).descriptor())
                : null;
    }

    private boolean isLate(int index) {
        Advertisement.Lateness lateness = gateways.get(index).lateness();
        return Math.max(lateness.workMs(), lateness.delayMs()) >= Limits.TICK_MS;
    }

    /** Returns the fraction of all sessions with a smaller key. */
    private double findFraction(int key) {
        int index = Arrays.binarySearch(sampleKeys, key);
        return sampleFractions[index >= 0 ? index : -index - 1];
    }

    private int findOwnerIndex(double fraction) {
        int index = Arrays.binarySearch(rangeStarts, fraction);
        return Math.min(index >= 0 ? index : -index - 2, gateways.size() - 1);
    }

    /** Returns, for each index up to and including {@code weights.length}, the fraction of the total weight before it. */
    private static double[] accumulateFractions(double[] weights) {
        var sums = new double[weights.length + 1];
        for (int index = 0; index < weights.length; index++) {
            sums[index + 1] = sums[index] + weights[index];
        }
        return Arrays.stream(sums).map(sum -> sum / sums[weights.length]).toArray();
    }

    private static List<Load> classifyLoads(
            List<Advertisement.Gateway> gateways, List<Advertisement.Gateway> available) {
        Set<Integer> availableIds =
                available.stream().map(Advertisement.Gateway::getGatewayId).collect(Collectors.toSet());
        double utilization = available.stream()
                        .mapToDouble(Advertisement.Gateway::sessionCount)
                        .sum()
                / available.stream()
                        .mapToDouble(Advertisement.Gateway::sessionCapacity)
                        .sum();
        return gateways.stream()
                .map(gateway -> availableIds.contains(gateway.getGatewayId())
                        ? classifyLoad(gateway, utilization)
                        : Load.UNAVAILABLE)
                .toList();
    }

    private static Load classifyLoad(Advertisement.Gateway gateway, double utilization) {
        double share = utilization * gateway.sessionCapacity();
        double surplus = gateway.sessionCount() - share;
        if (Math.abs(surplus) <= share * TOLERATED_SHARE_FRACTION + TOLERATED_SESSION_COUNT) {
            return Load.BALANCED;
        }
        return surplus > 0 ? Load.HIGH : Load.LOW;
    }
}
