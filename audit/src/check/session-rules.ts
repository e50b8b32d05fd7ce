/** P1 and P6: how sessions start and end, how groups are admitted, and how fast requests are answered. */
import { CloseCode, MAX_GROUP_SIZE, type Roster, TICK_MS } from "../protocol/messages";
import { describeOutcome, getEvents } from "./avatar-log";
import type { Context } from "./context";
import { RECOVERY_MS } from "./fault-timeline";
import { describeSession, getOrCreate, isAbsent, mayHaveExpired, type SessionHistory } from "./history";

const FENCING_TIMEOUT_MS = 5000;
const MIN_FILL_AT_REFUSAL = 0.7;

export function checkSessions(context: Context): void {
  const { history, logs, findings } = context;
  for (const session of history.sessions.values()) {
    checkSessionEnd(context, session);
    checkFencing(context, session);
    checkRestores(context, session);
    checkAnswerTimes(
      context,
      `login of ${describeSession(session)}`,
      session.openedMs,
      session.firstAnswerMs,
      Math.min(session.attachedMs, session.endedMs),
    );
    findings.addEvidence("sessions");
    findings.addEvidence("gatewaySwitches", Math.max(0, session.gateways.length - 1));
  }
  for (const [avatarId, sessions] of history.sessionsByAvatar) {
    const wasRefused = sessions.some(({ isFinal, closeCode }) => isFinal && closeCode === CloseCode.REFUSED);
    if (wasRefused || logs.get(avatarId)?.finalState || history.getNotes("end").length === 0) continue;
    findings.reportSafety(
      "P2",
      "final-login-failed",
      history.durationMs,
      `${describeSession(sessions.at(-1)!)} closeCode=${sessions.at(-1)!.closeCode}`,
    );
  }
  for (const outcome of [...logs.values()].flatMap((log) => [...log.outcomes.values()])) {
    const { action, input, pendingMs, resultMs, status } = outcome;
    if (action.type !== "Teleport") continue;
    if (status === "REFUSED") checkRefusal(context, input.dueMs, describeOutcome(outcome));
    if (resultMs < input.session.endedMs && !isAbsent(input.session, input.dueMs, resultMs)) {
      checkAnswerTimes(context, describeOutcome(outcome), input.dueMs, Math.min(pendingMs, resultMs), resultMs);
    }
  }
  checkRosters(context);
}

function checkRestores(context: Context, session: SessionHistory): void {
  const restore = context.history.getNotes("restore").find(({ timeMs }) => timeMs > session.attachedMs);
  if (!restore) return;
  checkInputsAfterRestore(context, session, restore.stoppedMs, restore.timeMs);
  checkEndAfterRestore(context, session, restore.timeMs);
}

/** Only the former world acknowledges an earlier session's inputs, and only an absent client reads that after `restoredMs`. */
function checkInputsAfterRestore(
  { findings }: Context,
  session: SessionHistory,
  stoppedMs: number,
  restoredMs: number,
): void {
  const input = session.inputs
    .slice(0, session.acknowledgedCount)
    .find(
      ({ dueMs, acknowledgedMs }) =>
        dueMs > stoppedMs || (acknowledgedMs > restoredMs && !isAbsent(session, restoredMs, restoredMs)),
    );
  if (input)
    findings.reportSafety(
      "P1",
      "session-survived-restore",
      input.acknowledgedMs,
      `${describeSession(session)} had sequence=${input.sequence} acknowledged`,
    );
}

/** The deadline is that of a fenced session. It starts once the cluster is in service and the client is present. */
function checkEndAfterRestore(
  { history, faults, findings }: Context,
  session: SessionHistory,
  restoredMs: number,
): void {
  if (session.endedMs > restoredMs) findings.addEvidence("sessionsOpenAtRestore");
  for (let startMs = restoredMs; ; startMs += TICK_MS) {
    const endMs = startMs + FENCING_TIMEOUT_MS + faults.getStalledMs(startMs, startMs + FENCING_TIMEOUT_MS);
    if (Math.min(session.endedMs, history.durationMs) <= endMs) return;
    if (faults.isInService(startMs, endMs) && !isAbsent(session, startMs, endMs))
      return findings.reportDeadline(
        "P1",
        "session-not-ended-after-restore",
        endMs,
        `${describeSession(session)} outlived the restore at ${Math.round(restoredMs)} ms`,
      );
  }
}

function checkSessionEnd(context: Context, session: SessionHistory): void {
  const { history, findings } = context;
  const { closeCode, endedMs, logoutMs } = session;
  const detail = `${describeSession(session)} ended with code=${closeCode} "${session.closeReason}"`;
  const rivals = history.sessionsByAvatar
    .get(session.avatarId)!
    .filter((other) => other !== session && other.openedMs <= endedMs && mayBeNewer(other, session));

  if (closeCode === CloseCode.REFUSED) {
    checkRefusal(context, endedMs, detail);
    const admitted = [...history.sessions.values()].find(
      (other) =>
        session.partyId &&
        other.partyId === session.partyId &&
        other.attachedMs <= endedMs + 1000 &&
        other.logoutMs > endedMs &&
        other.endedMs > endedMs,
    );
    if (admitted)
      findings.reportSafety(
        "P6",
        "party-partly-refused",
        endedMs,
        `${detail} while ${describeSession(admitted)} was inside`,
      );
    return;
  }
  const isExplained =
    closeCode === 0 ||
    (closeCode === CloseCode.LOGGED_OUT && logoutMs < Infinity) ||
    (closeCode === CloseCode.FENCED && rivals.length > 0) ||
    (closeCode === CloseCode.EXPIRED && isExpiryAllowed(context, session, rivals));
  if (!isExplained) findings.reportSafety("P6", "session-ended-without-cause", endedMs, detail);
  if (closeCode) findings.addEvidence(`closeCode.${closeCode}`);
}

/** An expired session is restored after any absence (P5), unless the world was restored or a later login has come and gone. */
function isExpiryAllowed({ history }: Context, session: SessionHistory, rivals: SessionHistory[]): boolean {
  const { openedMs, logoutMs, endedMs } = session;
  return (
    logoutMs < Infinity ||
    rivals.some((rival) => rival.logoutMs <= endedMs || mayHaveExpired(rival, endedMs)) ||
    history.getNotes("restore").some(({ timeMs }) => openedMs < timeMs && timeMs < endedMs)
  );
}

/** True if the login of `rival` can have been applied after that of `session`. */
function mayBeNewer(rival: SessionHistory, session: SessionHistory): boolean {
  if (rival.epoch && session.epoch) return rival.epoch > session.epoch;
  return Math.min(rival.attachedMs, rival.endedMs) >= session.openedMs;
}

function checkFencing({ history, faults, findings }: Context, session: SessionHistory): void {
  const successor = history.sessionsByAvatar
    .get(session.avatarId)!
    .find((other) => session.epoch && other.epoch > session.epoch);
  if (!successor) return;
  const startMs = Math.max(successor.attachedMs, session.attachedMs);
  const endMs = startMs + FENCING_TIMEOUT_MS;
  if (
    Math.min(session.endedMs, history.durationMs) > endMs &&
    faults.isInService(startMs, endMs) &&
    !isAbsent(session, startMs, endMs)
  ) {
    findings.reportDeadline(
      "P1",
      "old-session-not-ended",
      endMs,
      `${describeSession(session)} outlived the login of ${describeSession(successor)}`,
    );
  }
}

function checkAnswerTimes(
  { history, faults, findings, roundTripMs }: Context,
  request: string,
  startMs: number,
  firstMs: number,
  finalMs: number,
): void {
  for (const [name, answerMs, limitMs] of [
    ["first", firstMs, 1000],
    ["final", finalMs, 5000],
  ] as const) {
    const endMs = Math.min(answerMs, history.durationMs);
    const allowanceMs = roundTripMs + (faults.isFailingOver(startMs, endMs) ? RECOVERY_MS : 0);
    if (
      endMs - startMs > limitMs + allowanceMs &&
      faults.isInService(startMs, endMs) &&
      !faults.isStalled(startMs, startMs + limitMs)
    ) {
      findings.reportDeadline(
        "P6",
        `late-${name}-answer`,
        startMs,
        `${request} took ${Math.round(endMs - startMs)} ms`,
      );
    }
  }
}

/** Without status samples the cluster is taken to have room, as the audit's load is small. */
function checkRefusal({ history, faults, findings }: Context, timeMs: number, detail: string): void {
  const samples = history
    .getNotes("status")
    .filter((note) => Math.abs(note.timeMs - timeMs) < 1500 && note.status.ready);
  const statuses = [...new Map(samples.map(({ status }) => [status.nodeId, status])).values()];
  const capacity = statuses.reduce((sum, status) => sum + status.capacity, 0);
  const load = statuses.reduce((sum, status) => sum + status.load, 0);
  findings.addEvidence("refusals");
  if (
    (capacity === 0 || load + MAX_GROUP_SIZE < MIN_FILL_AT_REFUSAL * capacity) &&
    faults.isInService(timeMs, timeMs)
  ) {
    findings.reportDeadline("P6", "needless-refusal", timeMs, `${detail}; load=${load} capacity=${capacity}`);
  }
}

function checkRosters({ history, logs, findings }: Context): void {
  const rosters = new Map<string, string>();
  function checkRoster(avatarId: number, roster: Roster, timeMs: number): void {
    if (roster.groupId === 0) return;
    const members = `${roster.memberIds.toSorted((a, b) => a - b)}`;
    const known = getOrCreate(rosters, `${roster.groupId}/${roster.version}`, () => members);
    const detail = `avatar=${avatarId} got ${JSON.stringify(roster)}`;
    findings.recordMaximum("maxGroupSize", roster.memberIds.length);
    if (roster.memberIds.length > MAX_GROUP_SIZE) findings.reportSafety("P6", "oversized-group", timeMs, detail);
    if (known !== members)
      findings.reportSafety("P1", "conflicting-roster", timeMs, `${detail}, but another client got ${known}`);
  }
  for (const { avatarId, sessions } of logs.values()) {
    for (const { state, timeMs } of sessions.flatMap((session) => session.attachments))
      checkRoster(avatarId, state.roster, timeMs);
    for (const { event, timeMs } of getEvents(history, avatarId))
      if (event.type === "GroupChanged") checkRoster(avatarId, event.roster, timeMs);
  }
}
