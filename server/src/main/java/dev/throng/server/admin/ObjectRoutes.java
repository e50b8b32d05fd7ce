package dev.throng.server.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import java.io.IOException;
import java.util.Map;

/** Creates, describes and removes shared objects. */
final class ObjectRoutes {
    static final String PATH_PREFIX = "/api/objects/";

    private final NodeControl node;
    private final WaitingRequests waiting;

    ObjectRoutes(NodeControl node, WaitingRequests waiting) {
        this.node = node;
        this.waiting = waiting;
    }

    Map<String, AdminServer.Route> createRoutes() {
        AdminServer.IdRoute describe =
                (objectId, _) -> respondWithObject(objectId, callObject(objectId, new ObjectCommand.Describe()));
        AdminServer.IdRoute create = this::createObject;
        AdminServer.IdRoute remove = this::removeObject;
        return Map.of(
                "GET " + PATH_PREFIX + "ID",
                describe,
                "PUT " + PATH_PREFIX + "ID",
                create,
                "POST " + PATH_PREFIX + "ID/remove",
                remove);
    }

    private Response createObject(long objectId, byte[] body) throws IOException {
        ObjectNode fields = StrictJson.MAPPER
                .createObjectNode()
                .put("state", new byte[0])
                .put("timerMs", 0)
                .setAll(StrictJson.parseObject(body));
        ObjectReport report = callObject(
                objectId, new ObjectCommand.Create(StrictJson.bindRecord(fields, ObjectCommand.Definition.class), 0));
        if (report.status() == ObjectReport.Status.REMOVED) {
            throw new ApiException(
                    ApiException.CONFLICT, "objectId=%d was removed, and cannot be used again".formatted(objectId));
        }
        return respondWithObject(objectId, report);
    }

    private Response removeObject(long objectId, byte[] body) throws IOException {
        ObjectNode fields =
                StrictJson.MAPPER.createObjectNode().put("recipientId", 0).setAll(StrictJson.parseObject(body));
        ObjectReport report = callObject(objectId, StrictJson.bindRecord(fields, ObjectCommand.Remove.class));
        return report.status() == ObjectReport.Status.REMOVED
                ? Response.ofJson(Map.of("ok", true))
                : respondWithObject(objectId, report);
    }

    private ObjectReport callObject(long objectId, ObjectCommand command) {
        Limits.requireRange("objectId", objectId, Ids.MIN_SHARED_OBJECT_ID, Ids.MAX_SHARED_OBJECT_ID);
        return waiting.waitForWorld(() -> node.callObject(objectId, command));
    }

    private static Response respondWithObject(long objectId, ObjectReport report) throws IOException {
        return switch (report.status()) {
            case OK -> Response.ofJson(report.objects().getFirst());
            case NOT_FOUND ->
                throw new ApiException(
                        ApiException.NOT_FOUND, "objectId=%d has never been created".formatted(objectId));
            case REMOVED ->
                throw new ApiException(ApiException.NOT_FOUND, "objectId=%d was removed".formatted(objectId));
            case OTHER_DEFINITION ->
                throw new ApiException(
                        ApiException.CONFLICT,
                        "objectId=%d was created with another position, state or timerMs".formatted(objectId));
            case NOT_EMPTY ->
                throw new ApiException(
                        ApiException.CONFLICT,
                        "objectId=%d has items, so its removal needs a recipientId".formatted(objectId));
        };
    }
}
