package dev.throng.cli;

import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code throng admission}. */
@Command(
        name = "admission",
        description = "Prints the avatars online, the limits of logins and teleports, and the queue's length.")
final class AdmissionCommand implements Callable<Integer> {
    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Parameters(paramLabel = "ADMIN_URL", description = "The admin address of any server.")
    String address = "";

    @Override
    public Integer call() throws IOException {
        try (var admin = new AdminClient(credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.fetchAdmissionStatus(address));
        }
    }
}
