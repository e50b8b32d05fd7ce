package dev.throng.cli;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import dev.throng.world.admin.ObjectCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng object}. */
@Command(name = "object", description = "Creates, prints, lists or removes shared objects of the game rules.")
final class ObjectCommands {
    static final class Target {
        @Mixin
        CredentialsOption credentials = new CredentialsOption();

        @Parameters(index = "0", paramLabel = "ADMIN_URL", description = "The admin address of any node.")
        String address = "";

        @Option(
                names = "--object-id",
                required = true,
                paramLabel = "ID",
                description = "The object, in 4000000000000..4999999999999.")
        long objectId;

        AdminClient createClient() {
            UsageException.requireRange("--object-id", objectId, Ids.MIN_SHARED_OBJECT_ID, Ids.MAX_SHARED_OBJECT_ID);
            return new AdminClient(credentials.getCredentials());
        }
    }

    @Command(name = "get", description = "Prints the object's position, state, items and timer as JSON.")
    int printObject(@Mixin Target target) throws IOException {
        try (AdminClient admin = target.createClient()) {
            return AvatarCommands.printJson(admin.fetchObject(target.address, target.objectId));
        }
    }

    @Command(name = "list", description = "Prints the shared objects in an area, one JSON object per line.")
    int listObjects(
            @Mixin CredentialsOption credentials,
            @Parameters(paramLabel = "ADMIN_URL", description = "The admin address of any node.") String address,
            @Mixin AreaOption area)
            throws IOException {
        try (var admin = new AdminClient(credentials.getCredentials())) {
            new ListingPrinter("objects", "objectId", "afterObjectId")
                    .printRows(area, query -> admin.listObjects(address, query));
        }
        return 0;
    }

    @Command(name = "create", description = "Creates the object. Repeating it has no further effect.")
    int createObject(
            @Mixin Target target,
            @Option(names = "-x", required = true, paramLabel = "CM", description = "The position.") int x,
            @Option(names = "-y", required = true, paramLabel = "CM", description = "The position.") int y,
            @Option(names = "-z", paramLabel = "CM", description = "The height. Default: 0.") int z,
            @Option(
                            names = "--state",
                            paramLabel = "TEXT",
                            description = "Its first state, as up to 256 bytes of UTF-8.")
                    @Nullable
                    String state,
            @Option(
                            names = "--timer-ms",
                            paramLabel = "MS",
                            description = "The delay of its first timer. Default: none.")
                    int timerMs)
            throws IOException {
        ObjectCommand.Definition definition;
        try {
            definition = new ObjectCommand.Definition(
                    new Position(x, y, z),
                    state == null ? new byte[0] : state.getBytes(StandardCharsets.UTF_8),
                    timerMs);
        } catch (IllegalArgumentException e) {
            throw new UsageException(String.valueOf(e.getMessage()));
        }
        try (AdminClient admin = target.createClient()) {
            return AvatarCommands.printJson(admin.createObject(target.address, target.objectId, definition));
        }
    }

    @Command(name = "remove", description = "Removes the object for ever.")
    int removeObject(
            @Mixin Target target,
            @Option(
                            names = "--recipient-id",
                            paramLabel = "ID",
                            description = "The avatar that gets the object's items, if it has any.")
                    long recipientId)
            throws IOException {
        UsageException.requireRange("--recipient-id", recipientId, 0, Ids.MAX_STUDIO_ID);
        try (AdminClient admin = target.createClient()) {
            admin.removeObject(target.address, target.objectId, new ObjectCommand.Remove(recipientId));
        }
        System.out.printf("Object %d is removed.%n", target.objectId);
        return 0;
    }
}
