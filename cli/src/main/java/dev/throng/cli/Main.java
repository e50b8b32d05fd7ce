package dev.throng.cli;

import dev.throng.server.CommandLines;
import dev.throng.server.GatewayCommand;
import dev.throng.server.NodeCommand;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code throng} command. */
@Command(
        name = "throng",
        description = "A cluster of region servers for one shared 3D world.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        versionProvider = Main.VersionProvider.class,
        subcommands = {
            DemoCommand.class,
            RunCommand.class,
            BotsCommand.class,
            CheckCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            GatewayCommand.class,
            CredentialsCommand.class,
            TokenCommand.class,
            DrainCommand.class,
            DecommissionCommand.class,
            GrantCommand.class,
            SettingsCommand.class,
            AdmissionCommand.class,
            RulesCommand.class,
            FeedCommand.class,
            ObjectCommands.class,
            CueCommands.class,
            AvatarCommands.class,
            BackupCommand.class,
            PlanRestoreCommand.class,
            RestoreCommand.class,
            SimulateCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return CommandLines.create(new Main());
    }

    /** Reads the version from the jar's manifest. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "throng " + Objects.requireNonNullElse(Main.class.getPackage().getImplementationVersion(), "unpackaged")
            };
        }
    }
}
