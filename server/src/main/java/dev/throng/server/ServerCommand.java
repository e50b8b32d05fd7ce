package dev.throng.server;

import dev.throng.server.net.NameCache;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** Runs a server until SIGTERM or a failure. Each subclass is also a main class, so that a server loads no other command. */
abstract class ServerCommand implements Callable<Integer> {
    static final String SOURCES_DESCRIPTION =
            "An omitted option, such as --node-id, is read from THRONG_NODE_ID, then from the --config file.";

    @CommandLine.Spec
    CommandLine.Model.@Nullable CommandSpec spec;

    abstract ServerOptions getOptions();

    abstract ServerRole createRole(ServerContext context) throws IOException;

    static void executeAndExit(ServerCommand command, String[] arguments) {
        System.setProperty(LogConfigurator.NODE_PROPERTY, "true");
        NameCache.enable();
        System.exit(createCommandLine(command, System.getenv()).execute(arguments));
    }

    static CommandLine createCommandLine(ServerCommand command, Map<String, String> environment) {
        CommandLine commandLine =
                CommandLines.create(command).setDefaultValueProvider(new ConfigurationSources(environment));
        commandLine
                .setCommandName("throng " + commandLine.getCommandName())
                .getCommandSpec()
                .addOption(OptionSpec.builder("-h", "--help")
                        .usageHelp(true)
                        .description("Shows this help.")
                        .build());
        return commandLine;
    }

    @Override
    public Integer call() throws IOException {
        getOptions().validate();
        UncaughtExceptions.installHandler(this::haltOnFailure);
        var server = new AtomicReference<@Nullable Server>();
        var hook = new Thread(() -> drainAndHalt(server.get()), "drain");
        Runtime.getRuntime().addShutdownHook(hook);
        try {
            Server current = createServer();
            server.set(current);
            current.warmUp();
            // The server's threads are daemons, and the process ends only by a halt or an exception.
            while (true) {
                current.start();
                current.runUntilReplaced();
                current = createServer();
                server.set(current);
            }
        } finally {
            // The hook would replace the exit status of the exception with 0.
            Runtime.getRuntime().removeShutdownHook(hook);
        }
    }

    private Server createServer() throws IOException {
        return new Server(getOptions(), this::createRole, this::haltOnFailure);
    }

    private void drainAndHalt(@Nullable Server server) {
        if (server != null) {
            server.drain(Duration.ofSeconds(getOptions().drainTimeoutSeconds));
        }
        halt(0);
    }

    /** Continuing after a violated invariant or a failed fsync could give a wrong answer; the other replicas take over. */
    private void haltOnFailure(Throwable cause) {
        // A supervisor does not restart a server that exits with the status of an invalid configuration.
        boolean misconfigured = cause instanceof UsageException;
        try {
            LoggerFactory.getLogger(ServerCommand.class)
                    .atError()
                    .setCause(misconfigured ? null : cause)
                    .log("Halting the node: "
                            + ConfigurationSources.appendSources(
                                    Objects.requireNonNull(spec).commandLine(),
                                    String.valueOf(misconfigured ? cause.getMessage() : cause)));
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
