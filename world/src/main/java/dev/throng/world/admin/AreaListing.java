package dev.throng.world.admin;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.entity.SharedObject;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The online avatars or the shared objects in an area with the smallest identifiers after {@code Query#afterId}, in that order.
 *
 * @param remainingCount the further ones
 */
public record AreaListing(List<Row> rows, int remainingCount, List<Integer> unavailableRegionIds) {
    public static final int MAX_ROW_COUNT = 1_000;
    public static final RecordCodec<AreaListing> CODEC = RecordCodec.of(AreaListing.class);

    public enum Kind {
        AVATARS,
        SHARED_OBJECTS
    }

    public record Row(long entityId, Position position, long groupId) {}

    /** The bounds are inclusive. */
    public record Query(Kind kind, int minX, int minY, int maxX, int maxY, long afterId) {
        public Query {
            Limits.requireRange("minX", minX, 0, Limits.WORLD_SIZE);
            Limits.requireRange("minY", minY, 0, Limits.WORLD_SIZE);
            Limits.requireRange("maxX", maxX, minX, Limits.WORLD_SIZE);
            Limits.requireRange("maxY", maxY, minY, Limits.WORLD_SIZE);
        }

        boolean intersects(Rectangle bounds) {
            return bounds.intersects(new Rectangle(minX, minY, maxX + 1, maxY + 1));
        }
    }

    public static AreaListing listRegion(EntityTable entities, Query query) {
        Stream<Entity> candidates = switch (query.kind) {
            case AVATARS -> entities.listAvatars().stream();
            case SHARED_OBJECTS -> entities.getAll().stream().filter(SharedObject.class::isInstance);
        };
        return selectFirstRows(
                candidates
                        .filter(entity -> entity.id() > query.afterId
                                && entity.x() >= query.minX
                                && entity.x() <= query.maxX
                                && entity.y() >= query.minY
                                && entity.y() <= query.maxY)
                        .map(entity -> new Row(
                                entity.id(), new Position(entity.x(), entity.y(), entity.z()), entity.groupId())),
                0);
    }

    /** An entity that two regions have listed, before and after its handoff, counts once. */
    AreaListing mergeWith(AreaListing other) {
        return selectFirstRows(
                Stream.concat(rows.stream(), other.rows.stream()), remainingCount + other.remainingCount);
    }

    private static AreaListing selectFirstRows(Stream<Row> rows, int omittedCount) {
        Map<Long, Row> rowsById =
                rows.collect(Collectors.toMap(Row::entityId, row -> row, (first, _) -> first, TreeMap::new));
        List<Row> first = rowsById.values().stream().limit(MAX_ROW_COUNT).toList();
        return new AreaListing(first, omittedCount + rowsById.size() - first.size(), List.of());
    }
}
