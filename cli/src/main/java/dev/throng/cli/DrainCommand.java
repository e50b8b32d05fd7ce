package dev.throng.cli;

import dev.throng.loadtest.cluster.Polling;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng drain}. */
@Command(
        name = "drain",
        description =
                "Moves a server's regions and sessions to others. It keeps running, and a node keeps its replicas.")
final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Parameters(paramLabel = "ADMIN_URL", description = "The admin address of a node or gateway.")
    String address = "";

    @Option(names = "--cancel", description = "Returns the node to service.")
    boolean cancel;

    @Option(names = "--timeout-seconds", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 120;

    @Override
    public Integer call() throws IOException {
        UsageException.requireRange("--timeout-seconds", timeoutSeconds, 0, Integer.MAX_VALUE);
        try (var admin = new AdminClient(credentials.getCredentials())) {
            admin.setDraining(address, !cancel);
            if (!cancel) {
                Polling.waitUntil(
                        address + " to drain",
                        Duration.ofSeconds(timeoutSeconds),
                        POLL_INTERVAL,
                        () -> admin.fetchStatus(address).drained());
            }
        }
        System.out.println(address
                + (cancel
                        ? " is in service."
                        : " is drained. A node keeps its replicas; run 'throng decommission' before you remove one."));
        return 0;
    }
}
