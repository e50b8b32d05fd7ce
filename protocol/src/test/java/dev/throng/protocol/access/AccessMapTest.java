package dev.throng.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessMapTest {
    /** A corner of the index's cells, so that the random areas straddle them. */
    private static final int CENTRE = 4_096 * 10;

    private static final List<String> TICKET = List.of("ticket");

    /** A walk: each move is dx, dy and dz, and then the position after it. */
    record Walk(List<AccessArea> areas, List<String> roles, Position start, List<List<Integer>> moves) {}

    @Test
    void moveStopsAtThinWallAndSlidesAlongIt() {
        var map = new AccessMap(List.of(createWall(1_000, 0, 1_000, 5_000)));

        assertThat(map.constrainMove(950, 100, 0, 200, 30, 0, 0)).isEqualTo(new Position(999, 130, 0));
        assertThat(map.constrainMove(1_050, 100, 0, -200, 0, 0, 0)).isEqualTo(new Position(1_001, 100, 0));
    }

    @Test
    void avatarInsideClosedAreaMayOnlyLeave() {
        var map = new AccessMap(List.of(createArea(1_000, 1_000, 2_000, 2_000, TICKET, List.of(), 0, 0)));

        assertThat(map.constrainMove(1_100, 1_500, 0, 50, 20, 0, 0)).isEqualTo(new Position(1_100, 1_520, 0));
        assertThat(map.constrainMove(1_100, 1_500, 0, -120, 0, 0, 0)).isEqualTo(new Position(980, 1_500, 0));
        assertThat(map.isAllowed(1_100, 1_500, 0, ActionKind.CHAT)).isFalse();
        assertThat(map.isAllowed(1_100, 1_500, map.computeRoleMask(TICKET), ActionKind.CHAT))
                .isTrue();
    }

    @Test
    void highestFloorOutranksLowestCeiling() {
        var map = new AccessMap(List.of(
                createArea(0, 0, Limits.WORLD_SIZE, Limits.WORLD_SIZE, List.of(), List.of(), 0, 0),
                createArea(1_000, 1_000, 2_000, 2_000, List.of(), List.of(), 150, Limits.WORLD_HEIGHT)));

        assertThat(map.constrainMove(990, 1_500, 7_200, 0, 0, 100, 0).z()).isZero();
        assertThat(map.constrainMove(990, 1_500, 0, 20, 0, 0, 0).z()).isEqualTo(150);
        assertThat(map.constrainMove(1_010, 1_500, 150, -20, 0, 0, 0).z()).isZero();
    }

    @Test
    void spawnMovesToNearestPositionThatAllowsIt() {
        var map = new AccessMap(List.of(
                createArea(1_000, 1_000, 2_000, 2_000, List.of(), List.of(ActionKind.TELEPORT), 0, 0),
                createWall(900, 0, 999, 5_000)));
        var requested = new Position(1_010, 1_400, 0);

        assertThat(map.findSpawn(requested, 0, false)).isEqualTo(new Position(899, 1_400, 0));
        assertThat(map.findSpawn(requested, 0, true)).isEqualTo(requested);
        assertThat(new AccessMap(List.of(createWall(0, 0, Limits.WORLD_SIZE, Limits.WORLD_SIZE)))
                        .findSpawn(requested, 0, true))
                .isNull();
    }

    @Test
    void noWalkEntersOrCrossesClosedAreaOrStopsWithoutOne() {
        int blockedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            Walk walk = createWalk(seed, 1 + seed * AccessMap.MAX_AREA_COUNT / 200, 100);
            List<AccessArea> closedAreas = walk.areas.stream()
                    .filter(area -> area.wall() || (!area.requiredRoles().isEmpty() && walk.roles.isEmpty()))
                    .toList();
            Position start = walk.start;
            for (List<Integer> move : walk.moves) {
                var end = new Position(move.get(3), move.get(4), move.get(5));
                assertThat(touchesNewArea(closedAreas, start, end.x(), end.y()))
                        .as("seed=%d", seed)
                        .isFalse();
                int freeX = start.x() + move.get(0);
                int freeY = start.y() + move.get(1);
                if (end.x() != freeX || end.y() != freeY) {
                    Position from = start;
                    assertThat(touchesNewArea(closedAreas, start, freeX, freeY)
                                    || closedAreas.stream().anyMatch(area -> area.contains(from.x(), from.y())))
                            .as("seed=%d", seed)
                            .isTrue();
                    blockedCount++;
                }
                start = end;
            }
        }
        assertThat(blockedCount).isGreaterThan(1_000);
    }

    /** The TypeScript client passes the same vectors. After a change, copy the generated file over the published one. */
    @Test
    void matchesPublishedVectors() throws IOException {
        var mapper = new ObjectMapper();
        Path generated = Path.of("target/access-vectors.json");
        List<Walk> walks = Stream.of(0, 1, 2, 3, 4, 5, 6, 7)
                .map(seed -> createWalk(seed, 8, 60))
                .toList();
        mapper.writeValue(generated.toFile(), walks);

        assertThat(mapper.readTree(
                        Path.of("src/test/resources/access-vectors.json").toFile()))
                .isEqualTo(mapper.readTree(generated.toFile()));
    }

    /** The path goes along x and then along y. */
    private static boolean touchesNewArea(List<AccessArea> areas, Position start, int endX, int endY) {
        return areas.stream()
                .anyMatch(area -> (!area.contains(start.x(), start.y())
                                && intersects(area, start.x(), start.y(), endX, start.y()))
                        || (!area.contains(endX, start.y()) && intersects(area, endX, start.y(), endX, endY)));
    }

    private static boolean intersects(AccessArea area, int x, int y, int endX, int endY) {
        return Math.max(x, endX) >= area.minX()
                && Math.min(x, endX) <= area.maxX()
                && Math.max(y, endY) >= area.minY()
                && Math.min(y, endY) <= area.maxY();
    }

    private static Walk createWalk(long seed, int areaCount, int moveCount) {
        var random = new SplittableRandom(seed);
        int radius = (int) (150 * Math.sqrt(areaCount));
        List<AccessArea> areas = Stream.generate(() -> {
                    int minX = CENTRE + random.nextInt(-radius, radius) - 100;
                    int minY = CENTRE + random.nextInt(-radius, radius) - 100;
                    int maxX = minX + random.nextInt(400);
                    int maxY = minY + random.nextInt(400);
                    int floorZ = random.nextInt(100);
                    return switch (random.nextInt(3)) {
                        case 0 -> createWall(minX, minY, random.nextBoolean() ? minX : maxX, maxY);
                        case 1 -> createArea(minX, minY, maxX, maxY, TICKET, List.of(), 0, Limits.WORLD_HEIGHT);
                        default -> createArea(minX, minY, maxX, maxY, List.of(), List.of(), floorZ, floorZ + 50);
                    };
                })
                .limit(areaCount)
                .toList();
        List<String> roles = random.nextBoolean() ? TICKET : List.of();
        var map = new AccessMap(areas);
        var start = new Position(CENTRE, CENTRE, 0);
        List<List<Integer>> moves = new ArrayList<>();
        for (Position position = start; moves.size() < moveCount; ) {
            int dx = random.nextInt(-150, 151) - Integer.signum(position.x() - CENTRE) * 50;
            int dy = random.nextInt(-150, 151) - Integer.signum(position.y() - CENTRE) * 50;
            int dz = random.nextInt(-50, 51);
            position =
                    map.constrainMove(position.x(), position.y(), position.z(), dx, dy, dz, map.computeRoleMask(roles));
            moves.add(List.of(dx, dy, dz, position.x(), position.y(), position.z()));
        }
        return new Walk(areas, roles, start, moves);
    }

    private static AccessArea createWall(int minX, int minY, int maxX, int maxY) {
        return new AccessArea(
                "wall", minX, minY, maxX, maxY, true, List.of(), List.of(), List.of(), 0, Limits.WORLD_HEIGHT);
    }

    private static AccessArea createArea(
            int minX,
            int minY,
            int maxX,
            int maxY,
            List<String> roles,
            List<ActionKind> forbidden,
            int floorZ,
            int ceilingZ) {
        return new AccessArea("area", minX, minY, maxX, maxY, false, roles, forbidden, List.of(), floorZ, ceilingZ);
    }
}
