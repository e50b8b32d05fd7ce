/** Each rule must reject a record that was falsified against it. */
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { checkRun } from "../src/check/check";
import type { SentInput } from "../src/check/history";
import { computeCatchUpMs } from "../src/check/speed-limit";
import type { GatewayMessage, Status } from "../src/protocol/messages";
import type { Fault, FaultAction, FeedEvent, FeedReaderName } from "../src/record/notes";
import type { EntityObservation, Observation } from "../src/record/replay";
import {
  createFeed,
  createStatus,
  DELIVERY_MS,
  DROP_TICK,
  type Entry,
  FINAL_SESSION_OFFSET,
  generateRun,
  GROUP_ID,
  OBJECT_ID,
  PICKUP_TICK,
  Script,
} from "./synthetic-run";

/** A generated record, and the edits that the tests make to it. */
class EditableRecord {
  readonly faults: Fault[] = [];

  constructor(private entries: Entry[]) {}

  check() {
    const entries = this.entries.toSorted((a, b) => a.timeMs - b.timeMs);
    const options = { readExternalFaults: () => this.faults, faultUncertaintyMs: 0, roundTripMs: 0 };
    return checkRun(
      (observer) => entries.forEach(({ timeMs, session, observation }) => observer(timeMs, session, observation)),
      options,
    );
  }

  add(timeMs: number, session: number, observation: Observation): void {
    this.entries.push({ timeMs, session, observation });
  }

  remove(predicate: (entry: Entry) => boolean): void {
    this.entries = this.entries.filter((entry) => !predicate(entry));
  }

  /** Returns the updates of one entity, to one session or to all. */
  findUpdates(id: number, session?: number): EntityObservation[] {
    return this.entries.flatMap((entry) =>
      isUpdateOf(entry, id) && entry.session === (session ?? entry.session)
        ? [entry.observation as EntityObservation]
        : [],
    );
  }

  findMessage<T extends GatewayMessage["type"]>(session: number, type: T): Extract<GatewayMessage, { type: T }> {
    const messages = this.entries.flatMap((entry) =>
      entry.session === session && entry.observation.type === "received" ? [entry.observation.message] : [],
    );
    return messages.find((message): message is Extract<GatewayMessage, { type: T }> => message.type === type)!;
  }

  editStates(edit: (id: number, state: { version: number; customState: string }) => void): void {
    for (const { observation } of this.entries) {
      if (observation.type === "entity") edit(observation.state.id, observation.state);
      if (observation.type === "received" && observation.message.type === "Attached")
        edit(observation.message.state.avatarId, observation.message.state);
    }
  }

  findFinalState(avatarId: number) {
    return this.findMessage(avatarId + FINAL_SESSION_OFFSET, "Attached").state;
  }

  /** Holds back the matching entries from 4 s for `durationMs`. */
  delay(durationMs: number, predicate: (entry: Entry) => boolean): void {
    for (const entry of this.entries)
      if (predicate(entry) && entry.timeMs > 4000) entry.timeMs = Math.max(entry.timeMs, 4000 + durationMs);
  }

  /** Holds back everything that session 3 receives. */
  stallSession(durationMs: number): void {
    this.delay(durationMs, ({ session, observation }) => session === 3 && observation.type !== "input");
  }

  /** Moves avatar 20 to `distance` from avatar 1, which pins it and gets its versions if `isShown`. */
  pinStranger(distance: number, isShown: boolean): void {
    const offset = this.findUpdates(1)[0].state.x + distance - this.findUpdates(20)[0].state.x;
    for (const { state } of this.findUpdates(20)) state.x += offset;
    for (const session of [20, 20 + FINAL_SESSION_OFFSET])
      this.findMessage(session, "Attached").state.position.x += offset;
    this.add(0, 1, { type: "sent", message: { type: "Pin", avatarId: 20, pinned: true } });
    for (const update of isShown ? this.findUpdates(20, 19) : [])
      this.add(update.state.version * 50 + DELIVERY_MS, 1, { ...update, state: { ...update.state } });
  }

  /** Avatar 1 sees its offer to avatar 20 open in `openVersion`, and close as out of reach in `closeVersion`. */
  rejectOffer(openVersion: number, closeVersion: number): void {
    const key = { offererId: 1, offerSequence: 4 };
    const updates = this.findUpdates(1, 1);
    updates[openVersion].events = [
      { type: "TradeOpened", trade: { ...key, receiverId: 20, itemId: 101, requestedItemId: 0 } },
    ];
    updates[closeVersion].events = [
      ...updates[closeVersion].events,
      { type: "TradeClosed", ...key, status: "OUT_OF_REACH" },
    ];
  }

  /** Adds a page with the whole feed at 8 s, and returns it. */
  addFeedPage(reader: FeedReaderName, editEvents: (events: FeedEvent[]) => unknown = () => {}) {
    const page: Observation = { type: "feedPage", reader, isRestart: false, events: createFeed(), gaps: [] };
    editEvents(page.events);
    this.add(8000, 0, page);
    return page;
  }

  /** Adds a backup from 9,000 to 9,500 ms, whose cut has avatar 1 at `lastInputSequence`. */
  addBackup(lastInputSequence: number, editEvents?: (events: FeedEvent[]) => unknown): void {
    this.addFeedPage("live");
    this.addFeedPage("restored", editEvents);
    this.add(9500, 0, { type: "backup", startMs: 9000 });
    this.add(10_050, 0, { type: "restoredAvatar", state: { ...this.findFinalState(1), lastInputSequence } });
  }

  addExpectation(actual: number, sinceMs?: number): void {
    this.add(4500, 0, { type: "expectation", trial: "", subject: "", avatarIds: [], expected: 1, actual, sinceMs });
  }

  /** Adds a wait from 3 s, with a limit of 3 s. */
  addTrialWait(waitMs: number): void {
    const endMs = 3000 + waitMs;
    this.add(endMs, 0, { type: "trialWait", trial: "", subject: "", startMs: 3000, endMs, limitMs: 3000 });
  }

  failNode(nodeIds: number[]): void {
    this.faults.push({ action: "kill", nodeIds, startMs: 4000, endMs: 5000 });
  }

  /**
   * Stops the nodes just after input 80 is due at 4 s, restores them at 5 s, and extends the record to 30 s. Only session 3
   * is open then. It gets its versions from 80 to `lastVersion` at 6 s, and ends at `endedMs`.
   */
  restoreWorld(lastVersion: number, endedMs: number): void {
    const lastDeliveryMs = lastVersion * 50 + DELIVERY_MS;
    this.remove(
      ({ timeMs, session, observation }) =>
        timeMs > 4000 && (session !== 3 || (observation.type !== "input" && timeMs > lastDeliveryMs)),
    );
    this.stallSession(2000);
    const expiry: Observation = { type: "sessionEnded", code: 4003, reason: "" };
    for (const { session } of this.entries.filter(({ observation }) => observation.type === "session"))
      if (session !== 3) this.add(4000, session, expiry);
    if (endedMs < Infinity) this.add(endedMs, 3, expiry);
    this.add(5000, 0, { type: "restore", stoppedMs: 4010 });
    this.add(30_000, 0, createStatus());
  }

  /** Adds a login of avatar 21 that ends with `code`. */
  addFailedLogin(partyId: number, durationMs: number, code: number): void {
    this.add(1000, 21, { type: "session", avatarId: 21, partyId, isFinal: false });
    this.add(1000 + durationMs, 21, { type: "sessionEnded", code, reason: "" });
  }
}

function isUpdateOf({ observation }: Entry, id: number): boolean {
  return observation.type === "entity" && observation.state.id === id;
}

function createRecord(editScript?: (script: Script) => unknown): EditableRecord {
  const script = new Script();
  editScript?.(script);
  return new EditableRecord(generateRun(script));
}

/** Avatar 3 sends one accepted `Custom` action at 3 s under revision 1 of the rules, and revision 2 starts at 5 s. */
function createRulesRecord(
  status: Status,
  getState: (version: number) => [actionCount: number, revisionSum: number],
  resultVersion = 60,
) {
  const sequence = 60;
  const record = createRecord((script) => {
    script.addAction(3, sequence, { type: "Custom", payload: "02" }, status);
    const result = script.getStep(3, sequence).events.pop()!;
    script.getStep(3, resultVersion).events.push(result);
  });
  record.add(0, 0, { type: "rules", revision: 1 });
  record.add(5000, 0, { type: "rules", revision: 2 });
  record.editStates((id, state) => {
    const [actionCount, revisionSum] = id === 3 && state.version >= sequence ? getState(state.version) : [0, 0];
    let hash = id;
    for (let index = 0; index < actionCount; index++) hash = 31 * hash + sequence;
    const header = [hash, revisionSum].map((value) => value.toString(16).padStart(8, "0")).join("");
    state.customState = header + (actionCount ? "02" : "");
  });
  return record;
}

/** By rule, a change to what happened, which all clients then see consistently. */
const scriptEdits: { [rule: string]: (script: Script) => unknown } = {
  "result-without-action": (script) =>
    script.getStep(1, 5).events.push({ type: "ActionResult", sequence: 5, status: "OK" }),
  "second-result": (script) => script.getStep(1, 11).events.push({ type: "ActionResult", sequence: 10, status: "OK" }),
  "missing-result": (script) => script.getStep(1, 10).events.pop(),
  "wrong-effect": (script) => (script.getStep(1, 30).action = { type: "Push", targetId: 2, dx: 5, dy: 6 }),
  "doubled-effect": (script) => script.getStep(3, 31).events.push(...script.getStep(3, 30).events),
  "lost-effect": (script) => script.getStep(3, 30).events.pop(),
  "rejected-action-took-effect": (script) => script.setStatus(1, 30, "BUSY"),
  "chat-out-of-order": (script) => {
    const chat = { type: "Chatted", sequence: 70, groupId: 0, text: "c" } as const;
    script.addAction(1, 70, { type: "Chat", groupOnly: false, text: "c" }, "OK", chat);
    script.getStep(1, 81).events.push(script.getStep(1, 10).events.shift()!);
  },
  "online-target-not-found": (script) =>
    script.addAction(2, 60, { type: "Push", targetId: 3, dx: 1, dy: 1 }, "NOT_FOUND"),
  "near-target-out-of-reach": (script) =>
    script.addAction(2, 60, { type: "Push", targetId: 3, dx: 1, dy: 1 }, "OUT_OF_REACH"),
  "trade-parties-disagree": (script) => script.setStatus(1, 40, "EXPIRED"),
  "trade-terms-ignored": (script) =>
    (script.getStep(1, 40).action = { type: "OfferTrade", targetId: 2, itemId: 101, requestedItemId: 103 }),
  "wrong-destination": (script) =>
    (script.getStep(1, 150).action = { type: "Teleport", destination: { x: 0, y: 0, z: 0 }, withGroup: true }),
  "member-left-behind": (script) => script.getStep(2, 150).events.pop(),
  "item-not-conserved": (script) => script.finalItemIds.set(3, [103]),
  "object-picked-up-twice": (script) => script.addAction(2, 101, { type: "Pickup", targetId: OBJECT_ID }, "OK"),
  "existing-object-not-found": (script) =>
    script.addAction(2, 60, { type: "Pickup", targetId: OBJECT_ID }, "NOT_FOUND"),
  "needless-refusal": (script) =>
    script.addAction(3, 60, { type: "Teleport", destination: { x: 0, y: 0, z: 0 }, withGroup: false }, "REFUSED"),
  "oversized-group": (script) =>
    script.getStep(1, 5).events.push({
      type: "GroupChanged",
      roster: { groupId: GROUP_ID, version: 2, memberIds: [...Array(51).keys()] },
    }),
  "conflicting-roster": (script) =>
    script
      .getStep(1, 5)
      .events.push({ type: "GroupChanged", roster: { groupId: GROUP_ID, version: 1, memberIds: [1] } }),
};

/** By rule, a change to what some client received. */
const recordEdits: { [rule: string]: (record: EditableRecord) => unknown } = {
  "conflicting-state": (record) => (record.findUpdates(1, 3)[20].state.ownerNodeId = 2),
  "wrong-access-decision": (record) => record.add(0, 0, { type: "access", name: "", expected: 401, actual: 200 }),
  "session-survived-restore": (record) => record.add(3000, 0, { type: "restore", stoppedMs: 2000 }),
  "session-not-ended-after-restore": (record) => record.restoreWorld(79, Infinity),
  "conflicting-events": (record) => (record.findUpdates(1, 3)[10].events = []),
  "conflicting-private-state": (record) =>
    record.add(9000, 1, { ...record.findUpdates(1, 1)[20], isShadow: true, lastInputSequence: 19 }),
  "shared-epoch": (record) => (record.findMessage(1 + FINAL_SESSION_OFFSET, "Attached").sessionEpoch = 1),
  "epoch-went-back": (record) => (record.findMessage(1, "Attached").sessionEpoch = 3),
  "acknowledged-input-lost": (record) => record.findFinalState(1).lastInputSequence--,
  "version-went-back": (record) => record.findFinalState(1).version--,
  "sequence-went-back": (record) => (record.findUpdates(1, 1)[20].lastInputSequence = 18),
  "unsent-input-applied": (record) => record.findFinalState(1).lastInputSequence++,
  "wrong-position": (record) => record.findUpdates(1).forEach(({ state }) => state.version >= 20 && state.x++),
  "final-login-failed": (record) =>
    record.remove(
      ({ session, observation }) => session === 1 + FINAL_SESSION_OFFSET && observation.type === "received",
    ),
  "late-input": (record) => record.stallSession(700),
  "recovery-p99": (record) => [record.stallSession(700), record.failNode([1])],
  "slow-recovery": (record) => [record.stallSession(2200), record.failNode([1])],
  "latency-goal": (record) =>
    record.delay(450, ({ observation }) => observation.type === "entity" || observation.type === "frameEnd"),
  "too-many-marks": (record) =>
    [1, 2, 3].forEach((session) => record.add(1000, session, { type: "mark", id: 1, marked: true })),
  "stale-without-mark": (record) => record.delay(400, (entry) => entry.session === 3 && isUpdateOf(entry, 1)),
  "slow-second-tier": (record) => record.delay(1000, (entry) => entry.session === 3 && isUpdateOf(entry, 4)),
  "version-out-of-order": (record) =>
    record.remove((entry) => entry.session === 3 && isUpdateOf(entry, 1) && entry.timeMs === 1000 + DELIVERY_MS),
  "private-event-leaked": (record) => (record.findUpdates(1, 3)[80].events = record.findUpdates(1, 1)[80].events),
  "group-chat-missing": (record) =>
    record.remove(
      ({ session, observation }) =>
        session === 2 && observation.type === "received" && observation.message.type === "GroupChat",
    ),
  "group-chat-leaked": (record) =>
    record.add(4100, 3, { type: "received", message: record.findMessage(2, "GroupChat") }),
  "group-chat-out-of-order": (record) =>
    record.add(4100, 2, { type: "received", message: record.findMessage(2, "GroupChat") }),
  "conflicting-group-chat": (record) => (record.findMessage(2, "GroupChat").text = "c"),
  "needless-chat-gap": (record) =>
    record.add(4100, 2, { type: "received", message: { type: "GroupEnded", groupId: GROUP_ID, gap: true } }),
  "needless-reset": (record) => record.add(4000, 1, { type: "received", message: { type: "ResetRequired" } }),
  "missing-neighbour": (record) => record.remove((entry) => entry.session === 3 && isUpdateOf(entry, 1)),
  "missing-member": (record) => record.findUpdates(1, 2).forEach((update) => (update.tier = 2)),
  "missing-pin": (record) => record.pinStranger(50_000, false),
  "distant-stranger-shown": (record) => record.pinStranger(50_010, true),
  "rejected-offer-was-open": (record) => record.rejectOffer(5, 6),
  "missing-performer": (record) => record.findUpdates(20).forEach(({ state }) => (state.performer = true)),
  "missing-trade-partner": (record) =>
    (record.findUpdates(1, 1)[5].events = [
      {
        type: "TradeOpened",
        trade: { offererId: 20, offerSequence: 1, receiverId: 1, itemId: 120, requestedItemId: 0 },
      },
    ]),
  "missing-object": (record) => record.add(DROP_TICK * 50 + 100, 1, { type: "leave", id: OBJECT_ID }),
  "departed-entity-shown": (record) => record.remove(({ observation }) => observation.type === "leave"),
  "late-crowd-summary": (record) => record.delay(1500, ({ observation }) => observation.type === "crowd"),
  "crowd-undercounted": (record) =>
    record.add(4000, 1, { type: "crowd", summary: { minX: 0, minY: 0, cellSize: 5000, columnCount: 1, counts: [0] } }),
  "wrong-voice-frame": (record) => (record.findMessage(2, "Voice").frame = "cd"),
  "voice-to-non-member": (record) => record.add(4600, 3, { type: "received", message: record.findMessage(2, "Voice") }),
  "voice-p99": (record) =>
    record.remove(({ observation }) => observation.type === "received" && observation.message.type === "Voice"),
  "group-has-two-owners": (record) =>
    record.findUpdates(2).forEach(({ state }) => Object.assign(state, { regionId: 129, ownerNodeId: 2 })),
  "session-ended-without-cause": (record) => record.addFailedLogin(0, 100, 4003),
  "party-partly-refused": (record) => record.addFailedLogin(GROUP_ID, 100, 4001),
  "late-first-answer": (record) => record.addFailedLogin(0, 1100, 4001),
  "late-final-answer": (record) => record.addFailedLogin(0, 5100, 4001),
  "old-session-not-ended": (record) => [
    record.remove(({ observation }) => observation.type === "sessionEnded"),
    record.add(16_000, 0, { type: "end" }),
  ],
  "replicas-diverged": (record) => record.add(4500, 0, createStatus({ stateDivergences: 1 })),
  "tick-overrun": (record) => record.add(4500, 0, createStatus({ tickOverruns: 1 })),
  "neighbour-skew": (record) => record.add(4500, 0, createStatus({}, { maxNeighbourSkewMicros: -5001 })),
  "cluster-failure": (record) => record.add(4500, 0, { type: "clusterFailure", detail: "" }),
  "wrong-close-code": (record) =>
    record.add(4500, 0, { type: "probe", name: "", expectedCode: 4005, actualCode: 4000 }),
  "wrong-trial-answer": (record) => record.addExpectation(2),
  "late-trial-answer": (record) => record.addTrialWait(3100),
  "feed-cursor-refused": (record) => (record.addFeedPage("live").isRestart = true),
  "feed-gap": (record) => record.addFeedPage("live").gaps.push({ shardId: 66, lastSequence: 5 }),
  "feed-out-of-sequence": (record) => record.addFeedPage("live", (events) => events.push(events[0])),
  "conflicting-feed-event": (record) => [
    record.addFeedPage("live"),
    record.addFeedPage("repeated", (events) => (events[20].text = "c")),
  ],
  "wrong-feed-count": (record) => record.addFeedPage("live", (events) => events.push({ ...events[20], id: "66-1" })),
  "broken-item-chain": (record) => record.addFeedPage("live", (events) => (events.at(-1)!.order = 22)),
  "wrong-feed-holder": (record) => record.addFeedPage("live", (events) => (events.at(-1)!.moves![0].toId = 2)),
  "backup-lost-event": (record) => record.addBackup(185, (events) => events.pop()),
  "wrong-backup-cut": (record) => record.addBackup(178),
  "malformed-message": (record) => record.add(4500, 1, { type: "malformed", detail: "" }),
};

function findViolatedRules(record: EditableRecord): string[] {
  return record.check().violations.map(({ rule }) => rule);
}

function assertRejected(record: EditableRecord, rule: string): void {
  const { verdict, violations } = record.check();
  assert.ok(
    violations.some((violation) => violation.rule === rule),
    `expected rule=${rule} in ${JSON.stringify(violations)}`,
  );
  assert.equal(verdict, "fail");
}

test("passes a flawless run", () => {
  const { verdict, violations } = createRecord().check();
  assert.deepEqual({ verdict, violations }, { verdict: "pass", violations: [] });
});

for (const [rule, edit] of Object.entries(scriptEdits))
  test(`rejects ${rule}`, () => assertRejected(createRecord(edit), rule));

for (const [rule, edit] of Object.entries(recordEdits)) {
  test(`rejects ${rule}`, () => {
    const record = createRecord();
    edit(record);
    assertRejected(record, rule);
  });
}

for (const [distance, isShown] of [
  [49_990, true],
  [50_010, false],
] as const)
  test(`passes a pin at distance=${distance} cm with isShown=${isShown}`, () => {
    const record = createRecord();
    record.pinStranger(distance, isShown);
    assert.deepEqual(findViolatedRules(record), []);
  });

const rulesRecords: { [rule: string]: { [name: string]: () => EditableRecord } } = {
  "wrong-custom-result": {
    "an accepted action that is reported as rejected": () => createRulesRecord("REJECTED_BY_RULES", () => [1, 1]),
  },
  "wrong-custom-state": {
    "a lost action": () => createRulesRecord("OK", (version) => (version < 150 ? [1, 1] : [0, 0])),
    "a state that precedes its result": () => createRulesRecord("OK", () => [1, 1], 62),
    "a state that follows its result": () => createRulesRecord("OK", (version) => (version < 63 ? [0, 0] : [1, 1]), 62),
    "a doubled action": () => createRulesRecord("OK", () => [2, 1]),
    "an action under a jar that did not exist yet": () => createRulesRecord("OK", () => [1, 2]),
    "an action that is replayed with a newer jar": () =>
      createRulesRecord("OK", (version) => [1, version < 150 ? 1 : 2]),
  },
};

test("passes custom state that survives a change of the rules", () =>
  assert.deepEqual(findViolatedRules(createRulesRecord("OK", () => [1, 1])), []));

test("passes custom state that changes with a result two ticks after its input", () =>
  assert.deepEqual(findViolatedRules(createRulesRecord("OK", (version) => (version < 62 ? [0, 0] : [1, 1]), 62)), []));

for (const [restoreMs, isViolation] of [
  [500, true],
  [1050, false],
  [1500, true],
] as const)
  test(`${isViolation ? "rejects" : "accepts"} an expiry of a session from 1000 to 1100 ms with a restore at ${restoreMs} ms`, () => {
    const record = createRecord();
    record.addFailedLogin(0, 100, 4003);
    record.add(restoreMs, 0, { type: "restore", stoppedMs: restoreMs });
    assert.equal(findViolatedRules(record).includes("session-ended-without-cause"), isViolation);
  });

for (const [durationMs, holderId, isViolation] of [
  [590_000, 3, true],
  [610_000, 3, false],
  [610_000, 2, true],
  [610_000, undefined, false],
  [1_200_000, undefined, true],
] as const)
  test(`${isViolation ? "rejects" : "accepts"} holderId=${holderId} of an item that avatar 3 dropped, at durationMs=${durationMs}`, () => {
    const record = createRecord((script) =>
      Object.assign(script.getStep(1, PICKUP_TICK), { action: undefined, events: [] }),
    );
    record.findFinalState(1).itemIds = record.findFinalState(1).itemIds.filter((itemId) => itemId !== 103);
    if (holderId) record.findFinalState(holderId).itemIds.push(103);
    record.add(durationMs, 0, createStatus());
    assert.equal(findViolatedRules(record).includes("item-not-conserved"), isViolation);
  });

test("rejects a gap in group chat during a failover", () => {
  const record = createRecord();
  record.failNode([1]);
  recordEdits["needless-chat-gap"](record);
  assert.ok(findViolatedRules(record).includes("needless-chat-gap"));
});

const findRestoreRules = (record: EditableRecord) => findViolatedRules(record).filter((rule) => /restore/.test(rule));

for (const [name, lastVersion, absenceStartMs, isViolation] of [
  ["no acknowledgement", 79, undefined, false],
  ["an acknowledgement of its backlog", 80, undefined, true],
  ["an acknowledgement of its backlog in an absence that began after the restore", 80, 5500, true],
  ["a buffered acknowledgement in an absence", 80, 3900, false],
  ["an acknowledgement in an absence of an input that was due after the stop", 81, 3900, true],
] as const)
  test(`${isViolation ? "rejects" : "accepts"} a session that after a restore gets ${name}`, () => {
    const record = createRecord();
    record.restoreWorld(lastVersion, 7000);
    if (absenceStartMs) record.add(absenceStartMs, 3, { type: "absence", durationMs: 6000 - absenceStartMs });
    assert.deepEqual(findRestoreRules(record), isViolation ? ["session-survived-restore"] : []);
  });

const restoreDeadlines: [name: string, deadlineMs: number, edit: (record: EditableRecord) => void][] = [
  ["no excuse", 10_000, () => {}],
  ["an outage until 15 s", 20_000, (record) => record.failNode([1, 2, 3])],
  ["an absence until 12 s", 18_000, (record) => record.add(4000, 3, { type: "absence", durationMs: 8000 })],
  ["a stall of the audit", 12_000, (record) => record.add(8000, 0, { type: "stall", durationMs: 2000 })],
];

for (const [name, deadlineMs, edit] of restoreDeadlines)
  for (const endedMs of [deadlineMs - 100, deadlineMs + 100])
    test(`${endedMs > deadlineMs ? "rejects" : "accepts"} endedMs=${endedMs} after a restore at 5 s and ${name}`, () => {
      const record = createRecord();
      record.restoreWorld(79, endedMs);
      edit(record);
      assert.deepEqual(findRestoreRules(record), endedMs > deadlineMs ? ["session-not-ended-after-restore"] : []);
    });

for (const [rule, records] of Object.entries(rulesRecords))
  for (const [name, create] of Object.entries(records)) test(`rejects ${name}`, () => assertRejected(create(), rule));

test("has a falsified record for every rule that the checker names", () => {
  const directory = new URL("../src/check/", import.meta.url);
  const source = readdirSync(directory)
    .map((name) => readFileSync(new URL(name, directory), "utf8"))
    .join();
  const rules = [...source.matchAll(/report(?:Safety|Deadline)\(\s*"\w+",\s*"([\w-]+)"/g)].map(([, rule]) => rule);
  assert.ok(rules.length > 40);
  assert.deepEqual(
    rules.filter((rule) => !(rule in scriptEdits || rule in recordEdits || rule in rulesRecords)),
    [],
  );
});

test("passes a flawless feed, backup and trial", () => {
  const record = createRecord();
  record.addBackup(179);
  record.addFeedPage("repeated");
  record.addExpectation(1);
  assert.deepEqual(findViolatedRules(record), []);
});

test("rejects a backup with an input from after its end", () => {
  const record = createRecord();
  record.addBackup(191);
  assertRejected(record, "wrong-backup-cut");
});

for (const [delayMs, gatewayId, expectedRules] of [
  [1900, 9, []],
  [2200, 9, ["recovery-p99"]],
  [4900, 1, []],
  [5200, 1, ["slow-recovery"]],
] as const)
  test(`reports [${expectedRules}] for a wait of ${delayMs} ms on gateway ${gatewayId} after the loss of its owner's zone`, () => {
    const record = createRecord();
    record.add(1, 3, { type: "gateway", nodeId: gatewayId });
    record.stallSession(delayMs);
    record.faults.push({ action: "kill", nodeIds: [1, 2, 3], zone: "a", startMs: 4000, endMs: 10_000 });
    assert.deepEqual(
      findViolatedRules(record).filter((rule) => rule.includes("recovery")),
      expectedRules,
    );
  });

for (const [switchMs, gatewayIds, expectedRules] of [
  [4300, [9, 2], ["recovery-p99"]],
  [3900, [2, 9], ["recovery-p99"]],
  [4300, [2, 9], []],
] as const)
  test(`reports [${expectedRules}] for a wait of 2200 ms with gateways ${gatewayIds} and a switch at ${switchMs} ms, after a zone's loss`, () => {
    const record = createRecord();
    record.add(1, 3, { type: "gateway", nodeId: gatewayIds[0] });
    record.add(switchMs, 3, { type: "gateway", nodeId: gatewayIds[1] });
    record.delay(2200, ({ session, observation }) => session === 3 && !["input", "gateway"].includes(observation.type));
    record.faults.push({ action: "partition", nodeIds: [1, 2, 3], zone: "a", startMs: 4000, endMs: 10_000 });
    assert.deepEqual(
      findViolatedRules(record).filter((rule) => rule.includes("recovery")),
      expectedRules,
    );
  });

for (const [nodeIds, isViolation] of [
  [[8, 9], true],
  [[7, 8, 9], false],
] as const)
  test(`${isViolation ? "rejects" : "accepts"} a changed cue after the failure of ${nodeIds.length} nodes`, () => {
    const record = createRecord();
    record.failNode([...nodeIds]);
    record.addExpectation(2, 3000);
    assert.equal(findViolatedRules(record).includes("wrong-trial-answer"), isViolation);
  });

for (const [waitMs, isViolation] of [
  [4900, false],
  [5100, true],
] as const)
  test(`${isViolation ? "rejects" : "accepts"} a cue that arrives after ${waitMs} ms with one failover`, () => {
    const record = createRecord();
    record.failNode([9]);
    record.addTrialWait(waitMs);
    assert.equal(findViolatedRules(record).includes("late-trial-answer"), isViolation);
  });

for (const [loginMs, isViolation] of [
  [3990, false],
  [4010, true],
] as const)
  test(`${isViolation ? "requires" : "does not require"} a chat of 4000 ms in a session that is fenced at ${loginMs} ms`, () => {
    const record = createRecord();
    record.remove(
      ({ session, observation }) =>
        session === 2 && observation.type === "received" && observation.message.type === "GroupChat",
    );
    record.add(loginMs, 200, { type: "session", avatarId: 2, partyId: GROUP_ID, isFinal: false });
    record.add(loginMs, 200, { type: "received", message: { ...record.findMessage(2, "Attached"), sessionEpoch: 3 } });
    record.add(loginMs, 200, { type: "sessionEnded", code: 0, reason: "" });
    assert.equal(findViolatedRules(record).includes("group-chat-missing"), isViolation);
  });

test("rejects a lost item", () =>
  assertRejected(
    createRecord((script) => script.finalItemIds.set(1, [102])),
    "item-not-conserved",
  ));

test("does not excuse a delay by the failure of a node that the avatar does not use", () => {
  const record = createRecord();
  record.stallSession(700);
  record.failNode([2]);
  assertRejected(record, "late-input");
});

test("deducts only the audit's own stall from a delay", () => {
  const record = createRecord();
  record.stallSession(700);
  record.add(4100, 0, { type: "stall", durationMs: 100 });
  assertRejected(record, "late-input");
  record.add(4300, 0, { type: "stall", durationMs: 100 });
  assert.ok(!findViolatedRules(record).includes("late-input"));
});

for (const [rule, entityId, delayMs] of [
  ["stale-without-mark", 1, 500],
  ["slow-second-tier", 4, 1500],
] as const) {
  test(`deducts only the audit's own stall from the lag of ${rule}`, () => {
    const record = createRecord();
    record.delay(delayMs, (entry) => entry.session === 3 && isUpdateOf(entry, entityId));
    record.add(4200, 0, { type: "stall", durationMs: 60 });
    assertRejected(record, rule);
    record.add(4000 + delayMs, 0, { type: "stall", durationMs: delayMs - 200 });
    assert.ok(!findViolatedRules(record).includes(rule));
  });
}

test("does not excuse a server delay by a long absence whose backlog the speed limit allows at once", () => {
  const record = createRecord();
  record.remove(({ session, observation }) => session === 3 && observation.type === "session");
  record.add(-7000, 3, { type: "session", avatarId: 3, partyId: 0, isFinal: false });
  record.add(-7000, 3, { type: "absence", durationMs: 11_000 });
  record.stallSession(2500);
  assertRejected(record, "late-input");
});

test("computes the catch-up time of a backlog from the lengths of its steps", () => {
  const createInputs = (dx: number) =>
    Array.from(
      { length: 2000 },
      (_, index) =>
        ({ dx, dy: 0, dz: 0, action: null, dueMs: 50 * (index + 1), acknowledgedMs: Infinity }) as SentInput,
    );
  const absence = { startMs: 0, endMs: 11_000 };
  assert.equal(computeCatchUpMs(createInputs(10), absence), 11_000);
  // A backlog of 20 full steps beyond the burst shrinks by 1 step a second.
  assert.ok(Math.abs(computeCatchUpMs(createInputs(125), absence) - 31_000) < 1100);
});

test("does not explain the fencing of a session by an older one", () => {
  const record = createRecord();
  record.add(10_060, 3 + FINAL_SESSION_OFFSET, { type: "sessionEnded", code: 4002, reason: "" });
  assertRejected(record, "session-ended-without-cause");
});

test("suspends deadlines, but not safety, when three nodes have failed", () => {
  const record = createRecord((script) => script.finalItemIds.set(3, [103]));
  record.stallSession(2200);
  record.failNode([1, 2, 3]);
  assert.deepEqual(findViolatedRules(record), ["item-not-conserved"]);
});

/** Session 3, on node 1 and gateway 12, waits 600 ms from 4 s. Servers 11 to 14 are dedicated gateways. */
for (const [name, expectedRule, ...faults] of [
  ["1.9 s into a cut link", "recovery-p99", ["cutLink", [1, 2], 2100, 9000]],
  ["2.1 s into a cut link", "late-input", ["cutLink", [1, 2], 1900, 9000]],
  ["4.9 s into slowCpu", "recovery-p99", ["slowCpu", [1], -900, 9000]],
  ["5.1 s into slowNetwork", "late-input", ["slowNetwork", [1], -1100, 9000]],
  ["while the owner is cut from another gateway", "late-input", ["cutLink", [1, 11], 4000, 9000]],
  ["while three other gateways are down", "late-input", ["kill", [11, 13, 14], 4000, 9000]],
  [
    "while two nodes are down and one is slow",
    "late-input",
    ["kill", [2, 3], 4000, 9000],
    ["slowCpu", [4], 4000, 9000],
  ],
  ["0.1 s after two other nodes have restarted", "late-input", ["kill", [2, 3], 1000, 3900], ["kill", [4], 4000, 9000]],
  ["0.1 s before two other nodes have restarted", undefined, ["kill", [2, 3], 1000, 4100], ["kill", [4], 4000, 9000]],
  [
    "9.7 s after gateways returned from an outage",
    undefined,
    ["kill", [2, 3, 4], -9000, -8000],
    ["kill", [11, 13, 14], -9000, -5700],
  ],
  [
    "10.1 s after gateways returned from an outage",
    "late-input",
    ["kill", [2, 3, 4], -9000, -8000],
    ["kill", [11, 13, 14], -9000, -6100],
  ],
  [
    "while two gateways are still down after an outage",
    "late-input",
    ["kill", [2, 3, 4], -9000, -8000],
    ["kill", [11, 13], -9000, 9000],
  ],
  ["9.7 s after the third failure ended", undefined, ["kill", [2, 3], -9000, 9000], ["pause", [4], -8000, -5700]],
  ["10.1 s after the third failure ended", "late-input", ["kill", [2, 3], -9000, 9000], ["pause", [4], -8000, -6100]],
] satisfies [string, string | undefined, ...[FaultAction, number[], number, number][]][])
  test(`judges a delay ${name} as ${expectedRule ?? "excused"}`, () => {
    const record = createRecord();
    for (const nodeId of [11, 12, 13, 14]) record.add(0, 0, createStatus({}, { nodeId, capacity: 0 }));
    for (const [action, nodeIds, startMs, endMs] of faults) record.faults.push({ action, nodeIds, startMs, endMs });
    record.add(0, 3, { type: "gateway", nodeId: 12 });
    record.stallSession(600);
    assert.deepEqual(
      findViolatedRules(record).filter((rule) => ["late-input", "recovery-p99"].includes(rule)),
      expectedRule ? [expectedRule] : [],
    );
  });

for (const nodeId of [1, 2])
  test(`excuses latency in the failover of node=${nodeId} only if the avatars use it`, () => {
    const record = createRecord();
    recordEdits["latency-goal"](record);
    record.failNode([nodeId]);
    assert.equal(findViolatedRules(record).includes("latency-goal"), nodeId !== 1);
  });

for (const [name, failedIds, absenceMs] of [
  ["an outage of other nodes", [2, 3, 4], 0],
  ["an outage that includes its gateway", [1, 2, 3], 0],
  ["an absence of 57 s", [], 57_000],
  ["an absence of 60 s", [], 60_000],
] satisfies [string, number[], number][])
  test(`rejects the expiry of a session after ${name}`, () => {
    const record = createRecord();
    record.remove(
      ({ session, observation }) =>
        session === 3 + FINAL_SESSION_OFFSET || (session === 3 && observation.type === "sessionEnded"),
    );
    record.add(10_050, 3, { type: "input", sequence: 201, input: { dx: 0, dy: 0, dz: 0, heading: 0, action: null } });
    record.add(10_050, 3, { type: "absence", durationMs: absenceMs });
    record.faults.push({ action: "kill", nodeIds: failedIds, startMs: 10_050, endMs: 80_000 });
    record.add(80_000, 3, { type: "sessionEnded", code: 4003, reason: "" });
    assertRejected(record, "session-ended-without-cause");
  });

test("keeps the deadlines when three failed nodes are in two failure domains", () => {
  const record = createRecord();
  record.stallSession(2200);
  record.failNode([1, 2, 3]);
  record.faults[0].failureDomains = ["a", "b"];
  assertRejected(record, "slow-recovery");
});

for (const [timeMs, actualCode, expectedRules] of [
  [24_500, 4008, []],
  [24_500, 0, ["wrong-close-code"]],
  [25_500, 4008, ["wrong-close-code"]],
] as const)
  test(`judges a probe's actualCode=${actualCode} at ${timeMs} ms, with a drain from 24 to 25 s`, () => {
    const record = createRecord();
    record.add(0, 0, { type: "fault", fault: { action: "drain", nodeIds: [2], startMs: 24_000, endMs: 25_000 } });
    record.add(timeMs, 0, { type: "probe", name: "", expectedCode: 4004, actualCode });
    assert.deepEqual(findViolatedRules(record), expectedRules);
  });

test("accepts an old version while the gateway has marked it", () => {
  const record = createRecord();
  record.add(4100, 3, { type: "mark", id: 1, marked: true });
  record.delay(400, (entry) => entry.session === 3 && isUpdateOf(entry, 1));
  record.add(4401, 3, { type: "mark", id: 1, marked: false });
  assert.ok(!findViolatedRules(record).includes("stale-without-mark"));
});

/** Avatar 3 teleports at 7.5 s, and no client sees that before 8.1 s. It leaves the view of avatar 1, which is sampled at 8.02 s. */
for (const [distance, lastVersion, leaveMs, isViolation] of [
  [50_100, 149, 7515, false],
  [49_900, 149, 7515, true],
  [50_100, 148, 7515, true],
  [50_100, 149, 7490, true],
] as const)
  test(`${isViolation ? "rejects" : "accepts"} a leave at ${leaveMs} ms after version=${lastVersion} for a teleport of ${distance} cm`, () => {
    const destination = { x: 100_180 + distance, y: 100_000, z: 0 };
    const landing = { type: "Teleported", actorId: 3, actorSequence: 150, dx: distance, dy: 0, dz: 0 } as const;
    const record = createRecord((script) => {
      script.addAction(3, 150, { type: "Teleport", destination, withGroup: false }, "OK", landing);
      for (const avatarId of [1, 2]) Object.assign(script.getStep(avatarId, 150), { action: undefined, events: [] });
    });
    const withheld = new Set<Observation>(record.findUpdates(3, 1).slice(lastVersion + 1));
    record.remove(({ observation }) => withheld.has(observation));
    record.delay(4100, (entry) => entry.timeMs > 7500 && isUpdateOf(entry, 3));
    record.add(leaveMs, 1, { type: "leave", id: 3 });
    assert.equal(
      record
        .check()
        .violations.some(
          ({ rule, examples }) =>
            rule === "missing-neighbour" && examples.some((example) => /avatar=1 .*entity=3/.test(example)),
        ),
      isViolation,
    );
  });

test("accepts a rejected offer that opens and closes in one version", () => {
  const record = createRecord();
  record.rejectOffer(5, 5);
  assert.ok(!findViolatedRules(record).includes("rejected-offer-was-open"));
});

test("does not require a neighbour that leaves the radius between grid times", () => {
  const record = createRecord();
  record.remove((entry) => entry.session === 3 && isUpdateOf(entry, 1));
  for (const { state } of record.findUpdates(1)) if (state.version % 10 === 3) state.x += 20_000;
  assert.ok(!findViolatedRules(record).includes("missing-neighbour"));
});

/** Avatar 3's last input is due at 10 s. Version 201 precedes the final login, 202 is its spawn, and 203 is pushed. */
function createRespawnRecord(loginMs: number, errorXByVersion: Record<number, number> = {}): EditableRecord {
  const record = createRecord();
  const session = 3 + FINAL_SESSION_OFFSET;
  const spawn = { x: 101_000, y: 102_000, z: 30 };
  const update = record.findUpdates(3, 1).at(-1)!;
  const attached = record.findMessage(session, "Attached");
  const push = { type: "Pushed", actorId: 1, actorSequence: 30, dx: 5, dy: 0 } as const;
  record.remove((entry) => entry.session === session || entry.observation.type === "end");
  record.add(loginMs, session, { type: "session", avatarId: 3, partyId: 0, isFinal: true });
  record.add(loginMs, session, {
    type: "sent",
    message: { type: "Login", sessionId: 1, spawn, ageMs: 0, preferSavedPosition: false },
  });
  [update.state, spawn, { ...spawn, x: spawn.x + push.dx }].forEach(({ x, y, z }, index) => {
    const version = 201 + index;
    const position = { x: x + (errorXByVersion[version] ?? 0), y, z };
    const state = { ...update.state, ...position, version };
    record.add(loginMs + 50 * index - 10, 1, { ...update, state, events: version === 203 ? [push] : [] });
    Object.assign(attached.state, { version, position });
  });
  record.add(loginMs + 100, session, { type: "received", message: attached });
  record.add(loginMs + 100, 0, { type: "end" });
  return record;
}

test("accepts a login at its spawn after 60 s without inputs", () => {
  const { violations, evidence } = createRespawnRecord(70_000).check();
  assert.ok(!violations.some(({ rule }) => rule === "wrong-position"));
  assert.equal(evidence.respawnsAfterExpiry, 1);
});

test("rejects a login at its spawn after 59 s without inputs", () =>
  assertRejected(createRespawnRecord(69_000), "wrong-position"));

for (const [name, errorXByVersion] of Object.entries<Record<number, number>>({
  "a wrong position before an expiry": { 201: 1 },
  "a login after an expiry that is 1 cm from its spawn": { 202: 1, 203: 1 },
  "a push that is not applied after a respawn": { 203: -5 },
}))
  test(`rejects ${name}`, () => assertRejected(createRespawnRecord(70_000, errorXByVersion), "wrong-position"));

test("voids a truncated record", () => {
  const record = createRecord();
  record.remove(({ observation }) => observation.type === "end");
  assert.equal(record.check().verdict, "void");
});
