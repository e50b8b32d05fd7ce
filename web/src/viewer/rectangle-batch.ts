import * as THREE from "three";
import type { Position } from "../client/index.js";
import type { Rectangle } from "../common/cluster-api.js";
import { expand, intersects } from "../common/regions.js";
import { InstanceBatch } from "./instance-batch.js";
import type { Stage } from "./stage.js";

const DRAW_DISTANCE = 60_000;
const BORDER_WIDTH = 12;

/** Nearby rectangles of the world, each as a tinted floor with translucent borders. It is refilled each frame. */
export class RectangleBatch {
  private readonly floors: InstanceBatch;
  private readonly borders: InstanceBatch;
  private visible: Rectangle = { minX: 0, minY: 0, maxX: 0, maxY: 0 };

  constructor(
    private readonly stage: Stage,
    floorOpacity: number,
    borderOpacity: number,
  ) {
    const createMaterial = (opacity: number) =>
      new THREE.MeshBasicMaterial({ transparent: true, opacity, depthWrite: false });
    this.floors = new InstanceBatch(
      stage.scene,
      new THREE.PlaneGeometry(1, 1, 8, 8).rotateX(-Math.PI / 2),
      createMaterial(floorOpacity),
    );
    this.borders = new InstanceBatch(
      stage.scene,
      new THREE.BoxGeometry().translate(0, 0.5, 0),
      createMaterial(borderOpacity),
    );
  }

  clear({ x, y }: Position): void {
    this.floors.clear();
    this.borders.clear();
    this.visible = expand({ minX: x, minY: y, maxX: x, maxY: y }, DRAW_DISTANCE);
  }

  addRectangle(bounds: Rectangle, color: THREE.Color, floorMetres: number, borderHeightMetres: number): void {
    if (!intersects(bounds, this.visible)) return;
    const minX = Math.max(bounds.minX, this.visible.minX);
    const minY = Math.max(bounds.minY, this.visible.minY);
    const maxX = Math.min(bounds.maxX, this.visible.maxX);
    const maxY = Math.min(bounds.maxY, this.visible.maxY);
    const clipped = { minX, minY, maxX, maxY };
    const addBorder = (side: Partial<Rectangle>) =>
      this.borders.addInstance(this.createMatrix({ ...clipped, ...side }, 0, borderHeightMetres), color);
    this.floors.addInstance(this.createMatrix(clipped, floorMetres, 1), color);
    if (minX === bounds.minX) addBorder({ maxX: minX + BORDER_WIDTH });
    if (maxX === bounds.maxX) addBorder({ minX: maxX - BORDER_WIDTH });
    if (minY === bounds.minY) addBorder({ maxY: minY + BORDER_WIDTH });
    if (maxY === bounds.maxY) addBorder({ minY: maxY - BORDER_WIDTH });
  }

  private createMatrix({ minX, minY, maxX, maxY }: Rectangle, baseMetres: number, heightMetres: number): THREE.Matrix4 {
    const centre = { x: (minX + maxX) / 2, y: (minY + maxY) / 2, z: baseMetres * 100 };
    return new THREE.Matrix4()
      .makeScale((maxX - minX) / 100, heightMetres, (maxY - minY) / 100)
      .setPosition(this.stage.toScene(centre, new THREE.Vector3()));
  }
}
