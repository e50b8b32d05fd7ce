/** The view frames and the cursor of docs/view-protocol.md. */
import { bool, bytes, createArray, createStruct, encode, int, ProtocolError, Reader } from "./codec";
import { entityEvent, type EntityEvent } from "./messages";

export interface EntityState {
  id: number;
  version: number;
  x: number;
  y: number;
  z: number;
  heading: number;
  regionId: number;
  ownerNodeId: number;
  groupId: number;
  performer: boolean;
  itemId: number;
  customState: string;
}

type Pose = Pick<EntityState, "x" | "y" | "z" | "heading">;

export interface Entity extends EntityState {
  tier: 1 | 2;
  marked: boolean;
  detached: boolean;
  /** Set while the entry is a shadow: the later state that an earlier gateway delivered. */
  displayed: EntityState | null;
  /** The displacement and the turn of the latest step. */
  motion: Pose;
}

export interface CrowdSummary {
  minX: number;
  minY: number;
  cellSize: number;
  columnCount: number;
  counts: number[];
}

/** "snapshot" is a promotion or a reattachment, which may skip versions. */
export type UpdateCause = "enter" | "snapshot" | "update";

export interface ViewListener {
  /** Also called for shadows. `entity` is mutable, and `lastInputSequence` is set for the own avatar only. */
  onEntity(entity: Entity, cause: UpdateCause, events: readonly EntityEvent[], lastInputSequence?: number): void;
  onLeave?(id: number): void;
  onDemote?(id: number): void;
  onMark?(id: number, marked: boolean): void;
  onCrowd?(summary: CrowdSummary): void;
}

export interface FrameHeader {
  ageMs: number;
  sendTimeMs: number;
}

const enum Command {
  START = 1,
  ENTER,
  LEAVE,
  PROMOTE,
  DEMOTE,
  MARK_STALE,
  MARK_FRESH,
  UPDATE,
  CROWD,
  END_RESUME,
}
const FORMAT_VERSION = 2;
const STEP_WIDTHS = { xy: [0, 0, 2, 3, 4, 5, 6, 8], z: [0, 0, 0, 0, 3, 6, 4, 6], heading: [0, 2, 5, 8, 2, 2, 8, 8] };
const SAMPLE_WIDTHS = {
  xy: [0, 5, 7, 8, 9, 10, 11, 12],
  z: [0, 0, 7, 7, 8, 8, 10, 10],
  heading: [0, 8, 0, 8, 0, 8, 0, 8],
};
const ENTER_BASE = { version: 0, groupId: 0, performer: false, itemId: 0, customState: "" };
const NO_EVENTS: readonly EntityEvent[] = [];
const cursor = createStruct({
  formatVersion: int,
  entries: createArray(createStruct({ id: int, version: int, regionId: int, marked: bool })),
});

function extendSign(value: number, bitCount: number): number {
  return (value << (32 - bitCount)) >> (32 - bitCount);
}

/** Adds the bit fields of a frame, and what its states share. */
class FrameReader extends Reader {
  readonly position = { x: 0, y: 0 };
  readonly owners: { regionId: number; ownerNodeId: number }[] = [];
  private currentByte = 0;
  private bitOffset = 8;

  /** A byte-aligned value discards the rest of a partly read byte. */
  override readByte(): number {
    this.bitOffset = 8;
    return super.readByte();
  }

  readBits(bitCount: number): number {
    let value = 0;
    for (let remainingCount = bitCount, scale = 1; remainingCount > 0;) {
      if (this.bitOffset === 8) {
        this.currentByte = this.readByte();
        this.bitOffset = 0;
      }
      const count = Math.min(8 - this.bitOffset, remainingCount);
      value += ((this.currentByte >> this.bitOffset) & ((1 << count) - 1)) * scale;
      scale *= 1 << count;
      this.bitOffset += count;
      remainingCount -= count;
    }
    return value;
  }

  readNumber(): number {
    const width = this.readBits(6);
    if (width > 53) throw new ProtocolError(`number has width=${width}`);
    return this.readBits(width);
  }

  readNearest(width: number, reference: number): number {
    return reference + (width && extendSign(this.readBits(width) - reference, width));
  }
}

function readPose(reader: FrameReader, widths: typeof STEP_WIDTHS, header: number, reference: Pose): void {
  reference.x = reader.readNearest(widths.xy[header >> 3], reference.x);
  reference.y = reader.readNearest(widths.xy[header >> 3], reference.y);
  reference.z = reader.readNearest(widths.z[header & 7], reference.z);
  reference.heading = reader.readNearest(widths.heading[header & 7], reference.heading) & 255;
}

function readStep(reader: FrameReader, header: number, entity: Entity): void {
  const { motion, heading } = entity;
  motion.heading += heading;
  readPose(reader, STEP_WIDTHS, header, motion);
  entity.x += motion.x = extendSign(motion.x, 8);
  entity.y += motion.y = extendSign(motion.y, 8);
  entity.z += motion.z = extendSign(motion.z, 6);
  entity.heading = motion.heading;
  motion.heading -= heading;
}

function readState(reader: FrameReader, entity: Entity): void {
  const { position, owners } = reader;
  const width = reader.readBits(5);
  position.x += extendSign(reader.readBits(width), width);
  position.y += extendSign(reader.readBits(width), width);
  entity.z = reader.readNumber();
  entity.heading = reader.readBits(8);
  const ownerIndex = reader.readBits(32 - Math.clz32(owners.length));
  if (ownerIndex > owners.length)
    throw new ProtocolError(`ownerIndex=${ownerIndex} exceeds ownerCount=${owners.length}`);
  owners[ownerIndex] ??= { regionId: reader.readNumber(), ownerNodeId: reader.readNumber() };
  Object.assign(entity, position, owners[ownerIndex]);
  if (reader.readBits(1)) {
    entity.groupId = reader.readNumber();
    entity.performer = reader.readBits(1) === 1;
  }
}

function readSnapshot(reader: FrameReader, entity: Entity): void {
  entity.version += reader.readBits(1) ? -reader.readNumber() : reader.readNumber();
  readState(reader, entity);
  if (reader.readBits(1)) {
    entity.itemId = reader.readNumber();
    entity.customState = bytes.read(reader);
  }
}

export function copyState(state: EntityState): EntityState {
  const { id, version, x, y, z, heading, regionId, ownerNodeId, groupId, performer, itemId, customState } = state;
  return { id, version, x, y, z, heading, regionId, ownerNodeId, groupId, performer, itemId, customState };
}

export class ViewDecoder {
  readonly entities = new Map<number, Entity>();
  private readonly lists: Entity[][] = Array.from({ length: 10 }, () => []);

  constructor(
    private readonly ownAvatarId: number,
    private readonly listener: ViewListener,
  ) {}

  getFirstTier(): readonly Entity[] {
    return this.lists[0];
  }

  /** Returns the cursor in hexadecimal. */
  getCursor(): string {
    const entries = this.lists[0].map((entity) => {
      const { id, version, regionId } = entity.displayed ?? entity;
      return { id, version, regionId, marked: entity.marked };
    });
    return entries.length ? encode(cursor, { formatVersion: FORMAT_VERSION, entries }).toString("hex") : "";
  }

  dropEntities(): void {
    for (const id of this.entities.keys()) this.removeEntity(id);
    for (const list of this.lists) list.length = 0;
  }

  decodeFrame(frame: Buffer): FrameHeader {
    const reader = new FrameReader(frame);
    reader.readByte();
    const header = { ageMs: reader.readByte(), sendTimeMs: reader.readVarint() };
    while (reader.hasRemaining()) {
      const firstByte = reader.readByte();
      const command = firstByte & 15;
      this.applyCommand(command, this.getList(firstByte >> 4), reader);
    }
    return header;
  }

  private applyCommand(command: number, list: Entity[], reader: FrameReader): void {
    switch (command) {
      case Command.START:
        return this.startView(reader);
      case Command.ENTER:
        return this.enterEntity(list, reader);
      case Command.LEAVE:
        return this.removeEntity(this.takeEntry(list, reader.readVarint()).id);
      case Command.PROMOTE: {
        const entity = this.takeEntry(list, reader.readVarint());
        this.appendEntry(this.lists[0], entity);
        this.replaceState(reader, entity);
        return this.reportEntity(entity, "snapshot", NO_EVENTS);
      }
      case Command.DEMOTE: {
        const entity = this.takeEntry(this.lists[0], reader.readVarint());
        this.appendEntry(list, entity);
        return this.listener.onDemote?.(entity.id);
      }
      case Command.MARK_STALE:
      case Command.MARK_FRESH: {
        const entity = this.getEntry(this.lists[0], reader.readVarint());
        entity.marked = command === Command.MARK_STALE;
        return this.listener.onMark?.(entity.id, entity.marked);
      }
      case Command.UPDATE: {
        let skipCount = 0;
        for (const entity of list) {
          if (skipCount > 0) skipCount--;
          else if (entity.tier === 1) skipCount = this.readFirstTierEntry(reader, entity);
          else this.readSecondTierEntry(reader, entity);
        }
        if (skipCount > 0) throw new ProtocolError(`skip exceeds list 0 by entryCount=${skipCount}`);
        return;
      }
      case Command.CROWD:
        return this.readCrowd(reader);
      case Command.END_RESUME:
        return this.entities.forEach((entity) => entity.detached && this.removeEntity(entity.id));
      default:
        throw new ProtocolError(`command=${command} is unknown`);
    }
  }

  private startView(reader: FrameReader): void {
    const formatVersion = reader.readByte();
    if (formatVersion !== FORMAT_VERSION) throw new ProtocolError(`formatVersion=${formatVersion} is unsupported`);
    if (!bool.read(reader)) return this.dropEntities();
    for (const entity of this.entities.values()) {
      Object.assign(entity, entity.displayed);
      entity.displayed = null;
      entity.detached = entity.tier === 2;
    }
    for (const list of this.lists.slice(1)) list.length = 0;
  }

  private enterEntity(list: Entity[], reader: FrameReader): void {
    const id = reader.readNumber();
    const known = this.entities.get(id);
    if (known && !known.detached) throw new ProtocolError(`entity id=${id} entered twice`);
    const entity: Entity = known ?? {
      id,
      ...ENTER_BASE,
      x: 0,
      y: 0,
      z: 0,
      heading: 0,
      regionId: 0,
      ownerNodeId: 0,
      tier: 1,
      marked: false,
      detached: false,
      displayed: null,
      motion: { x: 0, y: 0, z: 0, heading: 0 },
    };
    this.entities.set(id, entity);
    this.appendEntry(list, entity);
    this.replaceState(reader, entity, ENTER_BASE);
    this.reportEntity(entity, known ? "snapshot" : "enter", NO_EVENTS, this.readAcknowledgement(reader, entity));
  }

  private replaceState(reader: FrameReader, entity: Entity, base?: typeof ENTER_BASE): void {
    const previous = entity.displayed ?? copyState(entity);
    readSnapshot(reader, Object.assign(entity, base));
    entity.displayed = previous;
  }

  private readAcknowledgement(reader: FrameReader, entity: Entity): number | undefined {
    return entity.id === this.ownAvatarId ? reader.readNumber() : undefined;
  }

  private reportEntity(entity: Entity, cause: UpdateCause, events: readonly EntityEvent[], sequence?: number): void {
    if (entity.displayed && entity.version > entity.displayed.version) entity.displayed = null;
    this.listener.onEntity(entity, cause, events, sequence);
  }

  /** Returns how many of the next entries have no new version and no header. */
  private readFirstTierEntry(reader: FrameReader, entity: Entity): number {
    const header = reader.readBits(6);
    if (header === 4) return reader.readBits(6);
    if (header === 3) {
      for (let count = reader.readNumber(); count > 0; count--) this.readVersion(reader, entity, reader.readBits(6));
    } else if (header !== 0) {
      this.readVersion(reader, entity, header);
    }
    return 0;
  }

  private readVersion(reader: FrameReader, entity: Entity, header: number): void {
    let events = NO_EVENTS;
    for (; header === 1; header = reader.readBits(6)) {
      const event = entityEvent.read(reader);
      if (event.type === "CustomStateChanged") entity.customState = event.state;
      events = [...events, event];
    }
    if (header >= 8) readStep(reader, header, entity);
    else if (header === 2) readState(reader, entity);
    else throw new ProtocolError(`first-tier entry of id=${entity.id} has header=${header}`);
    entity.version++;
    this.reportEntity(entity, "update", events, this.readAcknowledgement(reader, entity));
  }

  private readSecondTierEntry(reader: FrameReader, entity: Entity): void {
    const gap = reader.readBits(1) ? 8 : reader.readBits(4);
    if (gap === 0) return;
    if (gap === 15) {
      readSnapshot(reader, entity);
    } else {
      entity.version += gap;
      readPose(reader, SAMPLE_WIDTHS, reader.readBits(6), entity);
    }
    this.reportEntity(entity, "update", NO_EVENTS);
  }

  private readCrowd(reader: FrameReader): void {
    const grid = {
      minX: reader.readInt(),
      minY: reader.readInt(),
      cellSize: reader.readVarint(),
      columnCount: reader.readVarint(),
    };
    const counts = new Array<number>(grid.columnCount ** 2).fill(0);
    for (let pairCount = reader.readVarint(), index = 0; pairCount > 0; pairCount--, index++) {
      index += reader.readVarint();
      if (index >= counts.length) throw new ProtocolError(`cell index=${index} is outside the grid`);
      counts[index] = reader.readVarint();
    }
    this.listener.onCrowd?.({ ...grid, counts });
  }

  private getList(index: number): Entity[] {
    if (index >= this.lists.length) throw new ProtocolError(`list=${index} does not exist`);
    return this.lists[index];
  }

  private getEntry(list: Entity[], index: number): Entity {
    if (index >= list.length) throw new ProtocolError(`index=${index} is outside a list of length=${list.length}`);
    return list[index];
  }

  private takeEntry(list: Entity[], index: number): Entity {
    const entity = this.getEntry(list, index);
    if (entity.id === this.ownAvatarId) throw new ProtocolError(`own avatar id=${entity.id} left the first tier`);
    list[index] = list[list.length - 1];
    list.pop();
    return entity;
  }

  private appendEntry(list: Entity[], entity: Entity): void {
    list.push(entity);
    entity.tier = list === this.lists[0] ? 1 : 2;
    entity.marked = entity.detached = false;
  }

  private removeEntity(id: number): void {
    this.entities.delete(id);
    this.listener.onLeave?.(id);
  }
}
