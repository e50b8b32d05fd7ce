/** Access areas, and the function of docs/access.md with which the servers constrain a move. */

import { boolean, type Decoded, enumOf, int, listOf, recordOf, string } from "./codec.js";
import type { Position } from "./game.js";
import { WORLD_HEIGHT, WORLD_SIZE } from "./limits.js";

export const accessAreaCodec = recordOf({
  name: string(),
  minX: int,
  minY: int,
  maxX: int,
  maxY: int,
  wall: boolean,
  requiredRoles: listOf(string()),
  forbiddenActions: listOf(
    enumOf(["CHAT", "EMOTE", "PUSH", "TRADE", "DROP", "PICKUP", "INVITE", "CUSTOM", "TELEPORT"]),
  ),
  exemptRoles: listOf(string()),
  floorZ: int,
  ceilingZ: int,
});
/** A rectangle of the world with its rules. It includes all four bounds, which are centimetres. */
export type AccessArea = Decoded<typeof accessAreaCodec>;

/** Returns whether an avatar with `roles` may not enter `area`. */
export function isAreaClosed({ wall, requiredRoles }: AccessArea, roles: readonly string[]): boolean {
  return wall || (requiredRoles.length > 0 && !requiredRoles.some((role) => roles.includes(role)));
}

/** Returns the distance from a point inside `area` to its nearest bound. It is negative outside. */
function computeDepth({ minX, minY, maxX, maxY }: AccessArea, x: number, y: number): number {
  return Math.min(x - minX, maxX - x, y - minY, maxY - y);
}

/** Returns where a step or a push ends for an avatar with `roles`. */
export function constrainMove(
  areas: readonly AccessArea[],
  roles: readonly string[],
  start: Position,
  { dx, dy, dz }: { dx: number; dy: number; dz: number },
): Position {
  const closedAreas = areas.filter((area) => isAreaClosed(area, roles));
  const x = sweepAxis(closedAreas, start, "x", dx);
  const y = sweepAxis(closedAreas, { ...start, x }, "y", dy);
  const enclosing = areas.filter((area) => computeDepth(area, x, y) >= 0);
  const ceilingZ = Math.min(WORLD_HEIGHT, ...enclosing.map((area) => area.ceilingZ));
  return { x, y, z: Math.max(0, ...enclosing.map((area) => area.floorZ), Math.min(ceilingZ, start.z + dz)) };
}

function sweepAxis(closedAreas: AccessArea[], start: Position, axis: "x" | "y", distance: number): number {
  const computeDepthAt = (area: AccessArea, value: number) =>
    axis === "x" ? computeDepth(area, value, start.y) : computeDepth(area, start.x, value);
  let end = Math.max(0, Math.min(WORLD_SIZE, start[axis] + distance));
  for (const area of closedAreas) {
    const [min, max] = axis === "x" ? [area.minX, area.maxX] : [area.minY, area.maxY];
    if (computeDepthAt(area, min) < 0) continue;
    if (start[axis] < min) end = Math.min(end, min - 1);
    else if (start[axis] > max) end = Math.max(end, max + 1);
  }
  const isDeeper = (area: AccessArea) => {
    const depth = computeDepthAt(area, start[axis]);
    return depth >= 0 && computeDepthAt(area, end) > depth;
  };
  return closedAreas.some(isDeeper) ? start[axis] : end;
}
