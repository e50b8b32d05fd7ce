package dev.throng.world.region;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeState;
import dev.throng.world.shard.Command;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Restarts a region's logout timeouts while its clients may be sending to gateways in another partition, since missing inputs
 * then prove nothing. A partition looks like dead nodes, so the side with the majority gives up after a time.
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
        int liveCount = 0;
        int missingCount = 0;
        int recentlyMissingCount = 0;
        for (Advertisement.Node node : directory.listNodes()) {
            int nodeId = node.descriptor().nodeId();
            if (directory.isLive(nodeId)) {
                liveCount++;
            } else if (node.state() == NodeState.ACTIVE) {
                missingCount++;
                recentlyMissingCount += directory.getSuspicionAgeNs(nodeId) < MAJORITY_TIMEOUT_NS ? 1 : 0;
            }
        }
        int missingGatewayCount = 0;
        boolean anyGatewayLive = false;
        for (Advertisement.Gateway gateway : directory.listGateways()) {
            if (directory.isGatewayLive(gateway.getGatewayId())) {
                anyGatewayLive = true;
            } else if (!gateway.isEmbedded() && !gateway.draining()) {
                missingGatewayCount++;
            }
        }
        int missingNodeCount = missingCount >= liveCount ? missingCount : recentlyMissingCount;
        return missingNodeCount + missingGatewayCount >= MIN_SERVING_PARTITION_SIZE
                || (missingGatewayCount > 0 && !anyGatewayLive);
    }
}
