package dev.throng.world.shard;

import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.SessionCapacity;
import java.util.List;
import java.util.function.ToIntFunction;

/** Derives the cluster's admission limits from the advertisements. */
public final class AdmissionLimits {
    private AdmissionLimits() {}

    public static AdmissionStatus assessCluster(Directory directory) {
        return assessCluster(directory, Advertisement.Shard::absentMemberCount);
    }

    /** {@code countAbsentMembers} lets a home shard replace its own advertised count with the exact one. */
    public static AdmissionStatus assessCluster(
            Directory directory, ToIntFunction<Advertisement.Shard> countAbsentMembers) {
        long nodeCapacity = directory.listAvailableNodes().stream()
                .mapToLong(node -> node.descriptor().capacity())
                .sum();
        List<Advertisement.Gateway> gateways = directory.listAvailableGateways();
        long priorityLimit = (long) (nodeCapacity * Capacity.CROSSING);
        return new AdmissionStatus(
                directory.listNodes().stream()
                        .filter(node -> !directory.isSuspected(node.descriptor().nodeId()))
                        .mapToLong(Advertisement.Node::avatarCount)
                        .sum(),
                directory.getShards().stream().mapToInt(countAbsentMembers).sum(),
                directory.getShards().stream()
                        .mapToLong(Advertisement.Shard::queuedCount)
                        .sum(),
                (long) (nodeCapacity * Capacity.HOTSPOT_ENTRY),
                (long) (nodeCapacity * Capacity.ENTRY),
                gateways.isEmpty() ? nodeCapacity : computeGatewayLimit(gateways),
                // A few avatars more do not saturate a gateway, so its configured capacity is their limit.
                gateways.isEmpty()
                        ? priorityLimit
                        : Math.min(
                                priorityLimit,
                                gateways.stream()
                                        .mapToLong(Advertisement.Gateway::sessionCapacity)
                                        .sum()),
                directory.getSettings().values().admission().reservedAvatars());
    }

    /** The measured capacities need no reserve: after losing a third of the gateways, the others are slower but keep up. */
    private static long computeGatewayLimit(List<Advertisement.Gateway> gateways) {
        return Math.min(
                gateways.stream()
                        .mapToLong(Advertisement.Gateway::measuredCapacity)
                        .sum(),
                SessionCapacity.computeAdmissionLimit(
                        gateways.stream().mapToInt(Advertisement.Gateway::sessionCapacity)));
    }
}
