/** The event feed of docs/feed.md, and the online backup of docs/restore.md, whose cut the restored feed shows. */
import { isDeepStrictEqual } from "node:util";
import type { AvatarState } from "../protocol/messages";
import type { FeedEvent, FeedReaderName } from "../record/notes";
import type { ActionOutcome } from "./avatar-log";
import type { Context } from "./context";
import { getOrCreate } from "./history";

type Feed = Map<string, { event: FeedEvent; timeMs: number }>;

export function checkFeed(context: Context): void {
  const { history, logs } = context;
  if (history.getNotes("feedPage").length === 0) return;
  const [live, repeated, restored] = (["live", "repeated", "restored"] as const).map((reader) =>
    collectFeed(context, reader),
  );
  context.findings.addEvidence("feedEvents", live.size);
  checkSameEvents(context, "conflicting-feed-event", repeated, live, Infinity);
  if (history.getNotes("end").length > 0) {
    checkEventCounts(context, live);
    checkHolders(
      context,
      live,
      [...logs.values()].flatMap(({ finalState }) => finalState ?? []),
    );
  }
  const restoredStates = history.getNotes("restoredAvatar").map(({ state }) => state);
  const backup = history.getNotes("backup").at(-1);
  if (!backup || restoredStates.length === 0) return;
  checkSameEvents(context, "backup-lost-event", live, restored, backup.startMs);
  checkHolders(context, restored, restoredStates);
  for (const state of restoredStates) checkRestoredInputs(context, state, backup.startMs, backup.timeMs);
}

/** A reader gets each shard's events once and in order. A run is shorter than the retention, unless it says otherwise. */
function collectFeed({ history, findings }: Context, reader: FeedReaderName): Feed {
  const feed: Feed = new Map();
  const lastSequences = new Map<string, number>();
  for (const { events, gaps, isRestart, timeMs } of history
    .getNotes("feedPage")
    .filter((page) => page.reader === reader)) {
    if (isRestart) lastSequences.clear();
    if (isRestart && !history.getNotes("restore").some((restore) => restore.timeMs < timeMs))
      findings.reportSafety("P2", "feed-cursor-refused", timeMs, `reader=${reader} got 409 without a restore`);
    for (const { shardId, lastSequence } of gaps) {
      lastSequences.set(`${shardId}`, lastSequence);
      if (reader === "live" && history.getNotes("restore").length === 0)
        findings.reportSafety("P2", "feed-gap", timeMs, `shard=${shardId} up to sequence=${lastSequence}`);
    }
    for (const event of events) {
      const [shardId, sequence] = event.id.split("-");
      const lastSequence = lastSequences.get(shardId) ?? 0;
      if (Number(sequence) !== lastSequence + 1)
        findings.reportSafety(
          "P2",
          "feed-out-of-sequence",
          timeMs,
          `reader=${reader} got id=${event.id} after ${lastSequence}`,
        );
      lastSequences.set(shardId, Number(sequence));
      getOrCreate(feed, event.id, () => ({ event, timeMs }));
    }
  }
  return feed;
}

/** Each event that was read from `source` before `untilMs` is in `target`. */
function checkSameEvents({ findings }: Context, rule: string, source: Feed, target: Feed, untilMs: number): void {
  for (const [id, { event, timeMs }] of source) {
    const other = target.get(id)?.event;
    if (timeMs < untilMs && !isDeepStrictEqual(event, other))
      findings.reportSafety(
        "P2",
        rule,
        timeMs,
        `${JSON.stringify(event)} is ${JSON.stringify(other)} for another reader`,
      );
  }
}

/** Each accepted action has one event, and a rejected one has none. */
function checkEventCounts({ history, logs, findings }: Context, feed: Feed): void {
  const counts = new Map<string, { min: number; max: number; actual: number }>();
  const getCount = (key: string) => getOrCreate(counts, key, () => ({ min: 0, max: 0, actual: 0 }));
  const expectEvent = (key: string, isCertain: boolean) => {
    getCount(key).max++;
    if (isCertain) getCount(key).min++;
  };
  for (const outcome of [...logs.values()].flatMap((log) => [...log.outcomes.values()])) {
    const key = getActionKey(outcome);
    if (key && (outcome.status ?? "OK") === "OK") expectEvent(key, outcome.status === "OK");
  }
  for (const { avatarId, itemId, confirmed } of history.getNotes("grant"))
    expectEvent(`grant ${avatarId} ${itemId}`, confirmed);
  for (const { event } of feed.values()) {
    const key = getEventKey(event);
    if (key && logs.has(Number(key.split(" ")[1]))) getCount(key).actual++;
  }
  for (const [key, { min, max, actual }] of counts) {
    if (actual < min || actual > max)
      findings.reportSafety(
        "P5",
        "wrong-feed-count",
        history.durationMs,
        `"${key}" has ${actual} events, expected ${min}..${max}`,
      );
  }
}

function getActionKey({ avatarId, action }: ActionOutcome): string | undefined {
  if (action.type === "Chat") return `chat ${avatarId} ${action.groupOnly} ${action.text}`;
  if (action.type === "Custom")
    return `customAction ${avatarId} ${Buffer.from(action.payload, "hex").toString("base64")}`;
  if (action.type === "OfferTrade") return `trade ${avatarId} ${action.targetId} ${action.itemId}`;
  if (action.type === "Drop") return `drop ${avatarId} ${action.itemId}`;
  if (action.type === "Pickup") return `pickup ${avatarId} ${action.targetId}`;
}

function getEventKey(event: FeedEvent): string | undefined {
  const fields = {
    chat: [event.avatarId, event.groupId !== 0, event.text],
    customAction: [event.avatarId, event.payload],
    trade: [event.offererId, event.receiverId, event.itemId],
    drop: [event.avatarId, event.itemId],
    pickup: [event.avatarId, event.objectId],
    grant: [event.holderId, event.itemId],
  }[event.type];
  return fields && [event.type, ...fields].join(" ");
}

/** In the order of its moves, each item goes from holder to holder, and ends in the inventory that has it. */
function checkHolders({ history, findings }: Context, feed: Feed, states: AvatarState[]): void {
  const lastMoves = new Map<number, { toId: number; event: FeedEvent }>();
  for (const { event, timeMs } of [...feed.values()].sort((a, b) => a.event.order - b.event.order)) {
    for (const { itemId, fromId, toId } of event.moves ?? []) {
      const last = lastMoves.get(itemId);
      findings.addEvidence("feedMoves");
      if (fromId !== (last?.toId ?? 0) || (last?.event.order === event.order && last.event !== event))
        findings.reportSafety(
          "P2",
          "broken-item-chain",
          timeMs,
          `item=${itemId}: ${JSON.stringify(event)} follows ${JSON.stringify(last?.event)}`,
        );
      lastMoves.set(itemId, { toId, event });
    }
  }
  const holderIds = new Map(states.flatMap(({ avatarId, itemIds }) => itemIds.map((itemId) => [itemId, avatarId])));
  const avatarIds = new Set(states.map(({ avatarId }) => avatarId));
  for (const itemId of new Set([...lastMoves.keys(), ...holderIds.keys()])) {
    const { toId, event } = lastMoves.get(itemId) ?? {};
    // An object can expire after its dropper's state was read.
    if (holderIds.has(itemId) ? holderIds.get(itemId) === toId : !avatarIds.has(toId!) || event?.type === "expiry")
      continue;
    findings.reportSafety(
      "P2",
      "wrong-feed-holder",
      history.durationMs,
      `item=${itemId} is held by ${holderIds.get(itemId)} after ${JSON.stringify(event)}`,
    );
  }
}

/** The cut lies between the backup's start and its end. */
function checkRestoredInputs(
  { logs, findings }: Context,
  { avatarId, lastInputSequence }: AvatarState,
  startMs: number,
  endMs: number,
): void {
  const inputs = logs.get(avatarId)?.inputs;
  findings.addEvidence("restoredAvatars");
  if (
    (inputs?.get(lastInputSequence + 1)?.acknowledgedMs ?? Infinity) < startMs ||
    (inputs?.get(lastInputSequence)?.dueMs ?? 0) > endMs
  )
    findings.reportSafety(
      "P2",
      "wrong-backup-cut",
      endMs,
      `avatar=${avatarId} was restored at sequence=${lastInputSequence}`,
    );
}
