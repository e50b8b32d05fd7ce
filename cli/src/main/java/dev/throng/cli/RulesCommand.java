package dev.throng.cli;

import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.RulesRoutes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code throng rules}. */
@Command(name = "rules", description = "Shows or replaces the game rules of a running cluster.")
final class RulesCommand {
    private static final String ADDRESS_DESCRIPTION = "The admin address of any node.";

    @Command(name = "get", description = "Prints which jar is active.")
    int printRules(
            @Mixin CredentialsOption credentials,
            @Parameters(paramLabel = "ADMIN_URL", description = ADDRESS_DESCRIPTION) String address)
            throws IOException {
        try (var admin = new AdminClient(credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.fetchRules(address));
        }
    }

    @Command(name = "deploy", description = "Switches every node to JAR. Deploy the earlier jar to roll back.")
    int deployRules(
            @Mixin CredentialsOption credentials,
            @Parameters(paramLabel = "ADMIN_URL", description = ADDRESS_DESCRIPTION) String address,
            @Parameters(paramLabel = "JAR", description = "A jar that provides GameRules.") Path jar)
            throws IOException {
        if (!Files.isRegularFile(jar)) {
            throw new UsageException("JAR=%s is no file".formatted(jar));
        }
        if (Files.size(jar) > RulesRoutes.MAX_JAR_BYTES) {
            throw new UsageException("JAR=%s has byteCount=%d; the limit is %d"
                    .formatted(jar, Files.size(jar), RulesRoutes.MAX_JAR_BYTES));
        }
        try (var admin = new AdminClient(credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.deployRules(address, Files.readAllBytes(jar)));
        }
    }
}
