package dev.throng.world.region;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeState;
import dev.throng.world.cluster.ShardAvailability;
import dev.throng.world.shard.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Restarts a region's logout timeouts while its clients may be sending to gateways in another partition, since missing inputs
 * then prove nothing. A partition looks like dead nodes, so the side with the majority gives up after a time.
 *
 * <p>Missing dedicated gateways count too. They serve nobody without nodes, but their clients may reach no others, and a gateway that has
 * seen no outage restores an expired session only if it reaches the one that the client has left.
 *
 * <p>A missing node is replaced once every shard is available here and none has it as a member. It then never makes this side the minority,
 * and does not count at all if it has not run since the whole cluster restarted.
 */
final class SessionRenewal {
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAJORITY_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(15);

    /** Clients leave a gateway that does not reach two other nodes. */
    private static final int MIN_SERVING_PARTITION_SIZE = 3;

    private final Directory directory;
    private long checkDueNs;

    SessionRenewal(Directory directory, long nowNs) {
        this.directory = directory;
        checkDueNs = nowNs;
    }

    void collectCommands(long nowNs, List<Command> commands) {
        if (nowNs - checkDueNs >= 0) {
            checkDueNs = nowNs + CHECK_INTERVAL_NS;
            if (mayBePartitioned()) {
                commands.add(new Command.RenewSessions());
            }
        }
    }

    private boolean mayBePartitioned() {
        int missingGatewayCount = 0;
        boolean anyGatewayLive = false;
        for (Advertisement.Gateway gateway : directory.listGateways()) {
            if (directory.isGatewayLive(gateway.getGatewayId())) {
                anyGatewayLive = true;
            } else if (!gateway.isEmbedded() && !gateway.draining()) {
                missingGatewayCount++;
            }
        }
        return countMissingNodes() + missingGatewayCount >= MIN_SERVING_PARTITION_SIZE
                || (missingGatewayCount > 0 && !anyGatewayLive);
    }

    private int countMissingNodes() {
        int liveCount = 0;
        List<Advertisement.Node> missingNodes = new ArrayList<>();
        for (Advertisement.Node node : directory.listNodes()) {
            if (directory.isLive(node.getNodeId())) {
                liveCount++;
            } else if (node.state() == NodeState.ACTIVE) {
                missingNodes.add(node);
            }
        }
        if (missingNodes.isEmpty()) {
            return 0;
        }
        boolean worldAvailable = ShardAvailability.isWorldAvailable(directory);
        Set<Integer> memberIds = directory.getShards().stream()
                .flatMap(shard -> shard.replication().memberNodeIds().stream())
                .collect(Collectors.toSet());
        int unreplacedCount = 0;
        int recentCount = 0;
        for (Advertisement.Node node : missingNodes) {
            boolean replaced = worldAvailable && !memberIds.contains(node.getNodeId());
            boolean recent = directory.getSuspicionAgeNs(node.getNodeId()) < MAJORITY_TIMEOUT_NS;
            unreplacedCount += replaced ? 0 : 1;
            recentCount += recent && (!replaced || node.sequence() > 0) ? 1 : 0;
        }
        return unreplacedCount >= liveCount ? Math.max(unreplacedCount, recentCount) : recentCount;
    }
}
