import * as THREE from "three";
import { type CrowdSummary, type EntityView, MAX_AVATAR_ID, type Position } from "../client/index.js";
import { getHue } from "../common/regions.js";
import { createTexture, type Stage } from "./stage.js";

const MAX_POINT_COUNT = 100_000;

/** Draws the third tier: one sprite for each avatar that the crowd summary counts and the other tiers do not show. */
export class CrowdLayer {
  /** The number of avatars known from the summary alone. */
  avatarCount = 0;
  private readonly positions = new THREE.BufferAttribute(new Float32Array(3 * MAX_POINT_COUNT), 3);
  private readonly colors = new THREE.BufferAttribute(new Float32Array(3 * MAX_POINT_COUNT), 3);
  private readonly points: THREE.Points;
  private corner: Position = { x: 0, y: 0, z: 0 };

  constructor(private readonly stage: Stage) {
    const map = createTexture(64, (context) => {
      context.fillStyle = "#fff";
      context.arc(32, 8, 7, 0, 2 * Math.PI);
      context.roundRect(23, 17, 18, 47, 7);
      context.fill();
    });
    const geometry = new THREE.BufferGeometry()
      .setAttribute("position", this.positions)
      .setAttribute("color", this.colors);
    geometry.setDrawRange(0, 0);
    this.points = new THREE.Points(
      geometry,
      new THREE.PointsMaterial({ map, size: 3.2, vertexColors: true, alphaTest: 0.2 }),
    );
    this.points.frustumCulled = false;
    stage.scene.add(this.points);
  }

  setSummary(
    { minX, minY, cellSize, columnCount, counts }: CrowdSummary,
    entities: Iterable<EntityView>,
    own: Position,
  ): void {
    const remainingCounts = [...counts];
    // No sprite stands nearer than the second tier reaches, since those avatars are known individually.
    let knownRadius = 0;
    for (const entity of entities) {
      const column = Math.floor((entity.x - minX) / cellSize);
      const cellIndex = Math.floor((entity.y - minY) / cellSize) * columnCount + column;
      if (entity.id <= MAX_AVATAR_ID && column >= 0 && column < columnCount && remainingCounts[cellIndex])
        remainingCounts[cellIndex]--;
      if (entity.tier === "SECOND") knownRadius = Math.max(knownRadius, Math.hypot(entity.x - own.x, entity.y - own.y));
    }
    this.avatarCount = remainingCounts.reduce((sum, count) => sum + count, 0);
    const color = new THREE.Color();
    let pointCount = 0;
    remainingCounts.forEach((count, cellIndex) => {
      const cellX = minX + (cellIndex % columnCount) * cellSize;
      const cellY = minY + Math.floor(cellIndex / columnCount) * cellSize;
      // Seeding by world position keeps the sprites still from one summary to the next.
      let seed = Math.round(cellX / cellSize) * 1_000_003 + Math.round(cellY / cellSize) * 7_919;
      const endCount = Math.min(MAX_POINT_COUNT, pointCount + count);
      for (let attempt = 0; pointCount < endCount && attempt < 4 * count; attempt++) {
        const x = cellX + THREE.MathUtils.seededRandom(seed++) * cellSize;
        const y = cellY + THREE.MathUtils.seededRandom() * cellSize;
        if (Math.hypot(x - own.x, y - own.y) < (knownRadius || 10_000) * 0.9) continue;
        this.positions.setXYZ(pointCount, (x - minX) / 100, 0.85, (minY - y) / 100);
        color.setHSL(0.6 + getHue(Math.abs(seed)) / 1200, 0.3, 0.28 + (Math.abs(seed) % 5) / 25, THREE.SRGBColorSpace);
        this.colors.setXYZ(pointCount++, color.r, color.g, color.b);
      }
    });
    this.corner = { x: minX, y: minY, z: 0 };
    this.points.geometry.setDrawRange(0, pointCount);
    this.positions.needsUpdate = this.colors.needsUpdate = true;
  }

  update(): void {
    this.stage.toScene(this.corner, this.points.position);
  }
}
