package dev.throng.server;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.OptionSpec;

/** {@code throng node}. It is also a main class, so that a node loads none of the other commands. */
@Command(
        name = "node",
        description = {
            "Runs one node. On SIGTERM it drains, then exits.",
            "An omitted option, such as --node-id, is read from THRONG_NODE_ID, then from the --config file."
        },
        showDefaultValues = true,
        sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
    @Mixin
    NodeOptions options = new NodeOptions();

    public static void main(String[] arguments) {
        System.setProperty(LogConfigurator.NODE_PROPERTY, "true");
        System.exit(createCommandLine(new NodeCommand(), System.getenv()).execute(arguments));
    }

    static CommandLine createCommandLine(NodeCommand command, Map<String, String> environment) {
        CommandLine commandLine = CommandLines.create(command)
                .setCommandName("throng node")
                .setDefaultValueProvider(new ConfigurationSources(environment));
        commandLine
                .getCommandSpec()
                .addOption(OptionSpec.builder("-h", "--help")
                        .usageHelp(true)
                        .description("Shows this help.")
                        .build());
        return commandLine;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.validate();
        Node node = Node.start(options, NodeCommand::haltOnFailure);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> drainAndHalt(node), "drain"));
        // The node's threads are daemons, and the process ends only by a halt.
        Thread.currentThread().join();
        return 0;
    }

    private void drainAndHalt(Node node) {
        node.drain(Duration.ofSeconds(options.drainTimeoutSeconds));
        halt(0);
    }

    /** Continuing after a violated invariant or a failed fsync could give a wrong answer; the other replicas take over. */
    private static void haltOnFailure(Throwable cause) {
        // A supervisor does not restart a node that exits with the status of an invalid configuration.
        boolean misconfigured = cause instanceof UsageException;
        try {
            LoggerFactory.getLogger(NodeCommand.class)
                    .atError()
                    .setCause(misconfigured ? null : cause)
                    .log("Halting the node: " + (misconfigured ? cause.getMessage() : cause));
        } finally {
            halt(misconfigured ? CommandLine.ExitCode.USAGE : 1);
        }
    }

    private static void halt(int exitStatus) {
        try {
            LogConfigurator.flush();
        } finally {
            Runtime.getRuntime().halt(exitStatus);
        }
    }
}
