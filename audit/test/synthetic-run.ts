/** A flawless run of 10 s, generated from a script that tests can falsify before or after generation. */
import {
  type Action,
  type AvatarState,
  type EntityEvent,
  FIRST_OBJECT_ID,
  type Status,
  TICK_MS,
} from "../src/protocol/messages";
import type { EntityState } from "../src/protocol/view-decoder";
import type { FeedEvent, NodeStatus } from "../src/record/notes";
import type { Observation } from "../src/record/replay";

export interface Entry {
  timeMs: number;
  session: number;
  observation: Observation;
}

/** What happens to one avatar in one tick. The input of tick t has sequence t, and is applied in version t. */
export interface Step {
  action?: Action;
  events: EntityEvent[];
}

export const TICK_COUNT = 200;
export const OBJECT_ID = FIRST_OBJECT_ID;
export const GROUP_ID = 1;
export const FINAL_SESSION_OFFSET = 100;
export const DELIVERY_MS = 20;
export const DROP_TICK = 50;
export const PICKUP_TICK = 100;
/** Avatars 1 and 2 are a group, 3 stands beside them, 4 is in their second tier, and the rest are a distant crowd. */
const AVATAR_IDS = Array.from({ length: 20 }, (_, index) => index + 1);
const getStartX = (avatarId: number) => 100_000 + (avatarId <= 3 ? 0 : avatarId === 4 ? 9950 : 30_000) + 10 * avatarId;

export class Script {
  /** Avatar n starts with item 100 + n. */
  readonly finalItemIds = new Map(AVATAR_IDS.map((avatarId) => [avatarId, [100 + avatarId]]));
  private readonly steps = new Map<string, Step>();

  constructor() {
    this.addAction(1, 10, { type: "Chat", groupOnly: false, text: "a" }, "OK", {
      type: "Chatted",
      sequence: 10,
      groupId: 0,
      text: "a",
    });
    this.addAction(1, 80, { type: "Chat", groupOnly: true, text: "b" }, "OK");
    this.addAction(1, 30, { type: "Push", targetId: 3, dx: 5, dy: 6 }, "OK");
    this.getStep(3, 30).events.push({ type: "Pushed", actorId: 1, actorSequence: 30, dx: 5, dy: 6 });
    const closure: EntityEvent = { type: "TradeClosed", offererId: 1, offerSequence: 40, status: "OK" };
    this.addAction(1, 40, { type: "OfferTrade", targetId: 2, itemId: 101, requestedItemId: 0 }, "OK", closure);
    this.addAction(2, 40, { type: "AcceptTrade", offererId: 1, offerSequence: 40, itemId: 102 }, "OK", { ...closure });
    this.addAction(3, DROP_TICK, { type: "Drop", itemId: 103 }, "OK");
    this.addAction(1, PICKUP_TICK, { type: "Pickup", targetId: OBJECT_ID }, "OK");
    const landing: EntityEvent = { type: "Teleported", actorId: 1, actorSequence: 150, dx: 0, dy: 100, dz: 0 };
    this.addAction(
      1,
      150,
      { type: "Teleport", destination: { x: getStartX(1) + 150, y: 100_100, z: 0 }, withGroup: true },
      "OK",
      landing,
    );
    this.getStep(2, 150).events.push({ ...landing });
    this.finalItemIds.set(1, [102, 103]).set(2, [101]).set(3, []);
  }

  getStep(avatarId: number, tick: number): Step {
    const key = `${avatarId}/${tick}`;
    if (!this.steps.has(key)) this.steps.set(key, { events: [] });
    return this.steps.get(key)!;
  }

  addAction(avatarId: number, tick: number, action: Action, status: Status, ...events: EntityEvent[]): void {
    this.steps.set(`${avatarId}/${tick}`, {
      action,
      events: [...events, { type: "ActionResult", sequence: tick, status }],
    });
  }

  setStatus(avatarId: number, tick: number, status: Status): void {
    this.getStep(avatarId, tick).events.splice(-1, 1, { type: "ActionResult", sequence: tick, status });
  }
}

/** Returns the feed of the unedited script, from one shard. */
export function createFeed(): FeedEvent[] {
  const createMove = (itemId: number, fromId: number, toId: number) => ({ itemId, fromId, toId });
  return [
    ...AVATAR_IDS.map((avatarId) => ({
      type: "avatarCreated",
      avatarId,
      moves: [createMove(100 + avatarId, 0, avatarId)],
    })),
    { type: "chat", avatarId: 1, groupId: 0, text: "a" },
    { type: "trade", offererId: 1, receiverId: 2, itemId: 101, moves: [createMove(101, 1, 2), createMove(102, 2, 1)] },
    { type: "drop", avatarId: 3, itemId: 103, moves: [createMove(103, 3, OBJECT_ID)] },
    { type: "chat", avatarId: 1, groupId: GROUP_ID, text: "b" },
    { type: "pickup", avatarId: 1, objectId: OBJECT_ID, moves: [createMove(103, OBJECT_ID, 1)] },
  ].map((event, index) => ({ ...event, id: `65-${index + 1}`, order: index + 1 }));
}

export function createStatus(
  counters: Partial<NodeStatus["counters"]> = {},
  overrides: Partial<NodeStatus> = {},
): Observation {
  const allCounters = { splits: 0, merges: 0, tickOverruns: 0, stateDivergences: 0, ...counters };
  return {
    type: "status",
    status: {
      nodeId: 1,
      ready: true,
      capacity: 1000,
      load: 20,
      sessionCount: 20,
      removable: false,
      maxNeighbourSkewMicros: 0,
      shards: [],
      counters: allCounters,
      ...overrides,
    },
  };
}

/** Session n is avatar n's first, and session n + FINAL_SESSION_OFFSET its final one. */
export function generateRun(script: Script): Entry[] {
  const entries: Entry[] = [];
  const add = (timeMs: number, session: number, observation: Observation) =>
    entries.push({ timeMs, session, observation });
  const states = AVATAR_IDS.map((id) => createState(id));
  const object = { ...createState(3), id: OBJECT_ID, itemId: 103 };
  add(0, 0, { type: "run", seed: 0, startUnixMs: 0, warmupMs: 0 });
  for (const state of states) {
    add(0, state.id, { type: "session", avatarId: state.id, partyId: state.groupId, isFinal: false });
    add(0, state.id, { type: "gateway", nodeId: 1 });
    add(0, state.id, createAttached(state, 1, [100 + state.id]));
  }
  for (let tick = 0; tick <= TICK_COUNT; tick++) {
    const timeMs = tick * TICK_MS + DELIVERY_MS;
    for (const state of tick === 0 ? [] : states) {
      const { action = null, events } = script.getStep(state.id, tick);
      add(tick * TICK_MS, state.id, {
        type: "input",
        sequence: tick,
        input: { dx: 1, dy: 0, dz: 0, heading: tick, action },
      });
      advanceState(state, events);
    }
    for (const own of states) {
      const addEntity = (state: EntityState, tier: 1 | 2, cause: "enter" | "update", events: EntityEvent[]) =>
        add(timeMs, own.id, {
          type: "entity",
          state: { ...state },
          cause,
          tier,
          isShadow: false,
          events,
          lastInputSequence: state === own ? tick : undefined,
        });
      for (const other of states) {
        const cause = tick === 0 ? "enter" : "update";
        if (Math.abs(other.x - own.x) < 9000)
          addEntity(
            other,
            1,
            cause,
            script.getStep(other.id, tick).events.filter((event) => isVisible(event, other, own)),
          );
        else if (other.id === 4 && tick % 9 === 0) addEntity(other, 2, cause, []);
      }
      if (own.id <= 3 && tick === DROP_TICK) addEntity(object, 1, "enter", []);
      if (own.id <= 3 && tick === PICKUP_TICK) add(timeMs, own.id, { type: "leave", id: OBJECT_ID });
      if (tick % 16 === 0)
        add(timeMs, own.id, {
          type: "crowd",
          summary: { minX: 0, minY: 0, cellSize: 5000, columnCount: 1, counts: [20] },
        });
      add(timeMs, own.id, { type: "frameEnd", header: { ageMs: 0, sendTimeMs: timeMs } });
    }
    if (tick % 20 === 0) add(timeMs, 0, createStatus());
    for (const memberId of tick === 80 ? [1, 2] : [])
      add(timeMs, memberId, {
        type: "received",
        message: { type: "GroupChat", groupId: GROUP_ID, sequence: 5, speakerId: 1, inputSequence: 80, text: "b" },
      });
    if (tick !== 90) continue;
    add(timeMs, 1, { type: "sent", message: { type: "Voice", sequence: 1, frame: "ab" } });
    add(timeMs, 2, {
      type: "received",
      message: { type: "Voice", speakerId: 1, sessionEpoch: 1, sequence: 1, frame: "ab" },
    });
  }
  const endMs = (TICK_COUNT + 1) * TICK_MS;
  for (const state of states) {
    add(endMs, state.id + FINAL_SESSION_OFFSET, {
      type: "session",
      avatarId: state.id,
      partyId: state.groupId,
      isFinal: true,
    });
    add(endMs, state.id + FINAL_SESSION_OFFSET, createAttached(state, 2, script.finalItemIds.get(state.id)!));
    add(endMs, state.id, { type: "sessionEnded", code: 4002, reason: "" });
  }
  add(endMs, 0, { type: "end" });
  return entries;
}

function createState(id: number): EntityState {
  const groupId = id <= 2 ? GROUP_ID : 0;
  return {
    id,
    version: 0,
    x: getStartX(id),
    y: 100_000,
    z: 0,
    heading: 0,
    regionId: 65,
    ownerNodeId: 1,
    groupId,
    performer: false,
    itemId: 0,
    customState: "",
  };
}

function advanceState(state: EntityState, events: EntityEvent[]): void {
  state.heading = ++state.version;
  state.x++;
  for (const event of events) {
    if (event.type === "Pushed" || event.type === "Teleported")
      [state.x, state.y] = [state.x + event.dx, state.y + event.dy];
  }
}

function isVisible(event: EntityEvent, subject: EntityState, observer: EntityState): boolean {
  if (subject === observer || event.type === "Pushed" || event.type === "Teleported") return true;
  return event.type === "Chatted" && event.groupId === 0;
}

function createAttached(
  { id, version, x, y, z, heading, groupId }: EntityState,
  sessionEpoch: number,
  itemIds: number[],
): Observation {
  const roster = { groupId, version: 1, memberIds: groupId ? [1, 2] : [] };
  const state: AvatarState = {
    avatarId: id,
    version,
    lastInputSequence: version,
    position: { x, y, z },
    heading,
    roster,
    itemIds,
    openTrades: [],
    recentResults: [],
    customState: "",
    roles: [],
    blockedIds: [],
    muted: false,
  };
  return { type: "received", message: { type: "Attached", sessionEpoch, state } };
}
