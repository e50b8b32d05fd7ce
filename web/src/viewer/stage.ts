import * as THREE from "three";
import type { Position } from "../client/index.js";

const HORIZON_COLOR = new THREE.Color("#3a2a63");
const ZENITH_COLOR = new THREE.Color("#070916");
const VIEW_DISTANCE_METRES = 1_100;
const GRID_METRES = 10;

/**
 * The renderer, camera, sky and ground. Scene units are metres from the own avatar, which keeps 32-bit floats
 * precise across 64 km: scene x is world x, scene y is the height, and scene z is minus world y.
 */
export class Stage {
  readonly scene = new THREE.Scene();
  /** The horizontal direction of view, in radians anticlockwise from the x axis. */
  yaw = Math.PI / 2;
  private pitch = 0.3;
  private distanceMetres = 15;
  private origin: Position = { x: 0, y: 0, z: 0 };
  private readonly camera = new THREE.PerspectiveCamera(55, 1, 0.5, 2 * VIEW_DISTANCE_METRES);
  private readonly renderer: THREE.WebGLRenderer;
  private readonly ground = createGround();
  /** The latest event of each pressed pointer. */
  private readonly pointers = new Map<number, PointerEvent>();

  constructor(private readonly canvas: HTMLCanvasElement) {
    this.renderer = new THREE.WebGLRenderer({ canvas, antialias: true });
    this.renderer.setPixelRatio(Math.min(2, devicePixelRatio));
    this.scene.fog = new THREE.FogExp2(HORIZON_COLOR, 0.0035);
    const keyLight = new THREE.DirectionalLight("#ffe3c4", 2.2);
    keyLight.position.set(-2, 3, 2);
    this.scene.add(keyLight, new THREE.HemisphereLight("#b9c4ff", "#4a2a6a", 1.5), this.ground, createSky());
    new ResizeObserver(() => {
      const { clientWidth: width, clientHeight: height } = canvas;
      this.renderer.setSize(width, height, false);
      // On an upright screen, the panels cover the lower half.
      this.camera.setViewOffset(width, height, 0, width < height ? height / 6 : 0, width, height);
    }).observe(canvas);
    canvas.addEventListener("pointerdown", (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.pointers.set(event.pointerId, event);
    });
    canvas.addEventListener("pointermove", (event) => this.onPointerMove(event));
    for (const type of ["pointerup", "pointercancel"] as const)
      canvas.addEventListener(type, (event) => this.pointers.delete(event.pointerId));
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.scaleDistance(Math.exp(event.deltaY / 600));
    });
  }

  /** Centres the scene and the camera on `position`. Call it before placing a frame's objects. */
  setOrigin(position: Position): void {
    this.origin = position;
    this.ground.position.set(-((position.x / 100) % GRID_METRES), 0, (position.y / 100) % GRID_METRES);
    const focusHeight = position.z / 100 + 2;
    const radius = this.distanceMetres * Math.cos(this.pitch);
    const height = focusHeight + this.distanceMetres * Math.sin(this.pitch);
    this.camera.position.set(-radius * Math.cos(this.yaw), height, radius * Math.sin(this.yaw));
    this.camera.lookAt(0, focusHeight, 0);
    this.camera.updateMatrixWorld();
  }

  toScene(position: Position, target: THREE.Vector3): THREE.Vector3 {
    return target.set((position.x - this.origin.x) / 100, position.z / 100, (this.origin.y - position.y) / 100);
  }

  /** Returns the CSS pixel of a point `heightMetres` above `position`, or undefined outside the view. */
  toScreen(position: Position, heightMetres: number): { x: number; y: number } | undefined {
    const point = this.toScene(position, new THREE.Vector3());
    point.y += heightMetres;
    point.project(this.camera);
    if (Math.max(Math.abs(point.x), Math.abs(point.y), Math.abs(point.z)) > 1) return undefined;
    return { x: ((1 + point.x) / 2) * this.canvas.clientWidth, y: ((1 - point.y) / 2) * this.canvas.clientHeight };
  }

  render(): void {
    this.renderer.render(this.scene, this.camera);
  }

  /** One pointer turns the camera, and two zoom. */
  private onPointerMove(event: PointerEvent): void {
    const previous = this.pointers.get(event.pointerId);
    if (!previous) return;
    this.pointers.set(event.pointerId, event);
    const other = [...this.pointers.values()].find((pointer) => pointer !== event);
    if (other) {
      const measureSpan = ({ clientX, clientY }: PointerEvent) =>
        Math.max(1, Math.hypot(clientX - other.clientX, clientY - other.clientY));
      this.scaleDistance(measureSpan(previous) / measureSpan(event));
    } else {
      this.yaw -= (event.clientX - previous.clientX) / 200;
      this.pitch = THREE.MathUtils.clamp(this.pitch + (event.clientY - previous.clientY) / 250, 0.03, 1.5);
    }
  }

  private scaleDistance(factor: number): void {
    this.distanceMetres = THREE.MathUtils.clamp(this.distanceMetres * factor, 3, 400);
  }
}

export function createTexture(size: number, draw: (context: CanvasRenderingContext2D) => void): THREE.CanvasTexture {
  const canvas = Object.assign(document.createElement("canvas"), { width: size, height: size });
  draw(canvas.getContext("2d")!);
  const texture = new THREE.CanvasTexture(canvas);
  texture.colorSpace = THREE.SRGBColorSpace;
  return texture;
}

function createGround(): THREE.Mesh {
  const map = createTexture(512, (context) => {
    context.fillStyle = "#14172b";
    context.fillRect(0, 0, 512, 512);
    context.strokeStyle = "#2b3158";
    context.lineWidth = 4;
    context.strokeRect(0, 0, 512, 512);
  });
  const sideMetres = 2 * VIEW_DISTANCE_METRES;
  map.wrapS = map.wrapT = THREE.RepeatWrapping;
  map.repeat.setScalar(sideMetres / GRID_METRES);
  map.anisotropy = 4;
  const geometry = new THREE.PlaneGeometry(sideMetres, sideMetres, 22, 22).rotateX(-Math.PI / 2);
  const ground = new THREE.Mesh(geometry, new THREE.MeshBasicMaterial({ map, depthWrite: false }));
  ground.renderOrder = -1;
  return ground;
}

function createSky(): THREE.Mesh {
  const geometry = new THREE.SphereGeometry(VIEW_DISTANCE_METRES, 16, 48);
  const positions = geometry.getAttribute("position");
  const colors = Array.from({ length: positions.count }, (_, index) => {
    const elevation = Math.max(0, positions.getY(index) / VIEW_DISTANCE_METRES);
    return HORIZON_COLOR.clone()
      .lerp(ZENITH_COLOR, 1 - Math.exp(-9 * elevation))
      .toArray();
  });
  geometry.setAttribute("color", new THREE.Float32BufferAttribute(colors.flat(), 3));
  const material = new THREE.MeshBasicMaterial({
    vertexColors: true,
    side: THREE.BackSide,
    fog: false,
    depthWrite: false,
  });
  const sky = new THREE.Mesh(geometry, material);
  sky.renderOrder = -2;
  return sky;
}
