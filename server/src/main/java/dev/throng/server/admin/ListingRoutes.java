package dev.throng.server.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.world.admin.AreaListing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** Lists the online avatars or the shared objects in an area, a page at a time. The records are the JSON forms. */
final class ListingRoutes {
    static final String AVATARS_PATH = AvatarRoutes.PATH_PREFIX + "list";
    static final String OBJECTS_PATH = ObjectRoutes.PATH_PREFIX + "list";

    /** Each costs every region of its area a scan. */
    private static final int MAX_LISTING_COUNT = 4;

    record AvatarQuery(int minX, int minY, int maxX, int maxY, long afterAvatarId) {
        AvatarQuery {
            Limits.requireRange("afterAvatarId", afterAvatarId, 0, Ids.MAX_STUDIO_ID);
        }
    }

    record AvatarRow(long avatarId, Position position, long groupId) {}

    record AvatarPage(List<AvatarRow> avatars, int remainingCount, List<Integer> unavailableRegionIds) {}

    record ObjectQuery(int minX, int minY, int maxX, int maxY, long afterObjectId) {
        ObjectQuery {
            Limits.requireRange("afterObjectId", afterObjectId, 0, Ids.MAX_SHARED_OBJECT_ID);
        }
    }

    record ObjectRow(long objectId, Position position) {}

    record ObjectPage(List<ObjectRow> objects, int remainingCount, List<Integer> unavailableRegionIds) {}

    private final Semaphore listingPermits = new Semaphore(MAX_LISTING_COUNT);
    private final NodeControl node;

    ListingRoutes(NodeControl node) {
        this.node = node;
    }

    Map<String, AdminServer.Route> createRoutes() {
        return Map.of("POST " + AVATARS_PATH, this::listAvatars, "POST " + OBJECTS_PATH, this::listObjects);
    }

    private Response listAvatars(byte[] body) throws IOException {
        AvatarQuery query =
                parseQuery(body, new AvatarQuery(0, 0, Limits.WORLD_SIZE, Limits.WORLD_SIZE, 0), AvatarQuery.class);
        AreaListing listing = listArea(new AreaListing.Query(
                AreaListing.Kind.AVATARS, query.minX, query.minY, query.maxX, query.maxY, query.afterAvatarId));
        List<AvatarRow> rows = listing.rows().stream()
                .map(row -> new AvatarRow(row.entityId(), row.position(), row.groupId()))
                .toList();
        return Response.ofJson(new AvatarPage(rows, listing.remainingCount(), listing.unavailableRegionIds()));
    }

    private Response listObjects(byte[] body) throws IOException {
        ObjectQuery query =
                parseQuery(body, new ObjectQuery(0, 0, Limits.WORLD_SIZE, Limits.WORLD_SIZE, 0), ObjectQuery.class);
        AreaListing listing = listArea(new AreaListing.Query(
                AreaListing.Kind.SHARED_OBJECTS, query.minX, query.minY, query.maxX, query.maxY, query.afterObjectId));
        List<ObjectRow> rows = listing.rows().stream()
                .map(row -> new ObjectRow(row.entityId(), row.position()))
                .toList();
        return Response.ofJson(new ObjectPage(rows, listing.remainingCount(), listing.unavailableRegionIds()));
    }

    private static <T extends Record> T parseQuery(byte[] body, T defaults, Class<T> type) throws IOException {
        ObjectNode fields = StrictJson.MAPPER.valueToTree(defaults);
        return StrictJson.bindRecord(fields.setAll(StrictJson.parseObject(body)), type);
    }

    private AreaListing listArea(AreaListing.Query query) {
        if (!listingPermits.tryAcquire()) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "maxListings=%d are running at this node; repeat the request".formatted(MAX_LISTING_COUNT));
        }
        try {
            return node.listArea(query);
        } finally {
            listingPermits.release();
        }
    }
}
