/** What the first pass over a record collects for the rules. */
import {
  type AvatarState,
  type EntityEvent,
  type GatewayMessage,
  type Input,
  type Position,
} from "../protocol/messages";
import type { EntityState } from "../protocol/view-decoder";
import type { Note } from "../record/notes";

/** The documented 60 s, less the time for which the last inputs can have been in flight. */
export const EXPIRY_MS = 59_500;

export interface Interval {
  startMs: number;
  endMs: number;
}

export interface SentInput extends Input {
  sequence: number;
  dueMs: number;
  /** Infinity if the session never saw an acknowledgement. */
  acknowledgedMs: number;
  session: SessionHistory;
}

export type ReceivedChat = Extract<GatewayMessage, { type: "GroupChat" }>;

/** All times are Infinity until the event has happened. */
export interface SessionHistory {
  index: number;
  avatarId: number;
  partyId: number;
  isFinal: boolean;
  /** Undefined until `Login` is sent. */
  spawn: Position | undefined;
  openedMs: number;
  firstAnswerMs: number;
  attachedMs: number;
  logoutMs: number;
  /** When the client learned of the session's end. */
  endedMs: number;
  closeCode: number;
  closeReason: string;
  /** 0 until `Attached`. */
  epoch: number;
  attachments: { timeMs: number; epoch: number; state: AvatarState }[];
  inputs: SentInput[];
  acknowledgedCount: number;
  absences: Interval[];
  gateways: { timeMs: number; nodeId: number }[];
  groupChats: { timeMs: number; chat: ReceivedChat }[];
  groupChatGaps: { timeMs: number; groupId: number }[];
  sentVoice: Map<number, { timeMs: number; frame: string; receivedMs: Map<number, number> }>;
}

export interface Version extends EntityState {
  firstSeenMs: number;
  /** The session that saw the version first. */
  observer: number;
  /** The public events, once a first-tier observer has seen the version as an update. */
  publicEvents: readonly EntityEvent[] | undefined;
  /** All events, once the avatar's own client has seen the version as an update. */
  ownEvents: readonly EntityEvent[] | undefined;
  lastInputSequence: number | undefined;
}

export class EntityHistory {
  /** Sparse, indexed by version. */
  readonly versions: (Version | undefined)[] = [];
  /** Each version that was the newest when it was first seen. */
  readonly timeline: Version[] = [];

  /** Returns the newest version that any client had seen by `timeMs`. */
  findVersionAt(timeMs: number): Version | undefined {
    return this.timeline[countLeading(this.timeline, (version) => version.firstSeenMs <= timeMs) - 1];
  }

  /** Returns when any client first saw a version after `version`, or Infinity. */
  getSupersededMs(version: number): number {
    return this.timeline[countLeading(this.timeline, (other) => other.version <= version)]?.firstSeenMs ?? Infinity;
  }

  getVersionsBetween(startMs: number, endMs: number): Version[] {
    const startIndex = countLeading(this.timeline, (version) => version.firstSeenMs <= startMs) - 1;
    return this.timeline.slice(
      Math.max(0, startIndex),
      countLeading(this.timeline, (version) => version.firstSeenMs <= endMs),
    );
  }
}

export class History {
  readonly sessions = new Map<number, SessionHistory>();
  readonly sessionsByAvatar = new Map<number, SessionHistory[]>();
  readonly entities = new Map<number, EntityHistory>();
  private readonly notesByType = new Map<Note["type"], (Note & { timeMs: number })[]>();
  durationMs = 0;

  getEntity(id: number): EntityHistory {
    return getOrCreate(this.entities, id, () => new EntityHistory());
  }

  getNotes<T extends Note["type"]>(type: T): (Extract<Note, { type: T }> & { timeMs: number })[] {
    return (this.notesByType.get(type) ?? []) as (Extract<Note, { type: T }> & { timeMs: number })[];
  }

  addNote(note: Note, timeMs: number): void {
    getOrCreate(this.notesByType, note.type, () => []).push({ ...note, timeMs });
  }

  /** True if the avatar had one session throughout the interval, which cannot have logged out or expired. */
  isOnline(avatarId: number, startMs: number, endMs: number): boolean {
    const sessions = this.sessionsByAvatar.get(avatarId) ?? [];
    const logouts = sessions.filter(({ logoutMs }) => logoutMs <= endMs);
    if (logouts.some(({ endedMs }) => endedMs >= startMs)) return false;
    // An absent session stays open after it is fenced, so it can outlast the logout of a session with a greater epoch.
    return sessions.some(
      (session) =>
        session.attachedMs <= startMs &&
        session.endedMs > endMs &&
        !mayHaveExpired(session, Math.min(endMs, findOldestPending(session, startMs)?.acknowledgedMs ?? endMs)) &&
        !mayHaveExpired(session, endMs) &&
        !logouts.some(({ epoch }) => epoch > session.epoch),
    );
  }

  /** Returns the avatar's group if it had only one during the interval, and otherwise 0. */
  getSteadyGroupId(avatarId: number, startMs: number, endMs: number): number {
    const versions = this.getEntity(avatarId).getVersionsBetween(startMs, endMs);
    const groupId = versions[0]?.groupId ?? 0;
    return versions.every((version) => version.groupId === groupId) ? groupId : 0;
  }
}

/** True if the oldest input that was unacknowledged at `timeMs` had waited as long as a session lasts without inputs. */
export function mayHaveExpired(session: SessionHistory, timeMs: number): boolean {
  return timeMs - (findOldestPending(session, timeMs)?.dueMs ?? timeMs) >= EXPIRY_MS;
}

function findOldestPending({ inputs }: SessionHistory, timeMs: number): SentInput | undefined {
  return inputs[countLeading(inputs, ({ acknowledgedMs }) => acknowledgedMs < timeMs)];
}

/** True if the session was attached, and present for at least 1 s, throughout the interval. */
export function isPresent(session: SessionHistory, startMs: number, endMs: number): boolean {
  return (
    session.attachedMs <= startMs &&
    Math.min(session.logoutMs, session.endedMs) > endMs &&
    !isAbsent(session, startMs, endMs)
  );
}

export function isAbsent(session: SessionHistory, startMs: number, endMs: number): boolean {
  return session.absences.some((absence) => absence.startMs <= endMs && absence.endMs + 1000 >= startMs);
}

export function describeSession({ avatarId, index, epoch }: SessionHistory): string {
  return `avatar=${avatarId} session=${index} epoch=${epoch}`;
}

export function isPublicEvent(event: EntityEvent): boolean {
  return event.type === "Chatted"
    ? event.groupId === 0
    : ["Emoted", "Pushed", "Teleported", "CustomStateChanged"].includes(event.type);
}

export function getOrCreate<K, V>(map: Map<K, V>, key: K, create: () => V): V {
  let value = map.get(key);
  if (value === undefined) map.set(key, (value = create()));
  return value;
}

/** Returns the length of the prefix whose elements satisfy `predicate`, by binary search. */
export function countLeading<T>(elements: readonly T[], predicate: (element: T) => boolean): number {
  let [low, high] = [0, elements.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (predicate(elements[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

export function getPercentile(values: readonly number[], fraction: number): number {
  return Float64Array.from(values).sort()[Math.ceil(values.length * fraction) - 1] ?? 0;
}
