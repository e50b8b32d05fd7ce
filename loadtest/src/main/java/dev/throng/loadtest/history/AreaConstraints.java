package dev.throng.loadtest.history;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.game.Limits;
import java.util.Collections;
import java.util.List;

/**
 * Tells where access areas can have changed one avatar's movement. A version does not give the order of its steps and pushes, so near such
 * an area only their total length is checked.
 */
final class AreaConstraints {
    private List<AccessArea> areas = List.of();
    private List<String> roles = List.of();

    void setAreas(List<AccessArea> newAreas) {
        areas = newAreas;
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
