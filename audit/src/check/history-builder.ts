/** The first pass. It also checks that all observers of a version agree (P1), since it keeps only one copy. */
import { isDeepStrictEqual } from "node:util";
import type { EntityEvent, GatewayMessage } from "../protocol/messages";
import { copyState, type EntityState } from "../protocol/view-decoder";
import type { EntityObservation, Observation } from "../record/replay";
import type { Findings } from "./findings";
import { describeSession, getOrCreate, History, isPublicEvent, type SessionHistory, type Version } from "./history";
import { computeCatchUpMs } from "./speed-limit";

export class HistoryBuilder {
  readonly history = new History();
  comparisonCount = 0;

  constructor(private readonly findings: Findings) {}

  observe(timeMs: number, index: number, observation: Observation): void {
    this.history.durationMs = timeMs;
    const session = this.history.sessions.get(index)!;
    switch (observation.type) {
      case "entity":
        return this.addVersion(timeMs, session, observation);
      case "session":
        return this.addSession(timeMs, index, observation);
      case "input": {
        const { dx, dy, dz, heading, action } = observation.input;
        session.inputs.push({
          dx,
          dy,
          dz,
          heading,
          action,
          sequence: observation.sequence,
          dueMs: timeMs,
          acknowledgedMs: Infinity,
          session,
        });
        if (action?.type === "Logout") session.logoutMs = timeMs;
        return;
      }
      case "sent":
        if (observation.message.type === "Login") session.spawn = observation.message.spawn;
        if (observation.message.type !== "Voice") return;
        return void session.sentVoice.set(observation.message.sequence, {
          timeMs,
          frame: observation.message.frame,
          receivedMs: new Map(),
        });
      case "received":
        return this.addMessage(timeMs, session, observation.message);
      case "gateway":
        if (observation.hasTicket) this.findings.addEvidence("ticketResumes");
        return void session.gateways.push({ timeMs, nodeId: observation.nodeId });
      case "absence":
        return void session.absences.push({ startMs: timeMs, endMs: timeMs + observation.durationMs });
      case "sessionEnded":
        session.endedMs = Math.min(session.endedMs, timeMs);
        session.firstAnswerMs = Math.min(session.firstAnswerMs, timeMs);
        session.closeCode = observation.code;
        session.closeReason = observation.reason;
        return;
      case "malformed":
        return this.findings.reportSafety(
          "protocol",
          "malformed-message",
          timeMs,
          `${describeSession(session)} ${observation.detail}`,
        );
      case "run":
      case "stall":
      case "probe":
      case "access":
      case "expectation":
      case "trialWait":
      case "feedPage":
      case "backup":
      case "restoredAvatar":
      case "rules":
      case "restore":
      case "grant":
      case "fault":
      case "status":
      case "clusterFailure":
      case "end":
        this.history.addNote(observation, timeMs);
    }
  }

  /**
   * The speed limit lets a client catch up on 10 s at once. A longer absence lasts until its backlog has been applied,
   * and at most 500 ms longer than the speed limit requires.
   */
  extendLongAbsences(): void {
    for (const { absences, inputs } of this.history.sessions.values()) {
      for (const absence of absences.filter(({ startMs, endMs }) => endMs - startMs > 10_000)) {
        const recoveredMs =
          inputs.find(({ dueMs, acknowledgedMs }) => dueMs >= absence.endMs && acknowledgedMs - dueMs < 500)?.dueMs ??
          absence.endMs;
        absence.endMs = Math.min(recoveredMs, computeCatchUpMs(inputs, absence) + 500);
      }
    }
  }

  private addSession(
    openedMs: number,
    index: number,
    { avatarId, partyId, isFinal }: Extract<Observation, { type: "session" }>,
  ): void {
    const session: SessionHistory = {
      index,
      avatarId,
      partyId,
      isFinal,
      spawn: undefined,
      openedMs,
      firstAnswerMs: Infinity,
      attachedMs: Infinity,
      logoutMs: Infinity,
      endedMs: Infinity,
      closeCode: 0,
      closeReason: "",
      epoch: 0,
      attachments: [],
      inputs: [],
      acknowledgedCount: 0,
      absences: [],
      gateways: [],
      groupChats: [],
      groupChatGaps: [],
      sentVoice: new Map(),
    };
    this.history.sessions.set(index, session);
    getOrCreate(this.history.sessionsByAvatar, avatarId, () => []).push(session);
  }

  private addMessage(timeMs: number, session: SessionHistory, message: GatewayMessage): void {
    if (message.type === "LoginPending" || message.type === "Attached")
      session.firstAnswerMs = Math.min(session.firstAnswerMs, timeMs);
    if (message.type === "GroupChat") session.groupChats.push({ timeMs, chat: message });
    if (message.type === "GroupPosition" && message.gap)
      session.groupChatGaps.push({ timeMs, groupId: message.cursor.groupId });
    if (message.type === "GroupEnded" && message.gap) session.groupChatGaps.push({ timeMs, groupId: message.groupId });
    if (message.type !== "Attached") return;
    session.attachedMs = Math.min(session.attachedMs, timeMs);
    session.epoch ||= message.sessionEpoch;
    session.attachments.push({ timeMs, epoch: message.sessionEpoch, state: message.state });
    this.acknowledgeInputs(timeMs, session, message.state.lastInputSequence);
  }

  private addVersion(
    timeMs: number,
    session: SessionHistory,
    { state, cause, tier, events, lastInputSequence }: EntityObservation,
  ): void {
    const entity = this.history.getEntity(state.id);
    let version = entity.versions[state.version];
    if (!version) {
      version = createVersion(state, timeMs, session.index);
      entity.versions[state.version] = version;
      if (state.version > (entity.timeline.at(-1)?.version ?? -1)) entity.timeline.push(version);
    }
    this.comparisonCount++;
    if (!isSameState(version, state))
      this.reportConflict(timeMs, session, version, "conflicting-state", copyState(version), copyState(state));
    if (cause === "update" && tier === 1) {
      const publicEvents = events.length ? events.filter(isPublicEvent) : events;
      version.publicEvents ??= publicEvents;
      if (!isSameEvents(version.publicEvents, publicEvents))
        this.reportConflict(timeMs, session, version, "conflicting-events", version.publicEvents, publicEvents);
    }
    if (lastInputSequence === undefined) return;
    const first = {
      sequence: (version.lastInputSequence ??= lastInputSequence),
      events: cause === "update" ? (version.ownEvents ??= events) : events,
    };
    if (first.sequence !== lastInputSequence || !isSameEvents(first.events, events)) {
      this.reportConflict(timeMs, session, version, "conflicting-private-state", first, {
        sequence: lastInputSequence,
        events,
      });
    }
    if (events.some((event) => event.type === "SessionStarted" && event.sessionEpoch > session.epoch))
      session.endedMs = Math.min(session.endedMs, timeMs);
    if (session.endedMs === Infinity) this.acknowledgeInputs(timeMs, session, lastInputSequence);
  }

  private acknowledgeInputs(timeMs: number, session: SessionHistory, sequence: number): void {
    while (session.inputs[session.acknowledgedCount]?.sequence <= sequence)
      session.inputs[session.acknowledgedCount++].acknowledgedMs = timeMs;
  }

  private reportConflict(
    timeMs: number,
    session: SessionHistory,
    version: Version,
    rule: string,
    first: unknown,
    second: unknown,
  ): void {
    const firstObservation = `session=${version.observer} at ${Math.round(version.firstSeenMs)} ms`;
    const detail = `entity=${version.id} version=${version.version} (first seen by ${firstObservation}) was ${JSON.stringify(first)}, but ${describeSession(session)} got ${JSON.stringify(second)}`;
    this.findings.reportSafety("P1", rule, timeMs, detail);
  }
}

/** Names every field, since V8 gives objects that are built by spreading distinct and slow shapes. */
function createVersion(state: EntityState, firstSeenMs: number, observer: number): Version {
  const { id, version, x, y, z, heading, regionId, ownerNodeId, groupId, performer, itemId, customState } = state;
  return {
    id,
    version,
    x,
    y,
    z,
    heading,
    regionId,
    ownerNodeId,
    groupId,
    performer,
    itemId,
    customState,
    firstSeenMs,
    observer,
    publicEvents: undefined,
    ownEvents: undefined,
    lastInputSequence: undefined,
  };
}

function isSameState(a: EntityState, b: EntityState): boolean {
  return (
    a.x === b.x &&
    a.y === b.y &&
    a.z === b.z &&
    a.heading === b.heading &&
    a.regionId === b.regionId &&
    a.ownerNodeId === b.ownerNodeId &&
    a.groupId === b.groupId &&
    a.performer === b.performer &&
    a.itemId === b.itemId &&
    a.customState === b.customState
  );
}

function isSameEvents(first: readonly EntityEvent[], second: readonly EntityEvent[]): boolean {
  return first.length + second.length === 0 || isDeepStrictEqual(first, second);
}
