package dev.throng.world.admin;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.entity.Entity;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The online avatars in an area with the smallest identifiers after {@code Query#afterAvatarId}, in that order.
 *
 * @param remainingCount the further ones
 */
public record AreaListing(List<Row> avatars, int remainingCount, List<Integer> unavailableRegionIds) {
    public static final int MAX_AVATAR_COUNT = 1_000;
    public static final RecordCodec<AreaListing> CODEC = RecordCodec.of(AreaListing.class);

    public record Row(long avatarId, Position position, long groupId) {}

    /** The components are also the fields of the JSON form. The bounds are inclusive. */
    public record Query(int minX, int minY, int maxX, int maxY, long afterAvatarId) {
        public Query {
            Limits.requireRange("minX", minX, 0, Limits.WORLD_SIZE);
            Limits.requireRange("minY", minY, 0, Limits.WORLD_SIZE);
            Limits.requireRange("maxX", maxX, minX, Limits.WORLD_SIZE);
            Limits.requireRange("maxY", maxY, minY, Limits.WORLD_SIZE);
            Limits.requireRange("afterAvatarId", afterAvatarId, 0, Ids.MAX_STUDIO_ID);
        }

        boolean intersects(Rectangle bounds) {
            return bounds.intersects(new Rectangle(minX, minY, maxX + 1, maxY + 1));
        }
    }

    public static AreaListing listRegion(List<Entity> avatars, Query query) {
        return selectFirstRows(
                avatars.stream()
                        .filter(avatar -> avatar.id() > query.afterAvatarId
                                && avatar.x() >= query.minX
                                && avatar.x() <= query.maxX
                                && avatar.y() >= query.minY
                                && avatar.y() <= query.maxY)
                        .map(avatar -> new Row(
                                avatar.id(), new Position(avatar.x(), avatar.y(), avatar.z()), avatar.groupId())),
                0);
    }

    /** An avatar that two regions have listed, before and after its handoff, counts once. */
    AreaListing mergeWith(AreaListing other) {
        return selectFirstRows(
                Stream.concat(avatars.stream(), other.avatars.stream()), remainingCount + other.remainingCount);
    }

    private static AreaListing selectFirstRows(Stream<Row> rows, int omittedCount) {
        Map<Long, Row> rowsById =
                rows.collect(Collectors.toMap(Row::avatarId, row -> row, (first, _) -> first, TreeMap::new));
        List<Row> first = rowsById.values().stream().limit(MAX_AVATAR_COUNT).toList();
        return new AreaListing(first, omittedCount + rowsById.size() - first.size(), List.of());
    }
}
