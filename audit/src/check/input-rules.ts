/** P5: inputs are applied exactly once and in order, and acknowledged in time. */
import type { EntityEvent, Position } from "../protocol/messages";
import type { Fault } from "../record/notes";
import type { AvatarLog } from "./avatar-log";
import type { Context } from "./context";
import { findHit, getGatewayIds, isClientOfFailedGateway } from "./failure-hits";
import { RECOVERY_MS, ZONE_RECOVERY_MS } from "./fault-timeline";
import {
  describeSession,
  EXPIRY_MS,
  getOrCreate,
  getPercentile,
  type History,
  isAbsent,
  type SentInput,
} from "./history";

const MAX_INPUT_DELAY_MS = 500;

/** A version whose position and last input an own client saw. */
interface Checkpoint extends Position {
  version: number;
  heading: number;
  sequence: number;
  timeMs: number;
}

export function checkInputs(context: Context): void {
  for (const log of context.logs.values()) {
    const checkpoints = collectCheckpoints(context, log);
    checkpoints.slice(1).forEach((checkpoint, index) => checkTransition(context, log, checkpoints[index], checkpoint));
  }
  checkInputDelays(context);
}

function collectCheckpoints({ history }: Context, { avatarId, sessions }: AvatarLog): Checkpoint[] {
  const checkpoints: Checkpoint[] = sessions.flatMap((session) =>
    session.attachments.map(({ state, timeMs }) => ({
      ...state.position,
      version: state.version,
      heading: state.heading,
      sequence: state.lastInputSequence,
      timeMs,
    })),
  );
  for (const version of history.getEntity(avatarId).versions) {
    if (version?.lastInputSequence === undefined) continue;
    const { x, y, z, heading, lastInputSequence, firstSeenMs } = version;
    checkpoints.push({ x, y, z, version: version.version, heading, sequence: lastInputSequence, timeMs: firstSeenMs });
  }
  return checkpoints.sort((a, b) => a.version - b.version);
}

/** Recomputes `to` from `from`, the inputs between them, and the pushes and teleports that any client saw. */
function checkTransition({ history, findings }: Context, log: AvatarLog, from: Checkpoint, to: Checkpoint): void {
  const { avatarId, inputs } = log;
  const { versions } = history.getEntity(avatarId);
  const describe = () =>
    `avatar=${avatarId} versions=${from.version}..${to.version} sequences=${from.sequence}..${to.sequence}`;
  if (to.sequence < from.sequence) return findings.reportSafety("P2", "sequence-went-back", to.timeMs, describe());
  // An offline avatar logs in at its spawn position.
  if (
    inputs.get(to.sequence)?.action?.type === "Logout" &&
    from.version !== to.version &&
    !versions[to.version]?.ownEvents
  )
    return;
  const expected = { x: from.x, y: from.y, z: from.z, heading: from.heading };
  for (let sequence = from.sequence + 1; sequence <= to.sequence; sequence++) {
    const input = inputs.get(sequence);
    if (!input)
      return findings.reportSafety(
        "P5",
        "unsent-input-applied",
        to.timeMs,
        `${describe()} includes sequence=${sequence}`,
      );
    expected.x += input.dx;
    expected.y += input.dy;
    expected.z += input.dz;
    expected.heading = input.heading;
  }
  const respawn = findRespawn(history, log, from, to);
  for (let version = from.version + 1; version <= to.version; version++) {
    const events = versions[version]?.publicEvents;
    if (!events) return findings.addEvidence("unobservedTransitions");
    // The position before the expiry must be correct too.
    if (version === respawn?.version && isSamePosition(expected, versions[version - 1] ?? from)) {
      Object.assign(expected, respawn.spawn);
      findings.addEvidence("respawnsAfterExpiry");
    }
    applyDisplacements(expected, events);
  }
  findings.addEvidence("recomputedInputs", to.sequence - from.sequence);
  const actual = { x: to.x, y: to.y, z: to.z, heading: to.heading };
  if (!isSamePosition(expected, to) || expected.heading !== to.heading) {
    findings.reportSafety(
      "P5",
      "wrong-position",
      to.timeMs,
      `${describe()} expected=${JSON.stringify(expected)} actual=${JSON.stringify(actual)}`,
    );
  }
}

/** Returns the first version after `from` that is at a new login's spawn, once the avatar can have expired. */
function findRespawn(
  history: History,
  { avatarId, inputs, sessions }: AvatarLog,
  from: Checkpoint,
  to: Checkpoint,
): { version: number; spawn: Position } | undefined {
  const previous = sessions.findLast(({ attachments }) => attachments[0].state.version <= from.version);
  const earliestExpiryMs = Math.max(previous?.openedMs ?? 0, inputs.get(to.sequence)?.dueMs ?? 0) + EXPIRY_MS;
  for (let version = from.version + 1; version <= to.version; version++) {
    const state = history.getEntity(avatarId).versions[version];
    if (!state || state.firstSeenMs < earliestExpiryMs) continue;
    for (const { spawn, openedMs, attachedMs, endedMs } of history.sessionsByAvatar.get(avatarId)!) {
      if (!spawn || openedMs > state.firstSeenMs || Math.min(attachedMs, endedMs) < earliestExpiryMs) continue;
      const position = { ...spawn };
      applyDisplacements(position, state.publicEvents ?? []);
      if (isSamePosition(position, state)) return { version, spawn };
    }
  }
  return undefined;
}

function applyDisplacements(position: Position, events: readonly EntityEvent[]): void {
  for (const event of events) {
    if (event.type !== "Pushed" && event.type !== "Teleported") continue;
    position.x += event.dx;
    position.y += event.dy;
    if (event.type === "Teleported") position.z += event.dz;
  }
}

function isSamePosition(a: Position, b: Position): boolean {
  return a.x === b.x && a.y === b.y && a.z === b.z;
}

function checkInputDelays(context: Context): void {
  const { history, faults, findings, roundTripMs } = context;
  const recoveries = new Map<Fault, Map<number, { input: SentInput; delayMs: number }>>();
  for (const session of history.sessions.values()) {
    let reportedUntilMs = 0;
    for (const input of session.inputs) {
      const { dueMs } = input;
      const endMs = Math.min(input.acknowledgedMs, session.endedMs, history.durationMs);
      if (!faults.isInService(dueMs, endMs) || isAbsent(session, dueMs, endMs) || isCutShort(context, input, endMs))
        continue;
      const delayMs = endMs - dueMs - roundTripMs - faults.getStalledMs(dueMs, endMs);
      const failure = findHit(context, session, dueMs, endMs);
      // After a zone's loss, the p99 covers only the clients of surviving gateways.
      if (failure && !(failure.zone && isClientOfFailedGateway(context, failure, session, dueMs, endMs))) {
        const first = faults.failures.find((other) => failure.startMs - other.startMs <= RECOVERY_MS)!;
        const delays = getOrCreate(recoveries, first, () => new Map());
        if (delayMs > (delays.get(session.avatarId)?.delayMs ?? -Infinity))
          delays.set(session.avatarId, { input, delayMs });
      }
      findings.recordMaximum(failure ? "maxRecoveryMs" : "maxInputDelayMs", delayMs);
      const limitMs = failure?.zone ? ZONE_RECOVERY_MS : failure ? RECOVERY_MS : MAX_INPUT_DELAY_MS;
      if (delayMs <= limitMs || dueMs < reportedUntilMs) continue;
      reportedUntilMs = endMs;
      const detail = `${describeSession(session)} sequence=${input.sequence} waited ${Math.round(delayMs)} ms on gateways=${getGatewayIds(session, dueMs, endMs)}`;
      findings.reportDeadline("P5", failure ? "slow-recovery" : "late-input", dueMs, detail);
    }
  }
  for (const [{ startMs, action, nodeIds, zone }, delays] of recoveries) {
    const waits = [...delays.values()].sort((a, b) => a.delayMs - b.delayMs);
    const [p50Ms, p99Ms] = [0.5, 0.99].map((fraction) =>
      Math.round(
        getPercentile(
          waits.map(({ delayMs }) => delayMs),
          fraction,
        ),
      ),
    );
    findings.addEvidence("hitAvatars", delays.size);
    findings.recordMaximum("recoveryP99Ms", p99Ms);
    if (p99Ms <= (zone ? RECOVERY_MS : MAX_INPUT_DELAY_MS)) continue;
    const { session, dueMs } = waits.at(-1)!.input;
    const worst = `worst: ${describeSession(session)} from ${Math.round(dueMs)} ms`;
    findings.reportDeadline(
      "P5",
      "recovery-p99",
      startMs,
      `${action} of nodes=${nodeIds} hit ${delays.size} avatars, p50=${p50Ms} ms, p99=${p99Ms} ms; ${worst}`,
    );
  }
}

/** True if the input was never acknowledged because a logout or a later login ended its session. */
function isCutShort({ history }: Context, { session, acknowledgedMs }: SentInput, endMs: number): boolean {
  if (acknowledgedMs < Infinity) return false;
  return (
    (session.logoutMs < Infinity && session.endedMs < Infinity) ||
    history.sessionsByAvatar
      .get(session.avatarId)!
      .some((other) => other.index !== session.index && other.openedMs <= endMs && other.endedMs >= endMs)
  );
}
