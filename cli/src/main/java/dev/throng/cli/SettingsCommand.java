package dev.throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code throng settings}. */
@Command(name = "settings", description = "Reads or changes the settings of a running cluster.")
final class SettingsCommand {
    private static final String ADDRESS_DESCRIPTION = "The admin address of any node.";

    @Command(name = "get", description = "Prints the settings as JSON.")
    int printSettings(
            @Mixin CredentialsOption credentials,
            @Parameters(paramLabel = "ADMIN_URL", description = ADDRESS_DESCRIPTION) String address)
            throws IOException {
        try (var admin = new AdminClient(credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.fetchSettings(address));
        }
    }

    @Command(
            name = "set",
            description = "Replaces the fields that FILE has. If it has a version, that must be the current one.")
    int changeSettings(
            @Mixin CredentialsOption credentials,
            @Parameters(paramLabel = "ADMIN_URL", description = ADDRESS_DESCRIPTION) String address,
            @Parameters(paramLabel = "FILE", description = "A JSON file, or - for the standard input.") String file)
            throws IOException {
        byte[] patch = readPatch(file);
        try (var admin = new AdminClient(credentials.getCredentials())) {
            JsonNode settings = admin.changeSettings(address, patch);
            System.out.printf("The settings have version %s.%n", settings.path("version"));
        }
        return 0;
    }

    private static byte[] readPatch(String file) {
        try {
            return file.equals("-") ? System.in.readAllBytes() : Files.readAllBytes(Path.of(file));
        } catch (IOException e) {
            throw new UsageException("cannot read FILE=%s: %s".formatted(file, e));
        }
    }
}
