/** P2: the final inventories are exactly what the initial ones and the accepted actions imply. */
import { FIRST_OBJECT_ID, getDistance } from "../protocol/messages";
import { type ActionOutcome, describeOutcome } from "./avatar-log";
import type { Context } from "./context";
import { getOrCreate, type History } from "./history";

const GROUND = 0;
const PICKUP_REACH = 1000;
/** With the default setting, an object returns to its dropper 600 s after the drop. */
const MIN_OBJECT_LIFETIME_MS = 595_000;

type Drop = ActionOutcome & { action: { type: "Drop" } };

class ItemLedger {
  /** By item and holder, how many copies the results imply. */
  readonly balances = new Map<number, Map<number, number>>();
  readonly transfers = new Map<number, string[]>();
  /** Items in an action without a known result. */
  readonly uncertainItemIds = new Set<number>();

  addItem(itemId: number, holderId: number, count = 1): void {
    const balance = getOrCreate(this.balances, itemId, () => new Map<number, number>());
    balance.set(holderId, (balance.get(holderId) ?? 0) + count);
  }

  transferItem(itemId: number, fromId: number, toId: number, outcome: ActionOutcome): void {
    if (!outcome.status) this.uncertainItemIds.add(itemId);
    if (itemId === 0 || outcome.status !== "OK") return;
    this.addItem(itemId, fromId, -1);
    this.addItem(itemId, toId);
    getOrCreate(this.transfers, itemId, () => []).push(`${fromId}>${toId}@${Math.round(outcome.input.dueMs)}`);
  }
}

export function checkItems(context: Context): void {
  const { history, logs, findings } = context;
  const ledger = createLedger(context);
  addReturns(context, ledger);
  const holders = new Map<number, number[]>();
  for (const { avatarId, finalState } of logs.values()) {
    for (const itemId of finalState?.itemIds ?? []) getOrCreate(holders, itemId, () => []).push(avatarId);
  }
  for (const itemId of new Set([...ledger.balances.keys(), ...holders.keys()])) {
    const balance = [...(ledger.balances.get(itemId) ?? [])];
    const actual = holders.get(itemId) ?? [];
    const isUncertain =
      ledger.uncertainItemIds.has(itemId) || balance.some(([id]) => id !== GROUND && !logs.get(id)?.finalState);
    const expected = balance.filter(([, count]) => count !== 0);
    const isRight =
      expected.length === 1 &&
      expected[0][1] === 1 &&
      `${actual}` === `${expected[0][0] === GROUND ? "" : expected[0][0]}`;
    findings.addEvidence(isUncertain ? "uncertainItems" : "auditedItems");
    if (isUncertain ? actual.length <= 1 : isRight) continue;
    const detail = `item=${itemId} is held by [${actual}], but the results imply [holder, count] ${JSON.stringify(expected)}; transfers: ${ledger.transfers.get(itemId)?.join(" ")}`;
    findings.reportSafety("P2", "item-not-conserved", history.durationMs, detail);
  }
  checkPickups(context);
}

function createLedger({ history, logs }: Context): ItemLedger {
  const ledger = new ItemLedger();
  const grants = history.getNotes("grant");
  for (const { avatarId, itemId, confirmed } of grants) {
    ledger.addItem(itemId, avatarId);
    if (!confirmed) ledger.uncertainItemIds.add(itemId);
  }
  for (const { avatarId, initialState, outcomes } of logs.values()) {
    for (const itemId of initialState.itemIds)
      if (!grants.some((grant) => grant.itemId === itemId)) ledger.addItem(itemId, avatarId);
    for (const outcome of outcomes.values()) {
      const { action } = outcome;
      if (action.type === "OfferTrade") ledger.transferItem(action.itemId, avatarId, action.targetId, outcome);
      if (action.type === "AcceptTrade") ledger.transferItem(action.itemId, avatarId, action.offererId, outcome);
      if (action.type === "Drop") ledger.transferItem(action.itemId, avatarId, GROUND, outcome);
      if (action.type === "Pickup")
        ledger.transferItem(history.getEntity(action.targetId).timeline[0]?.itemId ?? 0, GROUND, avatarId, outcome);
    }
  }
  return ledger;
}

/** The item of an object that nobody picked up may be back at its dropper after one lifetime, and must be after two. */
function addReturns(context: Context, ledger: ItemLedger): void {
  const { history, logs } = context;
  const outcomes = listOutcomes(context);
  const drops = listDrops(outcomes);
  const claimedDrops = new Set(
    outcomes.flatMap(({ action, status }) =>
      action.type === "Pickup" && status === "OK" ? [findDrop(history, drops, action.targetId)] : [],
    ),
  );
  for (const drop of drops.filter((drop) => !claimedDrops.has(drop))) {
    const { itemId } = drop.action;
    const expiryMs = drop.input.dueMs + MIN_OBJECT_LIFETIME_MS;
    if (expiryMs >= history.durationMs) continue;
    const dropperLog = logs.get(drop.avatarId)!;
    const wasHeldAgain =
      dropperLog.finalState?.itemIds.includes(itemId) ||
      [...dropperLog.outcomes.values()].some(
        ({ action, status, resultMs }) =>
          status === "OK" && resultMs > expiryMs && "itemId" in action && action.itemId === itemId,
      );
    if (wasHeldAgain || expiryMs + MIN_OBJECT_LIFETIME_MS < history.durationMs)
      ledger.transferItem(itemId, GROUND, drop.avatarId, drop);
  }
}

/** Returns, by object, the time from which it may have expired. An object without a recorded drop counts from the run's start. */
export function computeMinExpiryTimes(context: Context): Map<number, number> {
  const { history } = context;
  const drops = listDrops(listOutcomes(context));
  return new Map(
    [...history.entities.keys()]
      .filter((id) => id >= FIRST_OBJECT_ID)
      .map((id) => [id, (findDrop(history, drops, id)?.input.dueMs ?? 0) + MIN_OBJECT_LIFETIME_MS]),
  );
}

function listOutcomes({ logs }: Context): ActionOutcome[] {
  return [...logs.values()].flatMap((log) => [...log.outcomes.values()]);
}

/** Returns the accepted drops in the order of their sending. */
function listDrops(outcomes: ActionOutcome[]): Drop[] {
  return outcomes
    .filter((outcome): outcome is Drop => outcome.action.type === "Drop" && outcome.status === "OK")
    .sort((a, b) => a.input.dueMs - b.input.dueMs);
}

/** Returns the drop that created the object, or undefined if the record lacks it. */
function findDrop(history: History, drops: Drop[], objectId: number): Drop | undefined {
  const [object] = history.getEntity(objectId).timeline;
  return drops.findLast(({ action, input }) => action.itemId === object?.itemId && input.dueMs <= object.firstSeenMs);
}

/** An object is picked up at most once, and is found by avatars in reach until then or until its expiry. */
function checkPickups(context: Context): void {
  const { history, findings } = context;
  const minExpiryTimesMs = computeMinExpiryTimes(context);
  const pickups = new Map<number, ActionOutcome[]>();
  for (const outcome of listOutcomes(context)) {
    if (outcome.action.type === "Pickup") getOrCreate(pickups, outcome.action.targetId, () => []).push(outcome);
  }
  for (const [objectId, attempts] of pickups) {
    const [object] = history.getEntity(objectId).timeline;
    if (!object?.itemId) continue;
    const successes = attempts.filter(({ status }) => status === "OK");
    if (successes.length > 1)
      findings.reportSafety(
        "P2",
        "object-picked-up-twice",
        successes[1].input.dueMs,
        successes.map(describeOutcome).join("; "),
      );
    for (const miss of attempts.filter(({ status }) => status === "NOT_FOUND")) {
      if (attempts.some(({ status, input }) => (status ?? "OK") === "OK" && input.dueMs <= miss.resultMs)) continue;
      if (miss.resultMs > minExpiryTimesMs.get(objectId)!) continue;
      const actorVersions = history.getEntity(miss.avatarId).getVersionsBetween(miss.input.dueMs, miss.resultMs);
      if (actorVersions.some((actor) => getDistance(actor, object) > PICKUP_REACH)) continue;
      findings.reportSafety("P2", "existing-object-not-found", miss.input.dueMs, describeOutcome(miss));
    }
  }
}
