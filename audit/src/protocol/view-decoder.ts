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

export interface Entity extends EntityState {
  tier: 1 | 2;
  marked: boolean;
  detached: boolean;
  /** Set while the entry is a shadow: the later state that an earlier gateway delivered. */
  displayed: EntityState | null;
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
  hasStart: boolean;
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
const FORMAT_VERSION = 1;
const NO_EVENTS: readonly EntityEvent[] = [];
const cursor = createStruct({
  formatVersion: int,
  entries: createArray(createStruct({ id: int, version: int, regionId: int, marked: bool })),
});

function extendSign(value: number, bitCount: number): number {
  return (value << (32 - bitCount)) >> (32 - bitCount);
}

function readState(reader: Reader, entity: Entity): void {
  entity.x = reader.readVarint();
  entity.y = reader.readVarint();
  entity.z = reader.readVarint();
  entity.heading = reader.readByte();
  entity.regionId = reader.readVarint();
  entity.ownerNodeId = reader.readVarint();
  entity.groupId = reader.readVarint();
  entity.performer = bool.read(reader);
}

function readSnapshot(reader: Reader, entity: Entity): void {
  entity.version = reader.readVarint();
  readState(reader, entity);
  entity.itemId = reader.readVarint();
  entity.customState = bytes.read(reader);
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
    const reader = new Reader(frame);
    reader.readByte();
    const header = { ageMs: reader.readByte(), sendTimeMs: reader.readVarint(), hasStart: false };
    while (reader.hasRemaining()) {
      const command = reader.readByte();
      header.hasStart ||= command === Command.START;
      this.applyCommand(command, reader);
    }
    return header;
  }

  private applyCommand(command: number, reader: Reader): void {
    switch (command) {
      case Command.START:
        return this.startView(reader);
      case Command.ENTER:
        return this.enterEntity(reader);
      case Command.LEAVE:
        return this.removeEntity(this.takeEntry(this.readList(reader), reader.readVarint()).id);
      case Command.PROMOTE: {
        const entity = this.takeEntry(this.readList(reader), reader.readVarint());
        this.appendEntry(this.lists[0], entity);
        this.replaceState(reader, entity);
        return this.reportEntity(entity, "snapshot", NO_EVENTS);
      }
      case Command.DEMOTE: {
        const list = this.readList(reader);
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
        const list = this.readList(reader);
        for (const entity of list) {
          if (entity.tier === 1) this.readFirstTierEntry(reader, entity);
          else this.readSecondTierEntry(reader, entity);
        }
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

  private startView(reader: Reader): void {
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

  private enterEntity(reader: Reader): void {
    const list = this.readList(reader);
    const id = reader.readVarint();
    const known = this.entities.get(id);
    if (known && !known.detached) throw new ProtocolError(`entity id=${id} entered twice`);
    const entity: Entity = known ?? {
      id,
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
      customState: "",
      tier: 1,
      marked: false,
      detached: false,
      displayed: null,
    };
    this.entities.set(id, entity);
    this.appendEntry(list, entity);
    this.replaceState(reader, entity);
    this.reportEntity(entity, known ? "snapshot" : "enter", NO_EVENTS, this.readAcknowledgement(reader, entity));
  }

  private replaceState(reader: Reader, entity: Entity): void {
    const previous = entity.displayed ?? copyState(entity);
    readSnapshot(reader, entity);
    entity.displayed = previous;
  }

  private readAcknowledgement(reader: Reader, entity: Entity): number | undefined {
    return entity.id === this.ownAvatarId ? reader.readVarint() : undefined;
  }

  private reportEntity(entity: Entity, cause: UpdateCause, events: readonly EntityEvent[], sequence?: number): void {
    if (entity.displayed && entity.version > entity.displayed.version) entity.displayed = null;
    this.listener.onEntity(entity, cause, events, sequence);
  }

  private readFirstTierEntry(reader: Reader, entity: Entity): void {
    const first = reader.readByte();
    if (first === 3) {
      for (let count = reader.readVarint(); count > 0; count--) this.readVersion(reader, entity, reader.readByte());
    } else if (first !== 0) {
      this.readVersion(reader, entity, first);
    }
  }

  private readVersion(reader: Reader, entity: Entity, first: number): void {
    let events = NO_EVENTS;
    for (; first === 1; first = reader.readByte()) {
      const event = entityEvent.read(reader);
      if (event.type === "CustomStateChanged") entity.customState = event.state;
      events = [...events, event];
    }
    if (first >= 0x40) {
      if (first < 0x80) entity.z += extendSign(first, 6);
      entity.x += first < 0x80 ? reader.readSignedByte() : extendSign(first, 7);
      entity.y += reader.readSignedByte();
      entity.heading = reader.readByte();
    } else if (first === 2) {
      readState(reader, entity);
    } else {
      throw new ProtocolError(`first-tier entry of id=${entity.id} starts with byte=${first}`);
    }
    entity.version++;
    this.reportEntity(entity, "update", events, this.readAcknowledgement(reader, entity));
  }

  private readSecondTierEntry(reader: Reader, entity: Entity): void {
    const first = reader.readByte();
    if (first === 0) return;
    if (first === 4) {
      readSnapshot(reader, entity);
    } else if (first >= 0x80) {
      const position = reader.readByte() | (reader.readByte() << 8) | (reader.readByte() << 16);
      const hasHeight = first >= 0xc0;
      entity.version += 1 + ((first - entity.version - 1) & (hasHeight ? 15 : 63));
      entity.x += extendSign(position - entity.x, 12);
      entity.y += extendSign((position >> 12) - entity.y, 12);
      entity.heading = reader.readByte();
      if (hasHeight) entity.z += extendSign((((first & 0x30) << 4) | reader.readByte()) - entity.z, 10);
    } else {
      throw new ProtocolError(`second-tier entry of id=${entity.id} starts with byte=${first}`);
    }
    this.reportEntity(entity, "update", NO_EVENTS);
  }

  private readCrowd(reader: Reader): void {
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

  private readList(reader: Reader): Entity[] {
    const index = reader.readByte();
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
