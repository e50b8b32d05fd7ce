package dev.throng.server;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code throng gateway}. */
@Command(
        name = "gateway",
        description = {
            "Runs one dedicated gateway, which serves clients and stores nothing. On SIGTERM it drains, then exits.",
            ServerCommand.SOURCES_DESCRIPTION
        },
        showDefaultValues = true,
        sortOptions = false)
public final class GatewayCommand extends ServerCommand {
    @Mixin
    DedicatedGatewayOptions options = new DedicatedGatewayOptions();

    public static void main(String[] arguments) {
        executeAndExit(new GatewayCommand(), arguments);
    }

    @Override
    ServerOptions getOptions() {
        return options;
    }

    @Override
    ServerRole createRole(ServerContext context) {
        return new GatewayRole(options, context);
    }
}
