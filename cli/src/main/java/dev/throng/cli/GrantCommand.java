package dev.throng.cli;

import dev.throng.protocol.game.Ids;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.AdminMessages;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng grant}. */
@Command(
        name = "grant",
        description = "Gives an item to an avatar or a shared object. Repeating it never creates a second item.")
final class GrantCommand implements Callable<Integer> {
    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Parameters(paramLabel = "ADMIN_URL", description = "The admin address of any node.")
    String address = "";

    @Option(
            names = {"--avatar-id", "--object-id"},
            required = true,
            paramLabel = "ID",
            description = "The recipient: an avatar, online or offline, or a shared object.")
    long avatarId;

    @Option(names = "--item-id", required = true, paramLabel = "ID", description = "A new identifier in 2^44..2^52-1.")
    long itemId;

    @Option(
            names = "--request-id",
            paramLabel = "TEXT",
            description = "If a full inventory refuses the grant, a later request with this TEXT is refused too.")
    @Nullable
    String requestId;

    @Override
    public Integer call() throws IOException {
        if (!Ids.isSharedObject(avatarId)) {
            UsageException.requireRange("--avatar-id", avatarId, 1, Ids.MAX_STUDIO_ID);
        }
        UsageException.requireRange("--item-id", itemId, Ids.MIN_GRANTED_ITEM_ID, Ids.MIN_ALLOCATED_ID - 1);
        try (var admin = new AdminClient(credentials.getCredentials())) {
            admin.grantItem(address, new AdminMessages.ItemGrant(avatarId, itemId, requestId));
        }
        System.out.printf("Item %d is granted.%n", itemId);
        return 0;
    }
}
