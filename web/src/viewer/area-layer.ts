import * as THREE from "three";
import { type AccessArea, isAreaClosed, type Position } from "../client/index.js";
import { RectangleBatch } from "./rectangle-batch.js";
import type { Stage } from "./stage.js";

const WALL_COLOR = new THREE.Color("#c3c9e6");
const CLOSED_COLOR = new THREE.Color("#ff6b81");
const PERMITTED_COLOR = new THREE.Color("#43d9a3");
const OPEN_COLOR = new THREE.Color("#7c9cff");
const BARRIER_HEIGHT_METRES = 2.5;
const OUTLINE_HEIGHT_METRES = 0.15;

/** Draws each access area at its floor: with a barrier if it is closed to the player, and otherwise with an outline. */
export class AreaLayer {
  private readonly batch: RectangleBatch;

  constructor(stage: Stage) {
    this.batch = new RectangleBatch(stage, 0.1, 0.35);
  }

  update(areas: readonly AccessArea[], roles: readonly string[], origin: Position): void {
    this.batch.clear(origin);
    for (const area of areas) {
      const closed = isAreaClosed(area, roles);
      const color = area.wall
        ? WALL_COLOR
        : closed
          ? CLOSED_COLOR
          : area.requiredRoles.length > 0
            ? PERMITTED_COLOR
            : OPEN_COLOR;
      const heightMetres = area.floorZ / 100 + (closed ? BARRIER_HEIGHT_METRES : OUTLINE_HEIGHT_METRES);
      this.batch.addRectangle(
        { ...area, maxX: area.maxX + 1, maxY: area.maxY + 1 },
        color,
        area.floorZ / 100,
        heightMetres,
      );
    }
  }
}
