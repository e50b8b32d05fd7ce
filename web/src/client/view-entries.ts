/** Reads the per-entity encodings of docs/view-protocol.md. */

import { type ByteReader, MalformedMessageError } from "./bytes.js";
import { boolean } from "./codec.js";
import { type EntityEvent, entityEventCodec } from "./game.js";
import type { CrowdSummary, EntityView } from "./view.js";

/** The fields of one version of an entity. */
export type Snapshot = { -readonly [Name in Exclude<keyof EntityView, "id" | "tier" | "stale">]: EntityView[Name] };

export const UNCHANGED = 0x00;
export const VERSION_BATCH = 0x03;
const EVENT = 0x01;
const FULL_STATE = 0x02;
const FULL_SNAPSHOT = 0x04;
const MAX_CROWD_COLUMN_COUNT = 256;
const NO_EVENTS: readonly EntityEvent[] = Object.freeze([]);

function readState(reader: ByteReader) {
  return {
    x: reader.readVarint(),
    y: reader.readVarint(),
    z: reader.readVarint(),
    heading: reader.readByte(),
    regionId: reader.readVarint(),
    ownerNodeId: reader.readVarint(),
    groupId: reader.readVarint(),
    performer: boolean.read(reader),
  };
}

export function readSnapshot(reader: ByteReader): Snapshot {
  return {
    version: reader.readVarint(),
    ...readState(reader),
    itemId: reader.readVarint(),
    customState: reader.readBytes(),
  };
}

/** Applies one first-tier version, whose first byte has been read, and returns its events. */
export function applyVersion(reader: ByteReader, firstByte: number, target: Snapshot): readonly EntityEvent[] {
  let events: EntityEvent[] | undefined;
  let header = firstByte;
  for (; header === EVENT; header = reader.readByte()) {
    const event = entityEventCodec.read(reader);
    if (event.type === "CustomStateChanged") target.customState = event.state;
    (events ??= []).push(event);
  }
  if (header >= 0x40) {
    if (header < 0x80) target.z += extendSign(header, 6);
    target.x += header < 0x80 ? reader.readSignedByte() : extendSign(header, 7);
    target.y += reader.readSignedByte();
    target.heading = reader.readByte();
  } else if (header === FULL_STATE) {
    Object.assign(target, readState(reader));
  } else {
    throw new MalformedMessageError(`unknown first-tier header=${header}`);
  }
  target.version++;
  return events ?? NO_EVENTS;
}

/** Applies one second-tier entry, whose first byte has been read and is not {@link UNCHANGED}. */
export function applySample(reader: ByteReader, header: number, target: Snapshot): void {
  if (header === FULL_SNAPSHOT) {
    Object.assign(target, readSnapshot(reader));
  } else if (header >= 0x80) {
    const position = reader.readByte() | (reader.readByte() << 8) | (reader.readByte() << 16);
    const hasZ = header >= 0xc0;
    target.version += 1 + ((header - target.version - 1) & (hasZ ? 15 : 63));
    target.x += extendSign(position - target.x, 12);
    target.y += extendSign((position >> 12) - target.y, 12);
    target.heading = reader.readByte();
    if (hasZ) target.z += extendSign((((header >> 4) << 8) | reader.readByte()) - target.z, 10);
  } else {
    throw new MalformedMessageError(`unknown second-tier header=${header}`);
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

/** Reads the low `bitCount` bits as two's complement. */
function extendSign(value: number, bitCount: number): number {
  return (value << (32 - bitCount)) >> (32 - bitCount);
}
