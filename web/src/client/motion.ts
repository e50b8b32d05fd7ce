import { type AccessArea, constrainMove } from "./access.js";
import type { Input, Position } from "./game.js";

/** A position in centimetres and a heading in 1/256 turns. Interpolated values are fractional. */
export interface Pose extends Position {
  heading: number;
}

/** No walk covers this distance between two updates, so it is shown as a jump. */
const MAX_INTERPOLATED_DISTANCE = 3_000;

/** Moves linearly from the displayed pose to the latest one, so late or bunched updates cause no jump. */
export class PoseInterpolator {
  private from: Pose;
  private to: Pose;
  private startMs = 0;
  private durationMs = 0;

  constructor(pose: Pose) {
    this.from = this.to = copyPose(pose);
  }

  setTarget(pose: Pose, nowMs: number, durationMs: number): void {
    this.from = this.getPose(nowMs);
    this.to = copyPose(pose);
    this.startMs = nowMs;
    const distance = Math.hypot(pose.x - this.from.x, pose.y - this.from.y, pose.z - this.from.z);
    this.durationMs = distance > MAX_INTERPOLATED_DISTANCE ? 0 : durationMs;
  }

  getPose(nowMs: number): Pose {
    const { from, to } = this;
    if (nowMs >= this.startMs + this.durationMs || this.durationMs === 0) return copyPose(to);
    const fraction = Math.max(0, nowMs - this.startMs) / this.durationMs;
    return {
      x: from.x + (to.x - from.x) * fraction,
      y: from.y + (to.y - from.y) * fraction,
      z: from.z + (to.z - from.z) * fraction,
      heading: (from.heading + getShortestTurn(from.heading, to.heading) * fraction + 256) % 256,
    };
  }
}

/** Returns the signed turn in -128..128 from one heading to another. */
export function getShortestTurn(fromHeading: number, toHeading: number): number {
  return ((toHeading - fromHeading + 384) % 256) - 128;
}

/** Applies unacknowledged inputs to the committed pose, as the owning server will. */
export function predictPose(
  committed: Pose,
  inputs: Iterable<Input>,
  areas: readonly AccessArea[] = [],
  roles: readonly string[] = [],
): Pose {
  let pose = copyPose(committed);
  for (const input of inputs) pose = { ...constrainMove(areas, roles, pose, input), heading: input.heading };
  return pose;
}

function copyPose({ x, y, z, heading }: Pose): Pose {
  return { x, y, z, heading };
}
