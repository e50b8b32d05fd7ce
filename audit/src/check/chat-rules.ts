/** Group chat, which comes from the group's stream and not with entity versions. */
import { isDeepStrictEqual } from "node:util";
import { CloseCode } from "../protocol/messages";
import { type ActionOutcome, describeOutcome } from "./avatar-log";
import type { Context } from "./context";
import { MEMBERSHIP_LAG_MS } from "./group-rules";
import { describeSession, getOrCreate, isPresent, type ReceivedChat, type SessionHistory } from "./history";

/** A member that stays for this long after a chat's result must have had the chat. */
const DELIVERY_MS = 1000;
/** The documented retention of 30 s, less the delay of a delivery. */
const RETENTION_MS = 28_000;

export function checkGroupChats(context: Context): void {
  const { history, logs } = context;
  const chatsByPosition = new Map<string, ReceivedChat>();
  const chatsByOutcome = new Map<ActionOutcome, ReceivedChat>();
  const sessionsByGroupId = new Map<number, Set<SessionHistory>>();
  for (const session of history.sessions.values()) {
    checkReceivedChats(context, session, chatsByPosition, chatsByOutcome);
    checkGaps(context, session);
    for (const { groupId } of history.getEntity(session.avatarId).timeline)
      getOrCreate(sessionsByGroupId, groupId, () => new Set()).add(session);
  }
  for (const outcome of [...logs.values()].flatMap((log) => [...log.outcomes.values()])) {
    const { action, status, avatarId, input, resultMs } = outcome;
    if (action.type !== "Chat" || !action.groupOnly || status !== "OK" || resultMs === Infinity) continue;
    const groupId =
      chatsByOutcome.get(outcome)?.groupId ??
      history.getSteadyGroupId(avatarId, input.dueMs - MEMBERSHIP_LAG_MS, resultMs);
    for (const session of groupId ? (sessionsByGroupId.get(groupId) ?? []) : [])
      checkDelivery(context, outcome, groupId, session);
  }
}

function checkReceivedChats(
  { history, logs, findings }: Context,
  session: SessionHistory,
  chatsByPosition: Map<string, ReceivedChat>,
  chatsByOutcome: Map<ActionOutcome, ReceivedChat>,
): void {
  const lastSequencesByGroupId = new Map<number, number>();
  const lastInputSequencesBySpeaker = new Map<string, number>();
  for (const { timeMs, chat } of session.groupChats) {
    const { groupId, sequence, speakerId, inputSequence, text } = chat;
    const detail = `${describeSession(session)} got ${JSON.stringify(chat)}`;
    const first = getOrCreate(chatsByPosition, `${groupId}/${sequence}`, () => chat);
    if (!isDeepStrictEqual(first, chat))
      findings.reportSafety("P1", "conflicting-group-chat", timeMs, `${detail}, and another ${JSON.stringify(first)}`);

    const speakerKey = `${groupId}/${speakerId}`;
    if (
      sequence <= (lastSequencesByGroupId.get(groupId) ?? 0) ||
      inputSequence <= (lastInputSequencesBySpeaker.get(speakerKey) ?? 0)
    )
      findings.reportSafety("P3", "group-chat-out-of-order", timeMs, detail);
    lastSequencesByGroupId.set(groupId, sequence);
    lastInputSequencesBySpeaker.set(speakerKey, inputSequence);

    const outcome = logs.get(speakerId)?.outcomes.get(inputSequence);
    const wasMember = (avatarId: number) =>
      history
        .getEntity(avatarId)
        .getVersionsBetween((outcome?.input.dueMs ?? timeMs) - MEMBERSHIP_LAG_MS, timeMs + MEMBERSHIP_LAG_MS)
        .some((version) => version.groupId === groupId);
    if (!wasMember(session.avatarId) || (outcome && !wasMember(speakerId)))
      findings.reportSafety("P3", "group-chat-leaked", timeMs, detail);
    if (!logs.has(speakerId)) continue;
    if (!isDeepStrictEqual(outcome?.action, { type: "Chat", groupOnly: true, text }))
      findings.reportSafety("P5", "wrong-effect", timeMs, `${detail}, which its speaker has not sent`);
    else if (outcome!.status && outcome!.status !== "OK")
      findings.reportSafety("P2", "rejected-action-took-effect", timeMs, `${detail}; ${describeOutcome(outcome!)}`);
    else chatsByOutcome.set(outcome!, chat);
  }
}

/** The retention outlasts a failover, so a fault explains a gap only together with a reset or a logout. */
function checkGaps({ faults, findings }: Context, session: SessionHistory): void {
  for (const { timeMs, groupId } of session.groupChatGaps) {
    const startMs = Math.max(session.attachedMs + 1, timeMs - RETENTION_MS);
    const wasInterrupted =
      session.logoutMs <= timeMs ||
      session.attachments.some((attachment) => startMs <= attachment.timeMs && attachment.timeMs <= timeMs);
    if (isPresent(session, startMs, timeMs) && (!wasInterrupted || faults.isFaultFree(startMs, timeMs)))
      findings.reportSafety("P3", "needless-chat-gap", timeMs, `${describeSession(session)} group=${groupId}`);
  }
}

/** A session is owed the chat if it was in the group throughout, was not yet fenced, and its gateway has had time to send it. */
function checkDelivery(
  { history, faults, findings }: Context,
  outcome: ActionOutcome,
  groupId: number,
  session: SessionHistory,
): void {
  const { avatarId, input, resultMs } = outcome;
  const sendMs = input.dueMs;
  if (
    session.attachedMs >= sendMs ||
    history.sessionsByAvatar
      .get(session.avatarId)!
      .some(({ epoch, attachedMs }) => epoch > session.epoch && attachedMs <= sendMs) ||
    history.getSteadyGroupId(session.avatarId, sendMs, resultMs + MEMBERSHIP_LAG_MS) !== groupId ||
    session.groupChatGaps.some((gap) => gap.groupId === groupId && gap.timeMs >= sendMs)
  )
    return;
  const chats = session.groupChats.filter(({ chat }) => chat.groupId === groupId && chat.speakerId === avatarId);
  if (chats.some(({ chat }) => chat.inputSequence === input.sequence))
    return findings.addEvidence("groupChatDeliveries");
  const endMs = Math.min(session.logoutMs, session.endedMs, history.durationMs) - 1;
  const wasServed = (startMs: number) =>
    startMs >= resultMs &&
    isPresent(session, startMs, startMs + DELIVERY_MS) &&
    startMs + DELIVERY_MS <= endMs &&
    faults.isFaultFree(startMs, startMs + DELIVERY_MS);
  if (
    chats.some(({ chat }) => chat.inputSequence > input.sequence) ||
    (session.closeCode === CloseCode.LOGGED_OUT && session.logoutMs > resultMs && session.attachments.length === 1) ||
    [resultMs, endMs - DELIVERY_MS].some(wasServed)
  )
    findings.reportSafety(
      "P3",
      "group-chat-missing",
      resultMs,
      `${describeSession(session)}; ${describeOutcome(outcome)}`,
    );
}
