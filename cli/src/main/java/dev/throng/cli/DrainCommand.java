package dev.throng.cli;

import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code throng drain}. */
@Command(
        name = "drain",
        description =
                "Moves a server's regions and sessions to others. It keeps running, and a node keeps its replicas.")
final class DrainCommand extends OutOfServiceCommand {
    DrainCommand() {
        super(
                120,
                "to drain",
                "is drained. A node keeps its replicas; run 'throng decommission' before you remove one.");
    }

    @Override
    void sendRequest(AdminClient admin) throws IOException {
        admin.setDraining(address, !cancel);
    }

    @Override
    boolean isComplete(NodeStatus status) {
        return status.drained();
    }
}
