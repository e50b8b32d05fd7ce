/** Reads the per-entity encodings of docs/view-protocol.md. */

import { type BitReader, extendSign } from "./bit-reader.js";
import { type ByteReader, MalformedMessageError } from "./bytes.js";
import { type EntityEvent, entityEventCodec } from "./game.js";
import type { CrowdSummary, EntityView } from "./view.js";

/** The fields of one version of an entity. */
export type Snapshot = { -readonly [Name in Exclude<keyof EntityView, "id" | "tier" | "stale">]: EntityView[Name] };

/** A first-tier entry's latest step, which predicts the next one. */
export interface StepPrediction {
  dx: number;
  dy: number;
  dz: number;
  turn: number;
}

export const HEADER_BITS = 6;
export const UNCHANGED = 0;
export const RUN = 3;
export const SKIP = 4;
export const SKIP_BITS = 6;
const EVENT = 1;
const STATE = 2;
const MIN_STEP_HEADER = 8;
const DEFAULT_GAP = 8;
const GAP_BITS = 4;
const SNAPSHOT = 15;
const POSITION_WIDTH_BITS = 5;
const STEP_WIDTHS = { xy: [0, 0, 2, 3, 4, 5, 6, 8], z: [0, 0, 0, 0, 3, 6, 4, 6], heading: [0, 2, 5, 8, 2, 2, 8, 8] };
const SAMPLE_WIDTHS = {
  xy: [0, 5, 7, 8, 9, 10, 11, 12],
  z: [0, 0, 7, 7, 8, 8, 10, 10],
  heading: [0, 8, 0, 8, 0, 8, 0, 8],
};
const MAX_CROWD_COLUMN_COUNT = 256;
const NO_EVENTS: readonly EntityEvent[] = Object.freeze([]);

/** The base of the snapshot of an `ENTER`. */
export const EMPTY_SNAPSHOT: Readonly<Snapshot> = {
  version: 0,
  x: 0,
  y: 0,
  z: 0,
  heading: 0,
  regionId: 0,
  ownerNodeId: 0,
  groupId: 0,
  performer: false,
  itemId: 0,
  customState: new Uint8Array(),
};

/** Reads the entries of one frame, whose states refer to the positions and owners of the earlier ones. */
export class EntryReader {
  private x = 0;
  private y = 0;
  private readonly owners: Pick<Snapshot, "regionId" | "ownerNodeId">[] = [];

  constructor(readonly bits: BitReader) {}

  readSnapshot({ version, groupId, performer, itemId, customState }: Readonly<Snapshot>): Snapshot {
    const { bits } = this;
    const snapshot = { ...EMPTY_SNAPSHOT, groupId, performer, itemId, customState };
    snapshot.version = bits.readFlag() ? version - bits.readNumber() : version + bits.readNumber();
    this.applyState(snapshot);
    if (bits.readFlag()) {
      snapshot.itemId = bits.readNumber();
      snapshot.customState = bits.alignToByte().readBytes();
    }
    return snapshot;
  }

  /** Applies one first-tier version, whose first header has been read, and returns its events. */
  applyVersion(firstHeader: number, target: Snapshot, prediction: StepPrediction): readonly EntityEvent[] {
    let events: EntityEvent[] | undefined;
    let header = firstHeader;
    for (; header === EVENT; header = this.bits.readBits(HEADER_BITS)) {
      const event = entityEventCodec.read(this.bits.alignToByte());
      if (event.type === "CustomStateChanged") target.customState = event.state;
      (events ??= []).push(event);
    }
    if (header >= MIN_STEP_HEADER) this.applyStep(header, target, prediction);
    else if (header === STATE) this.applyState(target);
    else throw new MalformedMessageError(`unknown first-tier header=${header}`);
    target.version++;
    return events ?? NO_EVENTS;
  }

  /** Applies one second-tier entry, and returns whether it has a new version. */
  applySecondTierEntry(target: Snapshot): boolean {
    const gap = this.bits.readFlag() ? DEFAULT_GAP : this.bits.readBits(GAP_BITS);
    if (gap === SNAPSHOT) Object.assign(target, this.readSnapshot(target));
    else if (gap > 0) this.applySample(gap, target);
    return gap > 0;
  }

  private applySample(gap: number, target: Snapshot): void {
    const { bits } = this;
    const header = bits.readBits(HEADER_BITS);
    const xyWidth = SAMPLE_WIDTHS.xy[header >> 3]!;
    target.version += gap;
    target.x = bits.readNearest(xyWidth, target.x);
    target.y = bits.readNearest(xyWidth, target.y);
    target.z = bits.readNearest(SAMPLE_WIDTHS.z[header & 7]!, target.z);
    target.heading = bits.readNearest(SAMPLE_WIDTHS.heading[header & 7]!, target.heading) & 255;
  }

  private applyStep(header: number, target: Snapshot, prediction: StepPrediction): void {
    const { bits } = this;
    const xyWidth = STEP_WIDTHS.xy[header >> 3]!;
    prediction.dx = extendSign(bits.readNearest(xyWidth, prediction.dx), 8);
    prediction.dy = extendSign(bits.readNearest(xyWidth, prediction.dy), 8);
    prediction.dz = extendSign(bits.readNearest(STEP_WIDTHS.z[header & 7]!, prediction.dz), 6);
    const heading = bits.readNearest(STEP_WIDTHS.heading[header & 7]!, target.heading + prediction.turn) & 255;
    prediction.turn = heading - target.heading;
    target.x += prediction.dx;
    target.y += prediction.dy;
    target.z += prediction.dz;
    target.heading = heading;
  }

  private applyState(target: Snapshot): void {
    const { bits, owners } = this;
    const width = bits.readBits(POSITION_WIDTH_BITS);
    target.x = this.x += extendSign(bits.readBits(width), width);
    target.y = this.y += extendSign(bits.readBits(width), width);
    target.z = bits.readNumber();
    target.heading = bits.readBits(8);
    const ownerIndex = bits.readBits(32 - Math.clz32(owners.length));
    if (ownerIndex > owners.length) {
      throw new MalformedMessageError(`ownerIndex=${ownerIndex} must be in 0..${owners.length}`);
    }
    Object.assign(target, (owners[ownerIndex] ??= { regionId: bits.readNumber(), ownerNodeId: bits.readNumber() }));
    if (bits.readFlag()) {
      target.groupId = bits.readNumber();
      target.performer = bits.readFlag();
    }
  }
}

export function readCrowdSummary(reader: ByteReader): CrowdSummary {
  const grid = {
    minX: reader.readSigned(),
    minY: reader.readSigned(),
    cellSize: reader.readVarint(),
    columnCount: reader.readVarint(MAX_CROWD_COLUMN_COUNT),
  };
  const counts = new Array<number>(grid.columnCount ** 2).fill(0);
  for (let pairCount = reader.readLength(), cellIndex = 0; pairCount > 0; pairCount--) {
    cellIndex += reader.readVarint(counts.length - 1 - cellIndex);
    counts[cellIndex++] = reader.readVarint();
  }
  return { ...grid, counts };
}
