package dev.throng.protocol.access;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable index of access areas, with which servers apply moves and clients predict them. docs/access.md specifies the functions.
 *
 * <p>Each column and each row of a grid has a bit set of the areas that a move from it can touch, and a cell's areas are their
 * intersection. A role mask has a bit for each role that some area names, and is valid only for the map that computed it.
 */
public final class AccessMap {
    public static final int MAX_AREA_COUNT = 256;

    /** The most distinct roles that all areas together can name. */
    public static final int ROLE_MASK_BITS = 16;

    public static final AccessMap EMPTY = new AccessMap(List.of());

    private static final int CELL_SHIFT = 12;
    private static final int CELL_COUNT = (Limits.WORLD_SIZE >> CELL_SHIFT) + 1;
    private static final int MAX_MOVE = Math.max(Limits.MAX_STEP, Limits.MAX_PUSH);

    /** The required mask of a wall, which no role satisfies. */
    private static final int WALL_MASK = 1 << ROLE_MASK_BITS;

    private static final int MAX_SPAWN_CANDIDATE_COUNT = 256;

    private final AccessArea[] areas;
    private final List<String> roleNames;
    private final int[] requiredMasks;
    private final int[] exemptMasks;
    private final int wordCount;
    private final long[] columnBits;
    private final long[] rowBits;

    public AccessMap(List<AccessArea> areaList) {
        areas = areaList.toArray(AccessArea[]::new);
        roleNames = listRoleNames(areaList);
        requiredMasks = areaList.stream()
                .mapToInt(area -> area.wall() ? WALL_MASK : computeRoleMask(area.requiredRoles()))
                .toArray();
        exemptMasks = areaList.stream()
                .mapToInt(area -> computeRoleMask(area.exemptRoles()))
                .toArray();
        wordCount = Math.ceilDiv(areas.length, Long.SIZE);
        columnBits = new long[CELL_COUNT * wordCount];
        rowBits = new long[CELL_COUNT * wordCount];
        for (int index = 0; index < areas.length; index++) {
            setBits(columnBits, index, areas[index].minX(), areas[index].maxX());
            setBits(rowBits, index, areas[index].minY(), areas[index].maxY());
        }
    }

    /** Returns the distinct roles that {@code areas} name. It throws if the areas exceed a map's limits. */
    public static List<String> listRoleNames(List<AccessArea> areas) {
        Limits.requireRange("accessAreas.length", areas.size(), 0, MAX_AREA_COUNT);
        List<String> names = areas.stream()
                .flatMap(area -> Stream.concat(area.requiredRoles().stream(), area.exemptRoles().stream()))
                .distinct()
                .toList();
        if (names.size() > ROLE_MASK_BITS) {
            throw new IllegalArgumentException(
                    "accessAreas name roleCount=%d distinct roles, but at most %d are possible"
                            .formatted(names.size(), ROLE_MASK_BITS));
        }
        return names;
    }

    public boolean isEmpty() {
        return wordCount == 0;
    }

    public int computeRoleMask(Collection<String> roles) {
        int mask = 0;
        for (int index = 0; index < roleNames.size(); index++) {
            mask |= roles.contains(roleNames.get(index)) ? 1 << index : 0;
        }
        return mask;
    }

    /** Returns where a step or a push ends. It moves along x and then along y, so it slides along a closed area and skips none. */
    public Position constrainMove(int x, int y, int z, int dx, int dy, int dz, int roleMask) {
        int endX = Math.clamp(x + dx, 0, Limits.WORLD_SIZE);
        int endY = Math.clamp(y + dy, 0, Limits.WORLD_SIZE);
        if (isNearClosedArea(x, y, roleMask)) {
            endX = sweepAxis(x, y, endX, y, roleMask, true);
            endY = sweepAxis(endX, y, endX, endY, roleMask, false);
        }
        return new Position(endX, endY, constrainHeight(endX, endY, z + dz));
    }

    /** Returns {@code z} between the floor and the ceiling at the point. */
    public int constrainHeight(int x, int y, int z) {
        int floorZ = 0;
        int ceilingZ = Limits.WORLD_HEIGHT;
        for (int index = findCandidate(x, y, 0); index >= 0; index = findCandidate(x, y, index + 1)) {
            if (areas[index].contains(x, y)) {
                floorZ = Math.max(floorZ, areas[index].floorZ());
                ceilingZ = Math.min(ceilingZ, areas[index].ceilingZ());
            }
        }
        return Math.max(floorZ, Math.min(ceilingZ, z));
    }

    /** Returns whether an avatar may do {@code kind} at the point. Inside an area that is closed to it, it may do none. */
    public boolean isAllowed(int x, int y, int roleMask, ActionKind kind) {
        return findForbiddingArea(x, y, roleMask, true, kind) == null;
    }

    /** Returns whether an area at the point forbids pushes, which protects everyone in it. */
    public boolean isProtectedFromPushes(int x, int y) {
        return findForbiddingArea(x, y, 0, false, ActionKind.PUSH) != null;
    }

    /**
     * Returns the position nearest to {@code requested} at which an avatar may appear, or null if the search finds none.
     *
     * @param returning whether {@code requested} is the saved position, to which the avatar does not teleport
     */
    public @Nullable Position findSpawn(Position requested, int roleMask, boolean returning) {
        var candidates = new PriorityQueue<Position>(
                Comparator.<Position>comparingLong(position -> computeSquaredDistance(position, requested))
                        .thenComparingInt(Position::x)
                        .thenComparingInt(Position::y));
        Set<Position> visited = new HashSet<>();
        for (Position next = requested;
                next != null && visited.size() < MAX_SPAWN_CANDIDATE_COUNT;
                next = candidates.poll()) {
            if (!visited.add(next)) {
                continue;
            }
            ActionKind kind = returning && next.equals(requested) ? null : ActionKind.TELEPORT;
            AccessArea area = findForbiddingArea(next.x(), next.y(), roleMask, true, kind);
            if (area == null) {
                return new Position(next.x(), next.y(), constrainHeight(next.x(), next.y(), next.z()));
            }
            addCandidate(candidates, area.minX() - 1, next.y(), next.z());
            addCandidate(candidates, area.maxX() + 1, next.y(), next.z());
            addCandidate(candidates, next.x(), area.minY() - 1, next.z());
            addCandidate(candidates, next.x(), area.maxY() + 1, next.z());
        }
        return null;
    }

    private static void addCandidate(Collection<Position> candidates, int x, int y, int z) {
        if (Math.min(x, y) >= 0 && Math.max(x, y) <= Limits.WORLD_SIZE) {
            candidates.add(new Position(x, y, z));
        }
    }

    private static long computeSquaredDistance(Position first, Position second) {
        long dx = first.x() - second.x();
        long dy = first.y() - second.y();
        return dx * dx + dy * dy;
    }

    private @Nullable AccessArea findForbiddingArea(
            int x, int y, int roleMask, boolean closedAreasForbid, @Nullable ActionKind kind) {
        for (int index = findCandidate(x, y, 0); index >= 0; index = findCandidate(x, y, index + 1)) {
            boolean forbids = kind != null
                    && (exemptMasks[index] & roleMask) == 0
                    && areas[index].forbiddenActions().contains(kind);
            if (areas[index].contains(x, y) && (forbids || (closedAreasForbid && isClosed(index, roleMask)))) {
                return areas[index];
            }
        }
        return null;
    }

    private boolean isNearClosedArea(int x, int y, int roleMask) {
        for (int index = findCandidate(x, y, 0); index >= 0; index = findCandidate(x, y, index + 1)) {
            if (isClosed(index, roleMask)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the coordinate at which a move along one axis stops. It enters no closed area, and ends no deeper in one than it starts. */
    private int sweepAxis(int x, int y, int endX, int endY, int roleMask, boolean alongX) {
        int start = alongX ? x : y;
        int end = alongX ? endX : endY;
        boolean startsInside = false;
        for (int index = findCandidate(x, y, 0); index >= 0; index = findCandidate(x, y, index + 1)) {
            AccessArea area = areas[index];
            int min = alongX ? area.minX() : area.minY();
            int max = alongX ? area.maxX() : area.maxY();
            if (!isClosed(index, roleMask) || !(alongX ? area.contains(min, y) : area.contains(x, min))) {
                continue;
            }
            if (start < min) {
                end = Math.min(end, min - 1);
            } else if (start > max) {
                end = Math.max(end, max + 1);
            } else {
                startsInside = true;
            }
        }
        return startsInside && isDeeper(x, y, alongX ? end : x, alongX ? y : end, roleMask) ? start : end;
    }

    private boolean isDeeper(int x, int y, int endX, int endY, int roleMask) {
        for (int index = findCandidate(x, y, 0); index >= 0; index = findCandidate(x, y, index + 1)) {
            int depth = areas[index].computeDepth(x, y);
            if (isClosed(index, roleMask) && depth >= 0 && areas[index].computeDepth(endX, endY) > depth) {
                return true;
            }
        }
        return false;
    }

    private boolean isClosed(int index, int roleMask) {
        return requiredMasks[index] != 0 && (requiredMasks[index] & roleMask) == 0;
    }

    /** Returns the first area from {@code fromIndex} on that a move from the point's cell can touch, or -1. */
    private int findCandidate(int x, int y, int fromIndex) {
        long remainingBits = -1L << fromIndex;
        for (int word = fromIndex / Long.SIZE; word < wordCount; word++, remainingBits = -1L) {
            long bits = columnBits[(x >> CELL_SHIFT) * wordCount + word]
                    & rowBits[(y >> CELL_SHIFT) * wordCount + word]
                    & remainingBits;
            if (bits != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return -1;
    }

    private void setBits(long[] bits, int areaIndex, int min, int max) {
        int lastCell = Math.min(CELL_COUNT - 1, (max + MAX_MOVE) >> CELL_SHIFT);
        for (int cell = Math.max(0, min - MAX_MOVE) >> CELL_SHIFT; cell <= lastCell; cell++) {
            bits[cell * wordCount + areaIndex / Long.SIZE] |= 1L << areaIndex;
        }
    }
}
