package dev.throng.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes an avatar, and applies commands to it once for each request identifier. */
final class AvatarRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(AvatarRoutes.class);

    static final String PATH_PREFIX = "/api/avatars/";

    private static final Map<String, Class<? extends AvatarCommand>> COMMAND_TYPES = new TreeMap<>(Map.of(
            "setRoles",
            AvatarCommand.SetRoles.class,
            "mute",
            AvatarCommand.Mute.class,
            "unmute",
            AvatarCommand.Unmute.class,
            "kick",
            AvatarCommand.Kick.class,
            "ban",
            AvatarCommand.Ban.class,
            "unban",
            AvatarCommand.Unban.class,
            "erase",
            AvatarCommand.Erase.class,
            "removeFromGroup",
            AvatarCommand.RemoveFromGroup.class,
            "revokeItem",
            AvatarCommand.RevokeItem.class));

    private final NodeControl node;
    private final WaitingRequests waiting;

    AvatarRoutes(NodeControl node, WaitingRequests waiting) {
        this.node = node;
        this.waiting = waiting;
    }

    Map<String, AdminServer.Route> createRoutes() {
        AdminServer.IdRoute describe = (avatarId, _) -> describeAvatar(avatarId);
        AdminServer.IdRoute command = this::applyCommand;
        return Map.of("GET " + PATH_PREFIX + "ID", describe, "POST " + PATH_PREFIX + "ID/commands", command);
    }

    private Response describeAvatar(long avatarId) throws IOException {
        Limits.requireRange("avatarId", avatarId, 1, Ids.MAX_STUDIO_ID);
        AvatarReport report = waiting.waitForWorld(() -> node.describeAvatar(avatarId));
        if (report.avatars().isEmpty()) {
            throw new ApiException(ApiException.NOT_FOUND, "avatarId=%d has never logged in".formatted(avatarId));
        }
        return Response.ofJson(report.avatars().getFirst());
    }

    private Response applyCommand(long avatarId, byte[] body) throws IOException {
        Limits.requireRange("avatarId", avatarId, 1, Ids.MAX_STUDIO_ID);
        ObjectNode fields = StrictJson.parseObject(body);
        String requestId = removeText(fields, "requestId");
        long requestKey = RequestIds.computeKey(requestId);
        AvatarCommand command = parseCommand(fields);

        AvatarReport report = waiting.waitForWorld(() -> node.applyCommand(avatarId, requestKey, command));
        LOG.atInfo()
                .addKeyValue("avatarId", avatarId)
                .addKeyValue("requestId", requestId)
                .addKeyValue("command", command)
                .addKeyValue("status", report.status())
                .log("Answered a command");
        return switch (report.status()) {
            case OK -> Response.ofJson(report.avatars().getFirst());
            case ITEM_NOT_OWNED ->
                throw new ApiException(
                        ApiException.CONFLICT, "the item was not in the inventory of avatarId=%d".formatted(avatarId));
            case REQUEST_ID_REUSED ->
                throw new ApiException(
                        ApiException.BAD_REQUEST, "requestId=%s belongs to another command".formatted(requestId));
            case UNKNOWN ->
                throw new ApiException(
                        ApiException.UNAVAILABLE,
                        "avatarId=%d gets too many commands at once; repeat the request".formatted(avatarId));
        };
    }

    private static AvatarCommand parseCommand(ObjectNode fields) {
        String typeName = removeText(fields, "type");
        Class<? extends AvatarCommand> type = COMMAND_TYPES.get(typeName);
        if (type == null) {
            throw new IllegalArgumentException(
                    "type=%s must be one of %s".formatted(typeName, String.join(", ", COMMAND_TYPES.keySet())));
        }
        if ((type == AvatarCommand.Kick.class || type == AvatarCommand.Ban.class) && !fields.has("reason")) {
            fields.put("reason", "");
        }
        return StrictJson.bindRecord(fields, type);
    }

    private static String removeText(ObjectNode fields, String name) {
        JsonNode value = fields.remove(name);
        if (value == null || !value.isTextual()) {
            throw new IllegalArgumentException(name + " must be a string");
        }
        return value.textValue();
    }
}
