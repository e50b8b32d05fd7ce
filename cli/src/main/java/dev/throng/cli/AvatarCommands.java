package dev.throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.protocol.game.Ids;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng avatar}. Each subcommand prints the avatar as JSON. */
@Command(name = "avatar", description = "Finds an avatar, online or offline, or applies a command to it.")
final class AvatarCommands {
    private static final String REASON_DESCRIPTION = "What the player is told, in at most 120 bytes.";

    static class Target {
        @Mixin
        CredentialsOption credentials = new CredentialsOption();

        @Parameters(index = "0", paramLabel = "ADMIN_URL", description = "The admin address of any node.")
        String address = "";

        @Option(names = "--avatar-id", required = true, paramLabel = "ID", description = "The avatar, in 1..2^40-1.")
        long avatarId;

        AdminClient createClient() {
            UsageException.requireRange("--avatar-id", avatarId, 1, Ids.MAX_STUDIO_ID);
            return new AdminClient(credentials.getCredentials());
        }
    }

    static final class Request extends Target {
        @Option(
                names = "--request-id",
                paramLabel = "TEXT",
                description = "A command with the same one applies only once. Default: random.")
        String requestId = UUID.randomUUID().toString();

        int sendCommand(String type, Map<String, Object> fields) throws IOException {
            Map<String, Object> command = new HashMap<>(fields);
            command.putAll(Map.of("type", type, "requestId", requestId));
            try (AdminClient admin = createClient()) {
                return printJson(admin.sendCommand(address, avatarId, command));
            } catch (IOException e) {
                throw new IOException("%s; the request had --request-id %s".formatted(e.getMessage(), requestId), e);
            }
        }
    }

    /** JSON is UTF-8, whatever the locale. Returns the exit status 0. */
    static int printJson(JsonNode document) {
        System.out.writeBytes((document.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        return 0;
    }

    @Command(name = "get", description = "Prints the avatar's position, group, roles and items.")
    int printAvatar(@Mixin Target target) throws IOException {
        try (AdminClient admin = target.createClient()) {
            return printJson(admin.fetchAvatar(target.address, target.avatarId));
        }
    }

    @Command(name = "set-roles", description = "Replaces the roles that commands have set. The token's roles stay.")
    int setRoles(
            @Mixin Request request,
            @Option(names = "--roles", split = ",", paramLabel = "ROLE", description = "Default: none.") @Nullable
                    List<String> roles)
            throws IOException {
        return request.sendCommand("setRoles", Map.of("roles", Objects.requireNonNullElse(roles, List.of())));
    }

    @Command(name = "mute", description = "Forbids the avatar's chat and voice.")
    int muteAvatar(@Mixin Request request) throws IOException {
        return request.sendCommand("mute", Map.of());
    }

    @Command(name = "unmute", description = "Allows its chat and voice again.")
    int unmuteAvatar(@Mixin Request request) throws IOException {
        return request.sendCommand("unmute", Map.of());
    }

    @Command(name = "kick", description = "Ends the avatar's session. It can log in again.")
    int kickAvatar(
            @Mixin Request request,
            @Option(names = "--reason", paramLabel = "TEXT", description = REASON_DESCRIPTION) @Nullable String reason)
            throws IOException {
        return request.sendCommand("kick", Map.of("reason", Objects.requireNonNullElse(reason, "")));
    }

    @Command(name = "ban", description = "Ends the avatar's session, and refuses its logins.")
    int banAvatar(
            @Mixin Request request,
            @Option(names = "--reason", paramLabel = "TEXT", description = REASON_DESCRIPTION) @Nullable String reason)
            throws IOException {
        return request.sendCommand("ban", Map.of("reason", Objects.requireNonNullElse(reason, "")));
    }

    @Command(name = "unban", description = "Allows its logins again.")
    int unbanAvatar(@Mixin Request request) throws IOException {
        return request.sendCommand("unban", Map.of());
    }

    @Command(
            name = "erase",
            description = "Bans the avatar, and destroys its items, state, roles and position for ever.")
    int eraseAvatar(@Mixin Request request) throws IOException {
        return request.sendCommand("erase", Map.of());
    }

    @Command(name = "list", description = "Prints the online avatars in an area, one JSON object per line.")
    int listAvatars(
            @Mixin CredentialsOption credentials,
            @Parameters(paramLabel = "ADMIN_URL", description = "The admin address of any node.") String address,
            @Mixin AreaOption area)
            throws IOException {
        try (var admin = new AdminClient(credentials.getCredentials())) {
            new ListingPrinter("avatars", "avatarId", "afterAvatarId")
                    .printRows(area, query -> admin.listAvatars(address, query));
        }
        return 0;
    }

    @Command(name = "remove-from-group", description = "Takes the avatar out of its group.")
    int removeFromGroup(@Mixin Request request) throws IOException {
        return request.sendCommand("removeFromGroup", Map.of());
    }

    @Command(name = "revoke-item", description = "Destroys an item of the avatar's inventory.")
    int revokeItem(
            @Mixin Request request,
            @Option(names = "--item-id", required = true, paramLabel = "ID", description = "The item.") long itemId)
            throws IOException {
        return request.sendCommand("revokeItem", Map.of("itemId", itemId));
    }
}
