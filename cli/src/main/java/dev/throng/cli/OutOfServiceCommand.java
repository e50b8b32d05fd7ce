package dev.throng.cli;

import dev.throng.loadtest.cluster.Polling;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes a server out of service and waits for the completion, or returns it to service. */
abstract class OutOfServiceCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Parameters(paramLabel = "ADMIN_URL", description = "The server's admin address.")
    String address = "";

    @Option(names = "--cancel", description = "Returns the server to service.")
    boolean cancel;

    @Option(names = "--timeout-seconds", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds;

    private final String waitDescription;
    private final String completionMessage;

    /** Both texts follow the server's address. */
    OutOfServiceCommand(int defaultTimeoutSeconds, String waitDescription, String completionMessage) {
        timeoutSeconds = defaultTimeoutSeconds;
        this.waitDescription = waitDescription;
        this.completionMessage = completionMessage;
    }

    abstract void sendRequest(AdminClient admin) throws IOException;

    abstract boolean isComplete(NodeStatus status) throws IOException;

    @Override
    public Integer call() throws IOException {
        UsageException.requireRange("--timeout-seconds", timeoutSeconds, 0, Integer.MAX_VALUE);
        try (var admin = new AdminClient(credentials.getCredentials())) {
            sendRequest(admin);
            if (!cancel) {
                Polling.waitUntil(
                        address + " " + waitDescription,
                        Duration.ofSeconds(timeoutSeconds),
                        POLL_INTERVAL,
                        () -> isComplete(admin.fetchStatus(address)));
            }
        }
        System.out.println(address + " " + (cancel ? "is in service." : completionMessage));
        return 0;
    }
}
