package dev.throng.protocol.access;

import dev.throng.protocol.game.Limits;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A rectangle of the world, at every height, with its rules. It includes all four bounds, which are centimetres.
 *
 * @param wall whether it is closed to everyone
 * @param requiredRoles unless empty, it is closed to avatars that have none of these
 * @param exemptRoles {@code forbiddenActions} do not bind an actor that has one of these
 * @param floorZ the least height inside it
 * @param ceilingZ the greatest height inside it, unless another area's floor is higher
 */
public record AccessArea(
        String name,
        int minX,
        int minY,
        int maxX,
        int maxY,
        boolean wall,
        List<String> requiredRoles,
        List<ActionKind> forbiddenActions,
        List<String> exemptRoles,
        int floorZ,
        int ceilingZ) {
    private static final int MAX_NAME_BYTES = 64;

    public AccessArea {
        Limits.requireRange("name.byteLength", name.getBytes(StandardCharsets.UTF_8).length, 1, MAX_NAME_BYTES);
        Limits.requireRange("minX", minX, 0, Limits.WORLD_SIZE);
        Limits.requireRange("minY", minY, 0, Limits.WORLD_SIZE);
        Limits.requireRange("maxX", maxX, minX, Limits.WORLD_SIZE);
        Limits.requireRange("maxY", maxY, minY, Limits.WORLD_SIZE);
        Limits.requireRange("floorZ", floorZ, 0, Limits.WORLD_HEIGHT);
        Limits.requireRange("ceilingZ", ceilingZ, floorZ, Limits.WORLD_HEIGHT);
        requiredRoles = Roles.normalizeNames("requiredRoles", requiredRoles);
        exemptRoles = Roles.normalizeNames("exemptRoles", exemptRoles);
        forbiddenActions = forbiddenActions.stream().distinct().sorted().toList();
        if (wall && !requiredRoles.isEmpty()) {
            throw new IllegalArgumentException("requiredRoles must be empty for a wall, which is closed to everyone");
        }
    }

    public boolean contains(int x, int y) {
        return x >= minX && x <= maxX && y >= minY && y <= maxY;
    }

    /** Returns the distance from a point inside to the nearest bound. It is negative outside. */
    int computeDepth(int x, int y) {
        return Math.min(Math.min(x - minX, maxX - x), Math.min(y - minY, maxY - y));
    }
}
