package dev.throng.cli;

import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code throng decommission}. */
@Command(
        name = "decommission",
        description =
                "Moves a node's regions, sessions and replicas to other nodes, and waits until it may be deleted.")
final class DecommissionCommand extends OutOfServiceCommand {
    DecommissionCommand() {
        super(
                600,
                "to become removable; its decommission continues",
                "is decommissioned. It and its disk may be deleted.");
    }

    @Override
    void sendRequest(AdminClient admin) throws IOException {
        admin.setDecommissioning(address, !cancel);
    }

    @Override
    boolean isComplete(NodeStatus status) throws IOException {
        WorldStatus.Decommission progress = status.world().decommission();
        if (progress == null) {
            throw new IOException("the decommission of %s was cancelled".formatted(address));
        }
        if (progress.blockedReason() != null) {
            throw new IOException(
                    "%s must not be deleted: remainingReplicaCount=%d, and %s. Add a node, or use --cancel"
                            .formatted(address, progress.remainingReplicaCount(), progress.blockedReason()));
        }
        return status.removable();
    }
}
