import type { EntityEvent } from "./game.js";

/** `FIRST` receives every version with its events; `SECOND` at least two versions a second, without events. */
export type Tier = "FIRST" | "SECOND";

/** A client's copy of a visible entity. The same object is updated in place from entry until exit. */
export interface EntityView {
  readonly id: number;
  readonly version: number;
  /** The node that owned this version. */
  readonly ownerNodeId: number;
  readonly regionId: number;
  readonly x: number;
  readonly y: number;
  readonly z: number;
  readonly heading: number;
  readonly groupId: number;
  readonly performer: boolean;
  /** The item of a ground object, or 0 for an avatar. */
  readonly itemId: number;
  readonly customState: Uint8Array;
  readonly tier: Tier;
  /** Whether the entity may be more than 250 ms out of date. */
  readonly stale: boolean;
}

/** Avatar counts in the square cells around a client, row by row from (`minX`, `minY`). */
export interface CrowdSummary {
  minX: number;
  minY: number;
  cellSize: number;
  columnCount: number;
  counts: number[];
}

export interface ViewListener {
  onEnter?(entity: EntityView): void;
  /** Reports a newer version: in the first tier, exactly the next one. The own avatar is reported too. */
  onUpdate?(entity: EntityView, events: readonly EntityEvent[]): void;
  /** Reports, directly after the own avatar's entry or update, the last input that this version includes. */
  onAcknowledged?(ownAvatar: EntityView, lastInputSequence: number): void;
  /** Reports a new tier. A promotion may skip versions. */
  onTierChange?(entity: EntityView): void;
  onStaleChange?(entity: EntityView): void;
  onLeave?(entity: EntityView): void;
  onCrowdSummary?(summary: CrowdSummary): void;
  /** Reports that versions were lost: every entity is gone, without `onLeave`, and the view starts again. */
  onViewReset?(): void;
  onFrameEnd?(): void;
}
