import * as THREE from "three";

/** An instanced mesh that is refilled each frame, and grows on demand. */
export class InstanceBatch {
  private mesh: THREE.InstancedMesh;

  constructor(
    private readonly scene: THREE.Scene,
    private readonly geometry: THREE.BufferGeometry,
    private readonly material: THREE.Material,
  ) {
    this.mesh = this.createMesh(256);
  }

  clear(): void {
    this.mesh.count = 0;
    this.mesh.instanceMatrix.needsUpdate = true;
    this.mesh.instanceColor!.needsUpdate = true;
  }

  addInstance(matrix: THREE.Matrix4, color: THREE.Color): void {
    if (this.mesh.count === this.mesh.instanceMatrix.count) this.grow();
    this.mesh.setMatrixAt(this.mesh.count, matrix);
    this.mesh.setColorAt(this.mesh.count++, color);
  }

  private grow(): void {
    const previous = this.mesh;
    this.mesh = this.createMesh(2 * previous.count);
    this.mesh.instanceMatrix.set(previous.instanceMatrix.array);
    this.mesh.instanceColor!.set(previous.instanceColor!.array);
    this.mesh.count = previous.count;
    previous.removeFromParent().dispose();
  }

  private createMesh(capacity: number): THREE.InstancedMesh {
    const mesh = new THREE.InstancedMesh(this.geometry, this.material, capacity);
    mesh.instanceColor = new THREE.InstancedBufferAttribute(new Float32Array(3 * capacity), 3);
    mesh.count = 0;
    mesh.frustumCulled = false;
    this.scene.add(mesh);
    return mesh;
  }
}
