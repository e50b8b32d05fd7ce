/** Recomputes the state that the rules of `cluster/rules-jar.ts` keep, at every version with a known last input. */
import { type ActionOutcome, type AvatarLog, describeOutcome, getEvents } from "./avatar-log";
import type { Context } from "./context";
import { countLeading, type History } from "./history";

const HEADER_BYTES = 8;
const MAX_STATE_BYTES = 256;
const UNSEEN_RESULT = { minVersion: 0, maxVersion: Infinity, timeMs: Infinity };

/** The state after one accepted action. An action that was in flight at a change of the jar can have either revision. */
interface ExpectedState {
  sequence: number;
  hash: number;
  payload: string;
  /** The version with the action's result, which is the first to have this state, lies in this range. */
  minVersion: number;
  maxVersion: number;
  minRevisionSum: number;
  maxRevisionSum: number;
  /** The first sum that a client saw for this state. */
  seenRevisionSum?: number;
}

export function checkCustomRules(context: Context): void {
  if (context.history.getNotes("rules").length === 0) return;
  for (const log of context.logs.values()) checkStates(context, log, computeStates(context, log));
}

function isAccepted(payload: string): boolean {
  const bytes = Buffer.from(payload, "hex");
  return bytes[0] > 1 && HEADER_BYTES + bytes.length <= MAX_STATE_BYTES;
}

/** Returns the bounds of each result's version, and when a client first saw that result. */
function findResults(history: History, { avatarId, sessions }: AvatarLog): Map<number, typeof UNSEEN_RESULT> {
  const results = new Map<number, typeof UNSEEN_RESULT>();
  for (const { event, version, timeMs } of getEvents(history, avatarId)) {
    if (event.type === "ActionResult" && event.status !== "PENDING")
      results.set(event.sequence, { minVersion: version, maxVersion: version, timeMs });
  }
  for (const { state, timeMs } of sessions.flatMap((session) => session.attachments)) {
    for (const { sequence, status } of state.recentResults) {
      if (status !== "PENDING" && !results.has(sequence))
        results.set(sequence, { minVersion: 0, maxVersion: state.version, timeMs });
    }
  }
  return results;
}

function computeStates({ history, findings }: Context, log: AvatarLog): ExpectedState[] {
  const { avatarId, outcomes } = log;
  const resultsBySequence = findResults(history, log);
  const changes = history.getNotes("rules");
  const getRevision = (atMs: number) => (changes.findLast(({ timeMs }) => timeMs <= atMs) ?? changes[0]).revision;
  const getMaxRevision = (atMs: number) =>
    (changes.findLast(({ timeMs, startMs }) => (startMs ?? timeMs) <= atMs) ?? changes[0]).revision;
  const states = [
    {
      sequence: 0,
      hash: avatarId | 0,
      payload: "",
      minVersion: 0,
      maxVersion: 0,
      minRevisionSum: 0,
      maxRevisionSum: 0,
    },
  ];
  const compareSequences = (a: ActionOutcome, b: ActionOutcome) => a.input.sequence - b.input.sequence;
  for (const outcome of [...outcomes.values()].sort(compareSequences)) {
    const { action, input, status } = outcome;
    if (action.type !== "Custom") continue;
    if (status && status !== (isAccepted(action.payload) ? "OK" : "REJECTED_BY_RULES"))
      findings.reportSafety("P5", "wrong-custom-result", input.dueMs, describeOutcome(outcome));
    if (!isAccepted(action.payload)) continue;
    const previous = states.at(-1)!;
    const { minVersion, maxVersion, timeMs } = resultsBySequence.get(input.sequence) ?? UNSEEN_RESULT;
    states.push({
      sequence: input.sequence,
      hash: (Math.imul(31, previous.hash) + input.sequence) | 0,
      payload: action.payload,
      minVersion,
      maxVersion,
      minRevisionSum: previous.minRevisionSum + getRevision(input.dueMs),
      maxRevisionSum: previous.maxRevisionSum + getMaxRevision(timeMs),
    });
  }
  return states;
}

function checkStates({ history, findings }: Context, { avatarId, sessions }: AvatarLog, states: ExpectedState[]): void {
  const attachments = sessions.flatMap((session) => session.attachments);
  const samples = [
    ...history.getEntity(avatarId).versions.filter((version) => version !== undefined),
    ...attachments.map(({ state, timeMs }) => ({ ...state, firstSeenMs: timeMs })),
  ].sort((a, b) => a.version - b.version);
  let minIndex = 0;
  for (const { version, lastInputSequence, customState, firstSeenMs } of samples) {
    if (lastInputSequence === undefined) continue;
    const appliedStates = states.slice(
      0,
      countLeading(states, ({ sequence }) => sequence <= lastInputSequence),
    );
    minIndex = Math.max(
      minIndex,
      appliedStates.findLastIndex(({ maxVersion }) => maxVersion <= version),
    );
    const expected = appliedStates.slice(minIndex).filter(({ minVersion }) => minVersion <= version);
    findings.addEvidence("comparedCustomStates");
    const match = expected.find((state) => matchState(state, Buffer.from(customState, "hex")));
    if (match) {
      minIndex = states.indexOf(match);
      continue;
    }
    const detail = `avatar=${avatarId} version=${version} has customState=${customState}, expected one of ${JSON.stringify(expected)}`;
    findings.reportSafety("P5", "wrong-custom-state", firstSeenMs, detail);
  }
}

/** Compares `actual` with `expected`, whose revision sum the first comparison fixes. */
function matchState(expected: ExpectedState, actual: Buffer): boolean {
  if (actual.length < HEADER_BYTES) return false;
  const revisionSum = actual.readInt32BE(4);
  return (
    actual.readInt32BE(0) === expected.hash &&
    actual.subarray(HEADER_BYTES).toString("hex") === expected.payload &&
    revisionSum >= expected.minRevisionSum &&
    revisionSum <= expected.maxRevisionSum &&
    revisionSum === (expected.seenRevisionSum ??= revisionSum)
  );
}
