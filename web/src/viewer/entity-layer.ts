import * as THREE from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";
import {
  type EntityView,
  getShortestTurn,
  isSharedObject,
  MAX_AVATAR_ID,
  type Pose,
  type ThrongClient,
} from "../client/index.js";
import { getHue } from "../common/regions.js";
import { InstanceBatch } from "./instance-batch.js";
import type { Stage } from "./stage.js";

const EMOTE_DURATION_MS = 1_500;
const STALE_COLOR = new THREE.Color("#5a5d68");
const WHITE = new THREE.Color("#ffffff");
const GOLD = new THREE.Color("#ffd479");
const GROUP_COLOR = new THREE.Color("#43d9a3");
const SHADOW_COLOR = new THREE.Color("#000000");

/** Limb animation, derived from an avatar's observed motion. */
interface Animation {
  pose: Pose;
  /** Smoothed metres per second. */
  speed: number;
  /** Smoothed turns per second; a dancer turns continuously. */
  turnRate: number;
  emoteEndMs: number;
}

export interface Highlights {
  ownAvatar: EntityView;
  targetId: number;
  colorByOwner: boolean;
}

/** Draws the first tier as animated figures, the second tier as plain ones, and ground objects. */
export class EntityLayer {
  private readonly batches;
  private readonly animations = new WeakMap<EntityView, Animation>();
  private readonly figure = new THREE.Object3D();
  private readonly limbMatrix = new THREE.Matrix4();
  private readonly color = new THREE.Color();
  private previousMs = 0;

  constructor(private readonly stage: Stage) {
    const solid = new THREE.MeshLambertMaterial();
    const createOverlay = (opacity: number, blending: THREE.Blending = THREE.NormalBlending) =>
      new THREE.MeshBasicMaterial({ transparent: true, opacity, blending, depthWrite: false });
    const createBatch = (material: THREE.Material, ...parts: THREE.BufferGeometry[]) =>
      new InstanceBatch(stage.scene, mergeGeometries(parts), material);
    // A figure faces +x.
    this.batches = {
      body: createBatch(
        solid,
        new THREE.CapsuleGeometry(0.19, 0.4, 3, 10).scale(0.8, 1, 1.1).translate(0, 1.02, 0),
        new THREE.SphereGeometry(0.17, 12, 8).translate(0, 1.6, 0),
      ),
      visor: createBatch(
        new THREE.MeshBasicMaterial(),
        new THREE.BoxGeometry(0.1, 0.06, 0.22).translate(0.13, 1.62, 0),
      ),
      limb: createBatch(solid, new THREE.CapsuleGeometry(0.06, 0.56, 1, 6).translate(0, -0.32, 0)),
      plainBody: createBatch(
        solid,
        new THREE.CapsuleGeometry(0.19, 0.4, 2, 6).scale(0.8, 1, 1.25).translate(0, 1.02, 0),
        ...[-0.1, 0.1].map((z) => new THREE.CylinderGeometry(0.07, 0.06, 0.76, 4, 1, true).translate(0, 0.38, z)),
        new THREE.SphereGeometry(0.17, 7, 5).translate(0, 1.58, 0),
      ),
      object: createBatch(solid, new THREE.BoxGeometry(0.3, 0.3, 0.3).rotateX(0.6).rotateZ(0.6).translate(0, 0.35, 0)),
      shadow: createBatch(createOverlay(0.3), new THREE.CircleGeometry(0.36, 12).rotateX(-Math.PI / 2)),
      ring: createBatch(createOverlay(0.9), new THREE.RingGeometry(0.55, 0.66, 32).rotateX(-Math.PI / 2)),
      spotlight: createBatch(
        createOverlay(0.1, THREE.AdditiveBlending),
        new THREE.CylinderGeometry(0.1, 1.2, 30, 16, 1, true).translate(0, 15, 0),
      ),
    };
  }

  playEmote(entity: EntityView, nowMs: number): void {
    const animation = this.animations.get(entity);
    if (animation) animation.emoteEndMs = nowMs + EMOTE_DURATION_MS;
  }

  update(client: ThrongClient, highlights: Highlights, nowMs: number): void {
    Object.values(this.batches).forEach((batch) => batch.clear());
    const elapsedSeconds = Math.max(1, nowMs - this.previousMs) / 1000;
    this.previousMs = nowMs;
    const { figure, batches } = this;
    for (const entity of client.getEntities()) {
      const pose = client.getPose(entity);
      const color = this.getColor(entity, highlights);
      this.stage.toScene(pose, figure.position);
      figure.rotation.y = entity.id <= MAX_AVATAR_ID ? (pose.heading / 128) * Math.PI : nowMs / 700;
      figure.scale.setScalar(entity.performer ? 1.8 : isSharedObject(entity.id) ? 3 : 1);
      figure.updateMatrix();
      const ringColor = getRingColor(entity, highlights);
      if (ringColor) batches.ring.addInstance(figure.matrix, ringColor);
      if (entity.performer) batches.spotlight.addInstance(figure.matrix, GOLD);
      if (entity.id > MAX_AVATAR_ID) {
        batches.object.addInstance(figure.matrix, color);
      } else if (entity.tier === "SECOND") {
        batches.plainBody.addInstance(figure.matrix, color);
      } else {
        batches.shadow.addInstance(figure.matrix, SHADOW_COLOR);
        this.drawFigure(entity, this.updateAnimation(entity, pose, elapsedSeconds), color, nowMs);
      }
    }
  }

  private getColor(entity: EntityView, { ownAvatar, colorByOwner }: Highlights): THREE.Color {
    if (entity.stale) return STALE_COLOR;
    if (!colorByOwner && entity === ownAvatar) return WHITE;
    if (!colorByOwner && (entity.performer || entity.id > MAX_AVATAR_ID)) return GOLD;
    const hue = getHue(colorByOwner ? entity.ownerNodeId : entity.groupId || entity.id);
    return this.color.setHSL(hue / 360, entity.tier === "FIRST" ? 0.75 : 0.5, 0.62, THREE.SRGBColorSpace);
  }

  private updateAnimation(entity: EntityView, pose: Pose, elapsedSeconds: number): Animation {
    const animation = this.animations.get(entity) ?? { pose, speed: 0, turnRate: 0, emoteEndMs: 0 };
    const metres = Math.hypot(pose.x - animation.pose.x, pose.y - animation.pose.y) / 100;
    const turns = Math.abs(getShortestTurn(animation.pose.heading, pose.heading)) / 256;
    animation.speed = THREE.MathUtils.damp(animation.speed, Math.min(5, metres / elapsedSeconds), 6, elapsedSeconds);
    animation.turnRate = THREE.MathUtils.damp(
      animation.turnRate,
      Math.min(0.4, turns / elapsedSeconds),
      1,
      elapsedSeconds,
    );
    animation.pose = pose;
    this.animations.set(entity, animation);
    return animation;
  }

  private drawFigure(entity: EntityView, animation: Animation, color: THREE.Color, nowMs: number): void {
    const { figure, batches } = this;
    const emoting = nowMs < animation.emoteEndMs;
    const danceWeight = emoting ? 1 : THREE.MathUtils.smoothstep(animation.turnRate, 0.08, 0.16);
    const wave = Math.sin(nowMs / 130 + (entity.id % 1000));
    const stride = wave * Math.min(0.7, animation.speed * 0.4) * (1 - danceWeight);
    figure.position.y += Math.abs(wave) * danceWeight * (emoting ? 0.4 : 0.1);
    figure.updateMatrix();
    batches.body.addInstance(figure.matrix, color);
    batches.visor.addInstance(figure.matrix, entity.stale ? STALE_COLOR : WHITE);
    for (const side of [-1, 1]) {
      const armLift = 0.15 + danceWeight * (2.2 + 0.45 * wave * side);
      this.drawLimb(1.3, side * 0.24, -side * armLift, side * stride, color);
      this.drawLimb(0.68, side * 0.1, -side * danceWeight * 0.15, -side * stride, color);
    }
  }

  private drawLimb(height: number, sideOffset: number, lift: number, swing: number, color: THREE.Color): void {
    this.limbMatrix.makeRotationFromEuler(new THREE.Euler(lift, 0, swing)).setPosition(0, height, sideOffset);
    this.batches.limb.addInstance(this.limbMatrix.premultiply(this.figure.matrix), color);
  }
}

function getRingColor(entity: EntityView, { ownAvatar, targetId }: Highlights): THREE.Color | undefined {
  if (entity === ownAvatar) return WHITE;
  if (entity.id === targetId) return GOLD;
  return entity.groupId !== 0 && entity.groupId === ownAvatar.groupId ? GROUP_COLOR : undefined;
}
