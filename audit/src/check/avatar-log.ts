/** Each avatar's inputs and results across its sessions. Building it checks fencing (P1) and results (P2). */
import type { Action, AvatarState, EntityEvent, Status } from "../protocol/messages";
import type { Findings } from "./findings";
import { describeSession, type History, type SentInput, type SessionHistory } from "./history";

export interface ActionOutcome {
  avatarId: number;
  input: SentInput;
  action: Action;
  /** Undefined if no client saw the final result. */
  status: Status | undefined;
  /** When an own version showed each result, or Infinity. */
  pendingMs: number;
  resultMs: number;
}

export interface AvatarLog {
  avatarId: number;
  /** The attached sessions, by epoch. */
  sessions: SessionHistory[];
  /** By sequence, the inputs that may have been applied: a later login discards the rest. */
  inputs: Map<number, SentInput>;
  outcomes: Map<number, ActionOutcome>;
  initialState: AvatarState;
  finalState: AvatarState | undefined;
}

export function createAvatarLogs(history: History, findings: Findings): Map<number, AvatarLog> {
  const logs = new Map<number, AvatarLog>();
  for (const [avatarId, allSessions] of history.sessionsByAvatar) {
    const sessions = allSessions.filter((session) => session.epoch).sort((a, b) => a.epoch - b.epoch);
    if (sessions.length === 0) continue;
    const finalState = sessions.find((session) => session.isFinal)?.attachments[0].state;
    const log = {
      avatarId,
      sessions,
      inputs: new Map(),
      outcomes: new Map(),
      initialState: sessions[0].attachments[0].state,
      finalState,
    };
    collectInputs(log, findings);
    collectResults(log, history, findings);
    logs.set(avatarId, log);
  }
  return logs;
}

export function describeOutcome({ avatarId, input, action, status }: ActionOutcome): string {
  return `avatar=${avatarId} session=${input.session.index} sequence=${input.sequence} ${JSON.stringify(action)} status=${status}`;
}

/** Yields every event of the avatar that some client saw, once and in order. */
export function* getEvents(
  history: History,
  avatarId: number,
): Generator<{ event: EntityEvent; version: number; timeMs: number }> {
  for (const version of history.getEntity(avatarId).versions) {
    for (const event of version?.ownEvents ?? version?.publicEvents ?? [])
      yield { event, version: version!.version, timeMs: version!.firstSeenMs };
  }
}

function collectInputs({ avatarId, sessions, inputs, outcomes }: AvatarLog, findings: Findings): void {
  sessions.forEach((session, index) => {
    const next = sessions.at(index + 1);
    if (next?.epoch === session.epoch || session.attachments.some(({ epoch }) => epoch !== session.epoch)) {
      findings.reportSafety(
        "P1",
        "shared-epoch",
        session.attachedMs,
        `${describeSession(session)} does not have an epoch of its own`,
      );
    }
    if (next && next.attachedMs < session.openedMs) {
      findings.reportSafety(
        "P2",
        "epoch-went-back",
        session.attachedMs,
        `${describeSession(session)} started after ${describeSession(next)} was attached`,
      );
    }
    const fenceSequence = next?.attachments[0].state.lastInputSequence ?? Infinity;
    for (const input of session.inputs) {
      if (input.sequence <= fenceSequence) {
        inputs.set(input.sequence, input);
        if (input.action)
          outcomes.set(input.sequence, {
            avatarId,
            input,
            action: input.action,
            status: undefined,
            pendingMs: Infinity,
            resultMs: Infinity,
          });
      } else if (input.acknowledgedMs < Infinity) {
        const detail = `${describeSession(session)} had sequence=${input.sequence} acknowledged, but ${describeSession(next!)} starts after ${fenceSequence}`;
        findings.reportSafety("P2", "acknowledged-input-lost", input.acknowledgedMs, detail);
      }
    }
  });
}

function collectResults(
  { avatarId, sessions, outcomes, initialState, finalState }: AvatarLog,
  history: History,
  findings: Findings,
): void {
  function addResult(sequence: number, status: Status, timeMs: number, isEvent: boolean): void {
    if (sequence <= initialState.lastInputSequence) return;
    const outcome = outcomes.get(sequence);
    if (!outcome)
      return findings.reportSafety(
        "P2",
        "result-without-action",
        timeMs,
        `avatar=${avatarId} sequence=${sequence} status=${status}`,
      );
    const isRepeated =
      isEvent && (outcome.resultMs < Infinity || (status === "PENDING" && outcome.pendingMs < Infinity));
    if (isRepeated || (outcome.status ?? status) !== status)
      findings.reportSafety("P2", "second-result", timeMs, `${describeOutcome(outcome)} also got ${status}`);
    if (isEvent) outcome[status === "PENDING" ? "pendingMs" : "resultMs"] = timeMs;
    if (status !== "PENDING") outcome.status = status;
  }

  for (const { event, timeMs } of getEvents(history, avatarId)) {
    if (event.type === "ActionResult") addResult(event.sequence, event.status, timeMs, true);
  }
  for (const { state, timeMs } of sessions.flatMap((session) => session.attachments)) {
    for (const { sequence, status } of state.recentResults) addResult(sequence, status, timeMs, false);
  }
  for (const outcome of outcomes.values()) {
    if (outcome.status) findings.addEvidence(`${outcome.action.type}.${outcome.status}`);
    else if (outcome.input.sequence <= (finalState?.lastInputSequence ?? 0))
      findings.reportSafety("P2", "missing-result", outcome.input.dueMs, describeOutcome(outcome));
  }
}
