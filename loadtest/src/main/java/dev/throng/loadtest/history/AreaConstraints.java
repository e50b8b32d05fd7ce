package dev.throng.loadtest.history;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.game.Limits;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells where access areas can have changed one avatar's movement. A version does not give the order of its steps and pushes, so near such
 * an area only their total length is checked.
 */
final class AreaConstraints {
    /** Areas are not ordered with versions, so a client can get a change this long before or after the first version that follows it. */
    static final long MAX_SKEW_US = 2_000_000;

    /** Each area that can be in force, with the time after which it cannot. */
    private final Map<AccessArea, Long> expiryUsByArea = new HashMap<>();

    private final Set<AccessArea> areas = expiryUsByArea.keySet();
    private List<String> roles = List.of();

    void setAreas(List<AccessArea> newAreas, long nowUs) {
        expiryUsByArea.replaceAll((_, expiryUs) -> Math.min(expiryUs, nowUs + MAX_SKEW_US));
        newAreas.forEach(area -> expiryUsByArea.put(area, Long.MAX_VALUE));
    }

    void removeExpiredAreas(long nowUs) {
        expiryUsByArea.values().removeIf(expiryUs -> expiryUs < nowUs);
    }

    void setRoles(List<String> newRoles) {
        roles = newRoles;
    }

    /** Returns whether an area that is closed to the avatar lies within {@code travel} of ({@code x}, {@code y}). */
    boolean isNearClosedArea(int x, int y, long travel) {
        return areas.stream()
                .anyMatch(area -> isNear(area, x, y, travel)
                        && (area.wall()
                                || (!area.requiredRoles().isEmpty()
                                        && Collections.disjoint(area.requiredRoles(), roles))));
    }

    /** Returns whether a floor or a ceiling within {@code travel} of ({@code x}, {@code y}) can have led to height {@code z}. */
    boolean isHeightClamped(int x, int y, long travel, int z, long verticalTravel) {
        return areas.stream()
                .anyMatch(area -> isNear(area, x, y, travel)
                        && ((area.floorZ() > 0 && Math.abs(z - area.floorZ()) <= verticalTravel)
                                || (area.ceilingZ() < Limits.WORLD_HEIGHT
                                        && Math.abs(z - area.ceilingZ()) <= verticalTravel)));
    }

    private static boolean isNear(AccessArea area, int x, int y, long travel) {
        return x >= area.minX() - travel
                && x <= area.maxX() + travel
                && y >= area.minY() - travel
                && y <= area.maxY() + travel;
    }
}
