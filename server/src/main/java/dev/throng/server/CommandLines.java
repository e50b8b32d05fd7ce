package dev.throng.server;

import dev.throng.replication.storage.StorageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The error handling that all commands share. */
public final class CommandLines {
    private CommandLines() {}

    /**
     * Creates a parser for {@code command}. Invalid arguments and {@link UsageException} exit with status 2, and an I/O
     * failure with status 1, each with one line of explanation and no stack trace.
     */
    public static CommandLine create(Object command) {
        return new CommandLine(command)
                // An empty path would be the working directory, and an empty host name loopback.
                .registerConverter(Path.class, value -> Path.of(requireNotBlank(value)))
                .registerConverter(String.class, CommandLines::requireNotBlank)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(120)
                .setParameterExceptionHandler((exception, _) -> {
                    CommandLine commandLine = exception.getCommandLine();
                    printError(commandLine, exception.getMessage());
                    commandLine
                            .getErr()
                            .printf(
                                    "See '%s --help'.%n",
                                    commandLine.getCommandSpec().qualifiedName());
                    return CommandLine.ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    if (exception instanceof UsageException) {
                        printError(commandLine, exception.getMessage());
                        return CommandLine.ExitCode.USAGE;
                    }
                    if (exception instanceof AddressUnavailableException) {
                        printError(commandLine, exception.getMessage());
                        return CommandLine.ExitCode.SOFTWARE;
                    }
                    Throwable cause = exception instanceof UncheckedIOException ? exception.getCause() : exception;
                    if (!(cause instanceof IOException || cause instanceof StorageException)) {
                        throw exception;
                    }
                    // The message of a subclass is often only a path.
                    printError(
                            commandLine,
                            cause.getClass() == IOException.class || cause instanceof AdminClient.StatusException
                                    ? cause.getMessage()
                                    : cause);
                    return CommandLine.ExitCode.SOFTWARE;
                });
    }

    private static void printError(CommandLine commandLine, @Nullable Object message) {
        commandLine
                .getErr()
                .println(commandLine.getCommandSpec().qualifiedName() + ": "
                        + ConfigurationSources.appendSources(commandLine, String.valueOf(message)));
    }

    private static String requireNotBlank(String value) {
        if (value.isBlank()) {
            throw new CommandLine.TypeConversionException("the value is empty");
        }
        return value;
    }
}
