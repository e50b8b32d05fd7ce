import { BitReader } from "./bit-reader.js";
import { ByteReader, MalformedMessageError } from "./bytes.js";
import { boolean, encode, int, listOf, long, recordOf } from "./codec.js";
import { DepartedVersions } from "./departed-versions.js";
import type { EntityEvent } from "./game.js";
import { StalenessTimer } from "./staleness-timer.js";
import type { EntityView, Tier, ViewListener } from "./view.js";
import {
  EMPTY_SNAPSHOT,
  EntryReader,
  HEADER_BITS,
  readCrowdSummary,
  RUN,
  SKIP,
  SKIP_BITS,
  type Snapshot,
  type StepPrediction,
  UNCHANGED,
} from "./view-entries.js";

const FORMAT_VERSION = 2;
const LIST_COUNT = 10;
const Command = {
  START: 1,
  ENTER: 2,
  LEAVE: 3,
  PROMOTE: 4,
  DEMOTE: 5,
  MARK_STALE: 6,
  MARK_FRESH: 7,
  UPDATE: 8,
  CROWD: 9,
  END_RESUME: 10,
};

const cursorCodec = recordOf({
  formatVersion: int,
  entries: listOf(recordOf({ id: long, version: long, regionId: int, marked: boolean })),
});

type Entity = Snapshot & { id: number; tier: Tier; stale: boolean };

interface Entry {
  entity: Entity;
  /** The gateway's copy while it is older than the application's `entity`. */
  shadow: Snapshot | undefined;
  /** The gateway's staleness mark. */
  marked: boolean;
  prediction: StepPrediction;
}

/** Applies a gateway's view frames to the client's copy of the world. One instance serves a session. */
export class ViewDecoder {
  private readonly entities = new Map<number, Entity>();
  private readonly detachedEntities = new Set<Entity>();
  /** Listed entities that the application is not told of yet, because it saw a later version before they left. */
  private readonly hiddenEntities = new Set<Entity>();
  private readonly departedVersions = new DepartedVersions();
  private readonly firstTier: Entry[] = [];
  private readonly lists = [this.firstTier, ...Array.from({ length: LIST_COUNT - 1 }, (): Entry[] => [])];
  readonly timer = new StalenessTimer();
  private timerExpired = false;

  constructor(
    private readonly ownAvatarId: number,
    private readonly listener: Required<ViewListener>,
  ) {}

  findEntity(entityId: number): EntityView | undefined {
    return this.entities.get(entityId);
  }

  getEntities(): Iterable<EntityView> {
    return this.entities.values();
  }

  /** Applies one WebSocket message, including its leading byte 0. Throws {@link MalformedMessageError}. */
  decodeFrame(frame: Uint8Array, nowMs: number): void {
    this.checkStaleness(nowMs);
    const reader = new ByteReader(frame.subarray(1));
    const ageMs = reader.readByte();
    const sendTimeMs = this.timer.convertToLocalMs(reader.readVarint(), nowMs);
    if (this.firstTier.length === 0) {
      // The first entries are reported with the staleness of this frame.
      this.timer.onFrame(sendTimeMs, ageMs, true);
      this.checkStaleness(nowMs);
    }
    const entryReader = new EntryReader(new BitReader(reader));
    while (reader.getRemainingCount() > 0) this.applyCommand(entryReader);
    this.timer.onFrame(sendTimeMs, ageMs, false);
    this.checkStaleness(nowMs);
    this.listener.onFrameEnd();
  }

  /** Marks the first tier stale if no current frame arrived recently. Call it at least every 20 ms. */
  checkStaleness(nowMs: number): void {
    if (this.timerExpired === this.timer.isExpired(nowMs)) return;
    this.timerExpired = !this.timerExpired;
    this.firstTier.forEach((entry) => this.updateStale(entry));
  }

  /** Returns the resume cursor, empty before the first frame. Decode only the resumed view's frames afterwards. */
  exportCursor(): Uint8Array {
    const entries = this.firstTier.map(({ entity, marked }) => ({ ...entity, marked }));
    return entries.length === 0 ? new Uint8Array() : encode(cursorCodec, { formatVersion: FORMAT_VERSION, entries });
  }

  /** Drops every entity and calls `onViewReset`. */
  reset(): void {
    this.entities.forEach((entity) => this.departedVersions.putVersion(entity.id, entity.version));
    this.entities.clear();
    this.hiddenEntities.clear();
    this.detachedEntities.clear();
    this.lists.forEach((list) => (list.length = 0));
    this.listener.onViewReset();
  }

  private applyCommand(entryReader: EntryReader): void {
    const reader = entryReader.bits.alignToByte();
    const firstByte = reader.readByte();
    const command = firstByte & 15;
    const list = this.getList(firstByte >> 4, command === Command.PROMOTE || command === Command.DEMOTE ? 1 : 0);
    switch (command) {
      case Command.START:
        return this.start(reader.readByte(), boolean.read(reader));
      case Command.ENTER:
        return this.enter(list, entryReader);
      case Command.LEAVE:
        return this.leave(this.removeEntry(list, reader).entity);
      case Command.PROMOTE: {
        const { entity, shadow } = this.removeEntry(list, reader);
        return this.attach(entity, this.firstTier, entryReader.readSnapshot(shadow ?? entity));
      }
      case Command.DEMOTE:
        return this.demote(list, this.removeEntry(this.firstTier, reader));
      case Command.MARK_STALE:
      case Command.MARK_FRESH: {
        const entry = this.firstTier[reader.readVarint(this.firstTier.length - 1)]!;
        entry.marked = command === Command.MARK_STALE;
        return this.updateStale(entry);
      }
      case Command.UPDATE:
        return list === this.firstTier ? this.updateFirstTier(entryReader) : this.updateSecondTier(list, entryReader);
      case Command.CROWD:
        return this.listener.onCrowdSummary(readCrowdSummary(reader));
      case Command.END_RESUME:
        return this.detachedEntities.forEach((entity) => this.leave(entity));
      default:
        throw new MalformedMessageError(`unknown view command=${command}`);
    }
  }

  private getList(index: number, minIndex: number): Entry[] {
    const list = index >= minIndex && this.lists[index];
    if (!list) throw new MalformedMessageError(`list=${index} must be in ${minIndex}..${LIST_COUNT - 1}`);
    return list;
  }

  private removeEntry(list: Entry[], reader: ByteReader): Entry {
    const index = reader.readVarint(list.length - 1);
    const entry = list[index]!;
    if (entry.entity.id === this.ownAvatarId)
      throw new MalformedMessageError("the own avatar cannot leave the first tier");
    list[index] = list.at(-1)!;
    list.pop();
    return entry;
  }

  private start(formatVersion: number, resumed: boolean): void {
    if (formatVersion !== FORMAT_VERSION)
      throw new MalformedMessageError(`formatVersion=${formatVersion}, expected ${FORMAT_VERSION}`);
    if (!resumed && this.entities.size > 0) this.reset();
    this.firstTier.forEach((entry) => (entry.shadow = undefined));
    for (const list of this.lists.slice(1)) {
      list.splice(0).forEach(({ entity }) => this.hiddenEntities.delete(entity) || this.detachedEntities.add(entity));
    }
  }

  private enter(list: Entry[], reader: EntryReader): void {
    const id = reader.bits.readNumber();
    const snapshot = reader.readSnapshot(EMPTY_SNAPSHOT);
    const own = id === this.ownAvatarId;
    if (own !== (list === this.firstTier && list.length === 0)) {
      throw new MalformedMessageError(
        `id=${id} breaks the rule that list 0 starts with ownAvatarId=${this.ownAvatarId}`,
      );
    }
    const known = this.entities.get(id);
    if (known) {
      if (!this.detachedEntities.delete(known)) throw new MalformedMessageError(`id=${id} is already in a list`);
      return this.attach(known, list, snapshot);
    }
    const tier = list === this.firstTier ? "FIRST" : "SECOND";
    const stale = tier === "FIRST" && this.timerExpired;
    const entry = createEntry({ id, ...snapshot, tier, stale }, undefined);
    list.push(entry);
    this.hiddenEntities.add(entry.entity);
    this.revealIfCurrent(entry.entity);
    if (own) this.listener.onAcknowledged(entry.entity, reader.bits.readNumber());
  }

  private revealIfCurrent(entity: Entity): void {
    if (entity.id !== this.ownAvatarId && entity.version < this.departedVersions.getVersion(entity.id)) return;
    if (this.entities.has(entity.id)) throw new MalformedMessageError(`id=${entity.id} is in two lists`);
    this.hiddenEntities.delete(entity);
    this.entities.set(entity.id, entity);
    this.listener.onEnter(entity);
  }

  /** Appends a second-tier entity to a list. */
  private attach(entity: Entity, list: Entry[], snapshot: Snapshot): void {
    const entry = createEntry(entity, snapshot);
    list.push(entry);
    const newer = resolveShadow(entry);
    if (list === this.firstTier) this.changeTier(entry, "FIRST");
    else if (newer) this.listener.onUpdate(entity, []);
  }

  private demote(list: Entry[], entry: Entry): void {
    list.push(entry);
    entry.marked = false;
    this.changeTier(entry, "SECOND");
  }

  private changeTier({ entity }: Entry, tier: Tier): void {
    const wasStale = entity.stale;
    entity.tier = tier;
    entity.stale = tier === "FIRST" && this.timerExpired;
    if (this.hiddenEntities.has(entity)) return this.revealIfCurrent(entity);
    this.listener.onTierChange(entity);
    if (entity.stale !== wasStale) this.listener.onStaleChange(entity);
  }

  private leave(entity: Entity): void {
    if (this.hiddenEntities.delete(entity)) return;
    this.departedVersions.putVersion(entity.id, entity.version);
    this.entities.delete(entity.id);
    this.detachedEntities.delete(entity);
    this.listener.onLeave(entity);
  }

  private updateStale({ entity, marked }: Entry): void {
    if (entity.stale === (entity.tier === "FIRST" && (marked || this.timerExpired))) return;
    entity.stale = !entity.stale;
    if (!this.hiddenEntities.has(entity)) this.listener.onStaleChange(entity);
  }

  private updateFirstTier(reader: EntryReader): void {
    const { bits } = reader;
    let skipCount = 0;
    for (const entry of this.firstTier) {
      if (skipCount > 0) {
        skipCount--;
        continue;
      }
      const header = bits.readBits(HEADER_BITS);
      if (header === SKIP) {
        skipCount = bits.readBits(SKIP_BITS);
      } else if (header === RUN) {
        for (let count = bits.readNumber(); count > 0; count--)
          this.readVersion(entry, reader, bits.readBits(HEADER_BITS));
      } else if (header !== UNCHANGED) {
        this.readVersion(entry, reader, header);
      }
    }
    if (skipCount > 0) throw new MalformedMessageError(`skip exceeds list 0 by entryCount=${skipCount}`);
  }

  private readVersion(entry: Entry, reader: EntryReader, header: number): void {
    const events = reader.applyVersion(header, entry.shadow ?? entry.entity, entry.prediction);
    const lastInputSequence = entry === this.firstTier[0] ? reader.bits.readNumber() : undefined;
    this.reportUpdate(entry, events);
    if (lastInputSequence !== undefined) this.listener.onAcknowledged(entry.entity, lastInputSequence);
  }

  private updateSecondTier(list: Entry[], reader: EntryReader): void {
    for (const entry of list) {
      if (reader.applySecondTierEntry(entry.shadow ?? entry.entity)) this.reportUpdate(entry, []);
    }
  }

  private reportUpdate(entry: Entry, events: readonly EntityEvent[]): void {
    if (this.hiddenEntities.has(entry.entity)) this.revealIfCurrent(entry.entity);
    else if (!entry.shadow || resolveShadow(entry)) this.listener.onUpdate(entry.entity, events);
  }
}

function createEntry(entity: Entity, shadow: Snapshot | undefined): Entry {
  return { entity, shadow, marked: false, prediction: { dx: 0, dy: 0, dz: 0, turn: 0 } };
}

/** Replaces the entity's fields once its shadow has caught up, and returns whether they are newer. */
function resolveShadow(entry: Entry): boolean {
  const { entity, shadow } = entry;
  if (!shadow || shadow.version < entity.version) return false;
  const newer = shadow.version > entity.version;
  Object.assign(entity, shadow);
  entry.shadow = undefined;
  return newer;
}
