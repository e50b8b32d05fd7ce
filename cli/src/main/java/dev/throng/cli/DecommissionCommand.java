package dev.throng.cli;

import dev.throng.loadtest.cluster.Polling;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng decommission}. */
@Command(
        name = "decommission",
        description =
                "Moves a node's regions, sessions and replicas to other nodes, and waits until it may be deleted.")
final class DecommissionCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Parameters(paramLabel = "ADMIN_URL", description = "The node's admin address.")
    String address = "";

    @Option(names = "--cancel", description = "Returns the node to service.")
    boolean cancel;

    @Option(names = "--timeout-seconds", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    @Override
    public Integer call() throws IOException {
        UsageException.requireRange("--timeout-seconds", timeoutSeconds, 0, Integer.MAX_VALUE);
        try (var admin = new AdminClient(credentials.getCredentials())) {
            admin.setDecommissioning(address, !cancel);
            if (!cancel) {
                Polling.waitUntil(
                        address + " to become removable; its decommission continues",
                        Duration.ofSeconds(timeoutSeconds),
                        POLL_INTERVAL,
                        () -> isRemovable(admin.fetchStatus(address)));
            }
        }
        System.out.println(
                address + (cancel ? " is in service." : " is decommissioned. It and its disk may be deleted."));
        return 0;
    }

    private boolean isRemovable(NodeStatus status) throws IOException {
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
