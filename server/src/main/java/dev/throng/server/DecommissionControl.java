package dev.throng.server;

import dev.throng.server.admin.ApiException;
import dev.throng.world.cluster.NodeLifecycle;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates a decommission, and stores it so that it continues after a restart. */
final class DecommissionControl {
    private static final Logger LOG = LoggerFactory.getLogger(DecommissionControl.class);

    private final DataDirectory data;
    private final boolean zooKeeperMember;

    DecommissionControl(DataDirectory data, boolean zooKeeperMember) {
        this.data = data;
        this.zooKeeperMember = zooKeeperMember;
    }

    /** Continues the decommission of an earlier run, if there is one. */
    synchronized void resumeDecommission(NodeComponents components) {
        if (data.isDecommissioning()) {
            LOG.warn("Resuming the decommission; 'throng decommission --cancel' returns the node to service");
            components.setDecommissioning(true);
        }
    }

    /** It is idempotent. Cancelling also ends a drain. */
    synchronized void setDecommissioning(NodeComponents components, boolean decommissioning) {
        if (decommissioning && !data.isDecommissioning()) {
            NodeLifecycle.Refusal refusal = zooKeeperMember
                    ? new NodeLifecycle.Refusal(
                            "it runs a member of the embedded ZooKeeper ensemble, whose members are fixed by --ensemble",
                            false)
                    : components.findDecommissionRefusal();
            if (refusal != null) {
                throw new ApiException(
                        refusal.retryable() ? ApiException.UNAVAILABLE : ApiException.CONFLICT,
                        "nodeId=%d cannot be decommissioned: %s".formatted(components.getNodeId(), refusal.reason()));
            }
        }
        try {
            data.writeDecommissioning(decommissioning);
        } catch (IOException e) {
            throw new ApiException(ApiException.UNAVAILABLE, "the decommission could not be stored: " + e);
        }
        LOG.info(decommissioning ? "Decommissioning" : "Decommission cancelled");
        components.setDecommissioning(decommissioning);
    }

    synchronized void setDraining(NodeComponents components, boolean draining) {
        if (!draining && data.isDecommissioning()) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "nodeId=%d is being decommissioned; use 'throng decommission --cancel'"
                            .formatted(components.getNodeId()));
        }
        components.setDraining(draining);
    }
}
