import * as THREE from "three";
import type { Position } from "../client/index.js";
import type { MapRegion } from "../common/cluster-api.js";
import { expand, getHue, intersects } from "../common/regions.js";
import { InstanceBatch } from "./instance-batch.js";
import type { Stage } from "./stage.js";

const DRAW_DISTANCE = 60_000;
const WALL_HEIGHT_METRES = 2.5;
const WALL_WIDTH_METRES = 0.12;

/** Tints the ground of each nearby region by its owning node, and draws its borders as translucent walls. */
export class RegionLayer {
  private readonly floors: InstanceBatch;
  private readonly walls: InstanceBatch;

  constructor(private readonly stage: Stage) {
    const createMaterial = (opacity: number) =>
      new THREE.MeshBasicMaterial({ transparent: true, opacity, depthWrite: false });
    this.floors = new InstanceBatch(
      stage.scene,
      new THREE.PlaneGeometry(1, 1, 8, 8).rotateX(-Math.PI / 2),
      createMaterial(0.12),
    );
    this.walls = new InstanceBatch(stage.scene, new THREE.BoxGeometry().translate(0, 0.5, 0), createMaterial(0.14));
  }

  update(shards: readonly MapRegion[], origin: Position): void {
    this.floors.clear();
    this.walls.clear();
    const visible = expand({ minX: origin.x, minY: origin.y, maxX: origin.x, maxY: origin.y }, DRAW_DISTANCE);
    for (const shard of shards) {
      const color = new THREE.Color().setHSL(getHue(shard.leaderNodeId) / 360, 0.8, 0.6, THREE.SRGBColorSpace);
      for (const leaf of shard.area.filter((bounds) => intersects(bounds, visible))) {
        const minX = Math.max(leaf.minX, visible.minX);
        const minY = Math.max(leaf.minY, visible.minY);
        const maxX = Math.min(leaf.maxX, visible.maxX);
        const maxY = Math.min(leaf.maxY, visible.maxY);
        this.floors.addInstance(this.createBoxMatrix(minX, minY, maxX, maxY), color);
        const inset = WALL_WIDTH_METRES * 100;
        if (minX === leaf.minX) this.walls.addInstance(this.createBoxMatrix(minX, minY, minX + inset, maxY), color);
        if (maxX === leaf.maxX) this.walls.addInstance(this.createBoxMatrix(maxX - inset, minY, maxX, maxY), color);
        if (minY === leaf.minY) this.walls.addInstance(this.createBoxMatrix(minX, minY, maxX, minY + inset), color);
        if (maxY === leaf.maxY) this.walls.addInstance(this.createBoxMatrix(minX, maxY - inset, maxX, maxY), color);
      }
    }
  }

  private createBoxMatrix(minX: number, minY: number, maxX: number, maxY: number): THREE.Matrix4 {
    const centre = this.stage.toScene({ x: (minX + maxX) / 2, y: (minY + maxY) / 2, z: 0 }, new THREE.Vector3());
    return new THREE.Matrix4()
      .makeScale((maxX - minX) / 100, WALL_HEIGHT_METRES, (maxY - minY) / 100)
      .setPosition(centre);
  }
}
