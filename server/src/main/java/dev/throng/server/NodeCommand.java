package dev.throng.server;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code throng node}. */
@Command(
        name = "node",
        description = {"Runs one node. On SIGTERM it drains, then exits.", ServerCommand.SOURCES_DESCRIPTION},
        showDefaultValues = true,
        sortOptions = false)
public final class NodeCommand extends ServerCommand {
    @Mixin
    NodeOptions options = new NodeOptions();

    public static void main(String[] arguments) {
        executeAndExit(new NodeCommand(), arguments);
    }

    @Override
    ServerOptions getOptions() {
        return options;
    }

    @Override
    ServerRole createRole(ServerContext context) throws IOException {
        return new NodeRole(options, context);
    }
}
