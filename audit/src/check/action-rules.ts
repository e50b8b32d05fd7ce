/** P2, P3 and P5: an accepted action takes effect exactly once, and a rejected one never. */
import { type Action, type EntityEvent, getDistance } from "../protocol/messages";
import { type ActionOutcome, describeOutcome, getEvents } from "./avatar-log";
import type { Context } from "./context";
import { getOrCreate, type History } from "./history";

interface Effect {
  avatarId: number;
  event: EntityEvent;
  version: number;
  timeMs: number;
}

/** Covers the steps and pushes that share a version with a teleport, after a backlog of at most 200 inputs. */
const LANDING_TOLERANCE_PER_INPUT = 125 + 283;

export function checkActions(context: Context): void {
  const effects = collectEffects(context);
  for (const log of context.logs.values()) {
    for (const outcome of log.outcomes.values()) {
      const outcomeEffects = effects.get(outcome) ?? [];
      checkEffectCount(context, outcome, outcomeEffects);
      checkRejection(context, outcome);
      if (outcome.action.type === "Teleport") checkTeleport(context, outcome, outcomeEffects);
      if (outcome.action.type === "AcceptTrade") checkAcceptance(context, outcome, outcome.action);
    }
  }
}

/** Attributes each event to the action that it names, and reports those that match none. */
function collectEffects({ history, logs, findings }: Context): Map<ActionOutcome, Effect[]> {
  const effects = new Map<ActionOutcome, Effect[]>();
  for (const avatarId of logs.keys()) {
    let lastChatSequence = 0;
    for (const { event, version, timeMs } of getEvents(history, avatarId)) {
      const source = findSource(avatarId, event);
      if (!source || !logs.has(source[0])) continue;
      const outcome = logs.get(source[0])!.outcomes.get(source[1]);
      const describe = () =>
        `avatar=${avatarId} version=${version} has ${JSON.stringify(event)}; the action is ${outcome && describeOutcome(outcome)}`;
      if (!outcome || !isEffectOf(outcome, avatarId, event))
        findings.reportSafety("P5", "wrong-effect", timeMs, describe());
      else getOrCreate(effects, outcome, () => []).push({ avatarId, event, version, timeMs });
      if (event.type !== "Chatted") continue;
      if (event.sequence < lastChatSequence) findings.reportSafety("P3", "chat-out-of-order", timeMs, describe());
      lastChatSequence = event.sequence;
    }
  }
  return effects;
}

function findSource(avatarId: number, event: EntityEvent): [actorId: number, sequence: number] | undefined {
  if (event.type === "Chatted") return [avatarId, event.sequence];
  if (event.type === "Pushed" || event.type === "Teleported") return [event.actorId, event.actorSequence];
  if (event.type === "TradeClosed") return [event.offererId, event.offerSequence];
}

function isEffectOf(
  { action, avatarId: actorId, status }: ActionOutcome,
  avatarId: number,
  event: EntityEvent,
): boolean {
  switch (action.type) {
    case "Chat":
      return event.type === "Chatted" && event.text === action.text && event.groupId === 0 && !action.groupOnly;
    case "Push":
      return (
        event.type === "Pushed" && avatarId === action.targetId && event.dx === action.dx && event.dy === action.dy
      );
    case "Teleport":
      return event.type === "Teleported" && (action.withGroup || avatarId === actorId);
    case "OfferTrade":
      return (
        event.type === "TradeClosed" &&
        [actorId, action.targetId].includes(avatarId) &&
        (!status || (event.status === "OK") === (status === "OK"))
      );
    default:
      return false;
  }
}

function checkEffectCount(context: Context, outcome: ActionOutcome, effects: Effect[]): void {
  const { findings } = context;
  const { action, status, input } = outcome;
  const describe = () =>
    `${describeOutcome(outcome)} effects=${effects.map((effect) => `${effect.avatarId}@${effect.version}`)}`;
  if (new Set(effects.map(({ avatarId }) => avatarId)).size < effects.length)
    findings.reportSafety("P5", "doubled-effect", input.dueMs, describe());
  if (action.type !== "Chat" && action.type !== "Push" && action.type !== "Teleport") return;
  if (status && status !== "OK" && effects.length > 0)
    findings.reportSafety("P2", "rejected-action-took-effect", input.dueMs, describe());
  if (action.type === "Chat" && action.groupOnly) return;
  const subjectId = action.type === "Push" ? action.targetId : outcome.avatarId;
  if (
    status === "OK" &&
    !effects.some(({ avatarId }) => avatarId === subjectId) &&
    wasFullyObserved(context.history, subjectId, outcome)
  ) {
    findings.reportSafety("P5", "lost-effect", input.dueMs, describe());
  }
}

/** True if the subject's own client saw every version that the action can have affected. */
function wasFullyObserved(history: History, subjectId: number, { input, resultMs }: ActionOutcome): boolean {
  const entity = history.getEntity(subjectId);
  const [first, last] = [entity.findVersionAt(input.dueMs), entity.findVersionAt(resultMs + 5000)];
  if (!first || !last || last.firstSeenMs <= resultMs) return false;
  return Array.from(entity.versions.slice(first.version + 1, last.version + 1)).every((version) => version?.ownEvents);
}

/** A handoff must not look like a missing or distant target. */
function checkRejection({ history, findings }: Context, outcome: ActionOutcome): void {
  const { action, status, input, avatarId, resultMs } = outcome;
  if ((action.type !== "Push" && action.type !== "OfferTrade") || action.targetId === avatarId || resultMs === Infinity)
    return;
  const [startMs, endMs] = [input.dueMs - 1000, resultMs + 1000];
  if (!history.isOnline(action.targetId, startMs, endMs) || !history.isOnline(avatarId, startMs, endMs)) return;
  if (status === "NOT_FOUND")
    findings.reportSafety("P5", "online-target-not-found", input.dueMs, describeOutcome(outcome));
  if (status !== "OUT_OF_REACH") return;
  const [actorVersions, targetVersions] = [avatarId, action.targetId].map((id) =>
    history.getEntity(id).getVersionsBetween(startMs, endMs),
  );
  // One version can apply a backlog, and the positions between its inputs appear in no version.
  const sameVersionInputs = input.session.inputs.filter(
    (other) => other.acknowledgedMs === input.acknowledgedMs && other.sequence <= input.sequence,
  );
  if (sameVersionInputs.some((other) => other.action?.type === "Teleport")) return;
  const reach =
    (action.type === "Push" ? 800 : 9000) - sameVersionInputs.reduce((sum, { dx, dy }) => sum + Math.hypot(dx, dy), 0);
  if (actorVersions.every((actor) => targetVersions.every((target) => getDistance(actor, target) < reach))) {
    findings.reportSafety("P5", "near-target-out-of-reach", input.dueMs, describeOutcome(outcome));
  }
}

function checkAcceptance(
  { logs, findings }: Context,
  outcome: ActionOutcome,
  { offererId, offerSequence, itemId }: Extract<Action, { type: "AcceptTrade" }>,
): void {
  const offer = logs.get(offererId)?.outcomes.get(offerSequence);
  if (outcome.status !== "OK") return;
  if (
    offer?.action.type !== "OfferTrade" ||
    offer.action.targetId !== outcome.avatarId ||
    ![0, itemId].includes(offer.action.requestedItemId)
  ) {
    findings.reportSafety(
      "P5",
      "trade-terms-ignored",
      outcome.input.dueMs,
      `${describeOutcome(outcome)} for ${offer && describeOutcome(offer)}`,
    );
  } else if (offer.status && offer.status !== "OK") {
    findings.reportSafety(
      "P5",
      "trade-parties-disagree",
      outcome.input.dueMs,
      `${describeOutcome(outcome)}, but ${describeOutcome(offer)}`,
    );
  }
}

/** P6: the actor lands at the destination, with every member that stood together with it. */
function checkTeleport(context: Context, outcome: ActionOutcome, effects: Effect[]): void {
  const { history, findings } = context;
  const { action, avatarId } = outcome;
  const landing = effects.find((effect) => effect.avatarId === avatarId);
  if (action.type !== "Teleport" || !landing) return;
  const { versions } = history.getEntity(avatarId);
  const [before, after] = [versions[landing.version - 1], versions[landing.version]!];
  const inputCount = (after.lastInputSequence ?? Infinity) - (before?.lastInputSequence ?? -Infinity);
  const isLastTeleport = (after.publicEvents ?? []).filter(({ type }) => type === "Teleported").length === 1;
  if (isLastTeleport && getDistance(after, action.destination) > (inputCount + 3) * LANDING_TOLERANCE_PER_INPUT) {
    findings.reportSafety(
      "P5",
      "wrong-destination",
      landing.timeMs,
      `${describeOutcome(outcome)} landed at x=${after.x} y=${after.y}`,
    );
  }
  if (action.withGroup) checkGroupTeleport(context, outcome, effects, landing.timeMs);
}

/** Members stand together when they are within 30 m of the lowest-id online member. */
function checkGroupTeleport(
  { history, logs, findings }: Context,
  outcome: ActionOutcome,
  effects: Effect[],
  landingMs: number,
): void {
  const [startMs, endMs] = [outcome.input.dueMs - 3000, landingMs + 1000];
  const groupId = history.getSteadyGroupId(outcome.avatarId, startMs, endMs);
  const getVersions = (id: number, untilMs: number) => history.getEntity(id).getVersionsBetween(startMs, untilMs);
  const memberIds = [...logs.keys()].filter(
    (id) => groupId && getVersions(id, endMs).some((version) => version.groupId === groupId),
  );
  const leaderId = Math.min(...memberIds.filter((id) => history.isOnline(id, landingMs, landingMs)));
  if (leaderId === Infinity) return;
  const findDepartureMs = (id: number) => (effects.find((effect) => effect.avatarId === id)?.timeMs ?? endMs) - 1;
  const leaderVersions = getVersions(leaderId, findDepartureMs(leaderId));
  const standsTogether = (id: number) =>
    history.isOnline(id, startMs, endMs) &&
    history.getSteadyGroupId(id, startMs, endMs) === groupId &&
    getVersions(id, findDepartureMs(id)).every((member) =>
      leaderVersions.every((leader) => getDistance(member, leader) < 2900),
    );
  for (const memberId of memberIds.filter((id) => id !== outcome.avatarId)) {
    if (effects.some((effect) => effect.avatarId === memberId)) findings.addEvidence("teleportedMembers");
    else if ([outcome.avatarId, memberId].every(standsTogether) && wasFullyObserved(history, memberId, outcome)) {
      findings.reportSafety(
        "P6",
        "member-left-behind",
        landingMs,
        `${describeOutcome(outcome)} did not move member=${memberId}`,
      );
    }
  }
}
