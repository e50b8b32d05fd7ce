import * as THREE from "three";
import type { Position } from "../client/index.js";
import type { MapRegion } from "../common/cluster-api.js";
import { getHue } from "../common/regions.js";
import { RectangleBatch } from "./rectangle-batch.js";
import type { Stage } from "./stage.js";

const BORDER_HEIGHT_METRES = 2.5;

/** Tints the ground of each nearby region by its owning node, and draws its borders. */
export class RegionLayer {
  private readonly batch: RectangleBatch;

  constructor(stage: Stage) {
    this.batch = new RectangleBatch(stage, 0.12, 0.14);
  }

  update(shards: readonly MapRegion[], origin: Position): void {
    this.batch.clear(origin);
    for (const shard of shards) {
      const color = new THREE.Color().setHSL(getHue(shard.leaderNodeId) / 360, 0.8, 0.6, THREE.SRGBColorSpace);
      shard.area.forEach((leaf) => this.batch.addRectangle(leaf, color, 0, BORDER_HEIGHT_METRES));
    }
  }
}
